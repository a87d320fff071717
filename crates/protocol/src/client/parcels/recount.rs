//! Setting a group's count of pages right after a session has broken in a seal or a free.
//!
//! An FAA that was never answered may have landed or not, and is not harmless to repeat. So the client
//! counts the pages in the group's parts, which costs as much as a list of that server.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::convert::Infallible;
use std::time::Duration;

use super::groups::{Entry, read_range};
use super::sessions::READS_MAX;
use crate::base::notify::Notify;
use crate::base::timing::PAUSE;
use crate::connection::{CasOp, steps};
use crate::layout::{GroupState, SlotState};
use crate::{Connection, Fault};

/// The longest pause before a group that was busy is counted again.
const RETRY_MAX: Duration = Duration::from_secs(60);

/// The entries of one server whose counts are in doubt.
#[derive(Default)]
pub(super) struct Recounts {
    entries: RefCell<BTreeSet<u16>>,
    work: Notify,
}

impl Recounts {
    pub fn add(&self, entry: u16) {
        self.entries.borrow_mut().insert(entry);
        self.work.notify();
    }

    /// Counts until the session fails. A crash leaves the counts as they are.
    pub async fn run(&self, conn: &Connection) -> Result<Infallible, Fault> {
        let mut pause = PAUSE;
        loop {
            while self.entries.borrow().is_empty() {
                pause = PAUSE;
                self.work.notified().await;
            }
            conn.sleep(pause).await;
            pause = RETRY_MAX.min(2 * pause);
            let entries = self.entries.borrow().clone();
            for entry in entries {
                if u32::from(entry) >= conn.layout.groups || recount(conn, entry).await? {
                    self.entries.borrow_mut().remove(&entry);
                }
            }
        }
    }
}

/// Says whether the count needs no more work. It can be set only while no part of the group moves.
async fn recount(conn: &Connection, number: u16) -> Result<bool, Fault> {
    let read_entry = async || -> Result<Entry, Fault> {
        Ok(read_range(conn, number.into()..u32::from(number) + 1).await?[0])
    };
    let read_slots = async || {
        // An empty slot keeps its stamp, and so shows a part that has come and gone.
        let mut slots = conn.read_slots(steps::GROUP_READ, conn.layout.table()).await?;
        slots.retain(|at| at.word.stamp.group() == number);
        Ok::<_, Fault>(slots)
    };
    // The count is read between two equal tables, so it belongs to the parts that they show.
    let (earlier, slots) = (read_entry().await?, read_slots().await?);
    let entry = read_entry().await?;
    if entry.word.state != GroupState::Live {
        return Ok(true);
    }
    let (mut used, mut pages) = (slots.clone(), 0);
    used.retain(|at| at.word.state != SlotState::Empty);
    if entry.count != earlier.count || used.iter().any(|at| at.word.state != SlotState::Full) {
        return Ok(false);
    }
    let _turn = conn.groups.listers.take().await;
    for slots in used.chunks(READS_MAX) {
        let parts = conn.read_parts(steps::GROUP_READ, slots).await?;
        pages += parts.iter().flatten().map(|part| part.pages.len() as u64).sum::<u64>();
    }
    if read_slots().await? != slots || read_entry().await?.id() != entry.id() {
        return Ok(false);
    }
    // The CAS loses if later moves have changed the count. Those that cancel out do no harm.
    let (address, from) = (conn.layout.group_pages(number), entry.count as u64);
    Ok(conn.cas_all(&[CasOp { step: "group.count", address, from, to: pages }]).await? == 1)
}
