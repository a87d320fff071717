//! What an upgrade does so that second copies can be restored, and so that a replaced copy stays replaced.

use keelring::{Error, admin};

use super::old_pool::{self, connect, nodes_with_logs, parcels, upgrade};
use super::{format_11, format_12};
use crate::fixture::{eventually, tamper};

/// A pool of commit e47feb22, in which parcels were freed after the copies on a silent server had been replaced.
pub const MISSED: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../testing/format-11/missed");

#[test]
fn an_upgrade_sets_a_seat_aside_for_the_wardens() {
    // Format 12 had that seat on top of its 32.
    for (nodes, seats) in [
        (old_pool::nodes(), 31),
        (format_11::nodes(), 31),
        (nodes_with_logs(format_12::FOLDER), 32),
    ] {
        let _warden = upgrade(&nodes, "");
        for server in 0..4 {
            let geometry = admin::geometry(&nodes.pool, server).unwrap();
            assert_eq!((geometry.seats, geometry.client_seats()), (seats + 1, seats));
        }
    }
}

#[test]
fn a_copy_that_a_free_of_format_11_has_missed_does_not_outlive_its_index() {
    // The server that has missed the frees is upgraded with the others, or after them.
    for is_late in [false, true] {
        let mut nodes = nodes_with_logs(MISSED);
        if is_late {
            nodes.stop(1);
        }
        let mut warden = upgrade(&nodes, if is_late { "--lost 1" } else { "" });
        if is_late {
            nodes.restart(1).unwrap();
            crate::fixture::succeeds(&nodes.pool_file(), "upgrade");
        }
        warden.stop();
        let parts = format_11::parts(&nodes.pool);
        for (_, server, page, _) in parts.iter().filter(|it| it.0.key == Some(Vec::new())) {
            tamper(&nodes.pool, *server, |work| work.write(page.unwrap(), &[7; 8]));
        }
        warden.restart(&nodes.pool);
        let client = connect(&nodes.pool);
        for parcel in parcels(MISSED) {
            let (reference, mut bytes) = (parcel.reference.unwrap(), vec![0; parcel.len]);
            eventually(|| {
                (!matches!(client.read_parcel(&reference, 0, &mut bytes), Err(Error::Busy(_))))
                    .then_some(())
            });
            assert_eq!(parcel.is_at(&client, &reference), parcel.is_live, "{}", parcel.key);
        }
    }
}
