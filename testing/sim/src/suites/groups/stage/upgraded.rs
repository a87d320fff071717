//! The pool of format 7 in `testing/format-7`, as the setting of a play.

use std::process::Command;
use std::rc::Rc;
use std::sync::LazyLock;

use keelring_protocol::admin::Operator;
use keelring_protocol::base::timing::LEASE;
use keelring_protocol::layout::{Geometry, PAGE_SIZE};
use keelring_protocol::map::groups::INDEXES;
use keelring_upgrade::{Options, upgraded_geometry};

use super::Stage;
use crate::actors::{operator, wardens};
use crate::base::executor::{Time, ms};
use crate::machines::node::word;
use crate::suites::groups::oracle::{Event, Parcel};
use crate::suites::operations::switch_off;
use crate::world::World;

const FOLDER: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../format-7");
const PARCELS: &str = include_str!(concat!(env!("CARGO_MANIFEST_DIR"), "/../format-7/parcels.txt"));

static REGIONS: LazyLock<[Vec<u8>; 4]> = LazyLock::new(|| {
    [0, 1, 2, 3].map(|server| {
        let file = format!("{FOLDER}/server-{server}.gz");
        Command::new("gzip").args(["-dc", &file]).output().expect("gzip is installed").stdout
    })
});

pub(super) fn geometry() -> Geometry {
    upgraded_geometry(Geometry { seats: 32, ..Geometry::new(4096).with_batch(64) }, false)
}

/// Gives the nodes the old regions, and upgrades them. The first run of that is killed at any point.
pub(super) async fn upgrade(pool: &[Rc<World>]) {
    for (world, region) in pool.iter().zip(&*REGIONS) {
        let (metadata, pages) = region.split_at(world.node.layout.page(0) as usize);
        let starts = pages.chunks(PAGE_SIZE).take(geometry().pages as usize).map(|page| &page[..8]);
        world.node.memory.replace(Vec::from_iter([metadata].into_iter().chain(starts)).concat());
        world.pool_name.set("old");
    }
    // Server 4 has left that pool.
    pool[4].is_removed.set(true);
    switch_off(&pool[4]);
    pool[0].council.state.take();
    wardens::start(&pool[0]);
    let start = || {
        let options = Options {
            wardens: pool[0].council.list.borrow().clone(),
            lease: Some(LEASE),
            ..Options::default()
        };
        operator::start(pool, async move |it: &Operator| {
            keelring_upgrade::upgrade(it, &options, async || Vec::new()).await
        })
    };
    let first = start();
    pool[0].sleep(pool[0].rng.up_to(ms(10))).await;
    if first.kill().is_none() {
        pool[0].count_fault("operator_killed");
    }
    pool[0].sleep(ms(100)).await;
    if let Err(error) = start().outcome().await {
        pool[0].fail("stuck", format!("an upgrade gives {error:?}"));
    }
}

impl Stage {
    /// Has `a` join the old groups, and tells the oracle of their parcels. Those get the numbers of their lines.
    pub(super) async fn inherit(self: &Rc<Self>) {
        let state = self.world().council.state.borrow().clone();
        for (_, group) in state.groups().living().filter(|it| it.1.label.name != INDEXES) {
            self.play(&format!("a:{} join 1h", group.label.name)).await;
        }
        let mut oracle = self.oracle();
        for line in PARCELS.lines() {
            let fields = Vec::from_iter(line.split(' '));
            let (len, key) = (fields[3].parse::<usize>().expect("a length"), fields[2]);
            let start = |page| word(format!("{key} {page}\0\0\0\0\0\0").as_bytes());
            let long_ago = Event(Time::ZERO, Time::ZERO);
            let parcel = Parcel {
                group: *oracle.named.get(fields[1]).unwrap_or(&oracle.named["kept"]),
                servers: vec![0; len.div_ceil(PAGE_SIZE)],
                words: (0..len / PAGE_SIZE).map(start).collect(),
                reference: fields.get(4).map(|text| text.parse().expect("a reference")),
                sealed: long_ago,
                freed: if fields[0] == "live" { Event::NONE } else { long_ago },
                lost_at: Time::MAX,
                is_pair: false,
                may_have_moved: true,
                is_at_risk: false,
            };
            // A seal that never returned may have succeeded.
            let sealed = parcel.reference.map_or(Event(Time::ZERO, Time::MAX), |_| long_ago);
            oracle.parcels.push(Parcel { sealed, ..parcel });
            oracle.old_keys.push(key.as_bytes());
        }
        let scarred = oracle.named["scarred"];
        oracle.run(scarred).may_be_partly_lost = true;
        oracle.drain(2);
    }
}
