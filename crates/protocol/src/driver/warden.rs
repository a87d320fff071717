//! A warden's whole life on one server.

use std::convert::Infallible;

use futures_util::future::try_join3;
use keelring_verbs::WorkList;

use super::pause_after;
use super::watch::Watch;
use crate::parcels::free_orphans;
use crate::settings::{self, Settings};
use crate::timing::RENEWAL;
use crate::{Connection, Fault, Instant, Server};

/// Watches a server's seats and reclaims the dead ones, for ever. A warden holds no seat.
///
/// It also keeps the server's settings up to date. `exchange` takes in this server's copy, and
/// returns the merge of all copies that the warden has seen on any server. `on_change` hears each
/// fault, and `None` each time that a session begins. `dial` makes the way to another server, on which
/// the warden looks for the roots of this server's parts.
pub async fn run_warden(
    server: &Server,
    dial: impl Fn(usize) -> Option<Server>,
    exchange: impl Fn(&Settings) -> Settings,
    on_change: impl Fn(Option<&Fault>),
) -> Infallible {
    let mut watch = Watch::default();
    let mut absent_since = None;
    loop {
        let fault = match server.open().await {
            Err(fault) => fault,
            Ok(conn) => {
                on_change(None);
                let mending = async {
                    report_absence(&conn, absent_since).await?;
                    mend(&conn, &exchange).await
                };
                let Err(fault) =
                    try_join3(watch.run(&conn, None), mending, free_orphans(&conn, &dial)).await;
                conn.session.end();
                absent_since = Some(conn.now());
                fault
            }
        };
        on_change(Some(&fault));
        pause_after(server, &fault).await;
    }
}

/// Tells the failure detectors that the node is still letting in those whom it had kept out, as a
/// client does when it resumes. They would otherwise take a warden's turn for the end of the queue.
async fn report_absence(conn: &Connection, since: Option<Instant>) -> Result<(), Fault> {
    let Some(since) = since else { return Ok(()) };
    let mut work = WorkList::labelled("watch");
    work.faa(conn.layout.absences(), (conn.now() - since).as_millis() as u64);
    conn.post(work).await.map(drop)
}

/// Gives the server each change that it has missed, and replaces a copy that is corrupt.
async fn mend(
    conn: &Connection,
    exchange: impl Fn(&Settings) -> Settings,
) -> Result<Infallible, Fault> {
    loop {
        let stored = settings::load(conn).await?;
        let known = exchange(&stored.settings);
        if stored.is_corrupt || known != stored.settings {
            settings::publish(conn, &known).await?;
        }
        conn.runtime.sleep_until(conn.runtime.next_tick(conn.now(), RENEWAL)).await;
    }
}
