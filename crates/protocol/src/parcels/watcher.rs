//! Renewing one's own groups on one server, and timing everybody else's.
//!
//! Every client and every warden runs a watcher for each server. On a server that has never had a
//! group it posts nothing and sets no timer. Time counts against a group by the same evidence as
//! against a seat, so a server's outage ends no group.

use std::convert::Infallible;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::try_join;

use super::ending::{ending, give_back};
use super::entries::{Entry, quarantined, read_entries};
use super::member::Members;
use crate::layout::{GroupState, GroupWord, ServerState, SlotState};
use crate::lease::{Evidence, Jobs, Scan, ServiceHistory, alongside};
use crate::ring::SlotRef;
use crate::timing::{LEASE, PAUSE, SCAN_PERIOD, with_drift};
use crate::{Branch, Connection, Fault, Instant};

/// The most groups whose pages one watcher gives back at once.
const ENDINGS_MAX: usize = 4;

/// A heartbeat may have come round since a scan that is older than this.
const HEARTBEAT_AGE_MAX: Duration = Duration::from_secs(60);

/// One process's watch over one server's groups. It outlives sessions.
#[derive(Default)]
pub(crate) struct GroupWatcher {
    format_id: u64,
    history: ServiceHistory,
    /// For each entry, its word and for how long that has stood still.
    observations: Vec<(GroupWord, Duration)>,
    search: PartSearch,
}

impl GroupWatcher {
    /// Watches until the session fails. A warden has no `members`.
    pub async fn run(&mut self, conn: &Connection, members: &Members) -> Result<Infallible, Fault> {
        if self.format_id != conn.layout.format_id {
            *self = GroupWatcher { format_id: conn.layout.format_id, ..Self::default() };
        }
        let mut jobs = Jobs::new();
        jobs.push(Box::pin(members.join_all(conn)));
        let first_group = async {
            while conn.groups_used() == 0 {
                conn.groups_changed.notified().await;
            }
            Ok(())
        };
        alongside(&mut jobs, first_group).await?;

        let unproven = self.history.begin_session(conn.now());
        self.observations.iter_mut().for_each(|(_, time)| *time = time.saturating_sub(unproven));
        loop {
            let room = ENDINGS_MAX.saturating_sub(jobs.len());
            for ended in alongside(&mut jobs, self.scan(conn, members, room)).await? {
                jobs.push(Box::pin(give_back(conn, ended.id())));
            }
            let next_scan =
                conn.runtime.sleep_until(conn.runtime.next_tick(conn.now(), SCAN_PERIOD));
            alongside(&mut jobs, next_scan.map(Ok)).await?;
        }
    }

    /// Reads the entries and acts on them. Gives up to `room` groups whose pages we must give back.
    async fn scan(
        &mut self,
        conn: &Connection,
        members: &Members,
        room: usize,
    ) -> Result<Vec<Entry>, Fault> {
        let (posted_at, lease) = (conn.now(), conn.layout.geometry.lease);
        let joined = members.joined(conn);
        let absences = conn.read_words("group.read", conn.layout.absences(), 1);
        let (entries, absences) = try_join(read_entries(conn), absences).await?;
        let scan = Scan::answered(conn, posted_at, absences[0]);
        let evidence = self.history.record_scan(scan, conn.now(), lease);
        self.observe(&entries, &evidence, lease);
        Members::renew(conn, &joined, &entries).await?;

        let mut ended = Vec::new();
        for (entry, (seen, silence)) in entries.iter().zip(&mut self.observations) {
            let word = entry.word;
            if *silence >= with_drift(word.time_left()) {
                let (step, next) = match word.state {
                    GroupState::Live | GroupState::Ending if ended.len() < room => {
                        ("group.end", ending(word))
                    }
                    GroupState::Creating => ("group.clean", quarantined(conn, word)),
                    GroupState::Quarantined => {
                        ("group.clean", word.becoming(GroupState::Free, Duration::ZERO))
                    }
                    _ => continue,
                };
                if entry.cas(conn, step, next).await? && next.state == GroupState::Ending {
                    conn.took(Branch::GroupExpired);
                    ended.push(*entry);
                }
            } else if *silence >= PAUSE && conn.now() - conn.opened_at >= PAUSE {
                // What we have counted goes into the word, so that it is not lost if we die. A
                // session that may yet turn out too brief to count in full must not do that.
                let aged = word.aged(*silence / 101 * 100);
                if entry.cas(conn, "group.age", aged).await? {
                    let written = with_drift(word.time_left() - aged.time_left());
                    (*seen, *silence) = (aged, silence.saturating_sub(written));
                }
            }
        }
        conn.may_have_parts.set(self.search.may_have_parts(conn, &entries).await?);
        Ok(ended)
    }

    fn observe(&mut self, entries: &[Entry], evidence: &Evidence, lease: Duration) {
        let earlier = std::mem::take(&mut self.observations);
        let observation = |Entry { number, word, .. }: &Entry| {
            let silence = match earlier.get(usize::from(*number)) {
                _ if evidence.elapsed > HEARTBEAT_AGE_MAX => Duration::ZERO,
                Some((before, silence)) if before == word => *silence + evidence.silence(lease),
                _ => Duration::ZERO,
            };
            (*word, silence)
        };
        self.observations = entries.iter().map(observation).collect();
    }
}

/// Finds out whether a draining server still has parts, for whose sake clients keep their seats.
#[derive(Default)]
struct PartSearch {
    /// A slot that had a part. While it keeps that, the rest of the table need not be read.
    witness: Option<SlotRef>,
    /// The groups' counts when the table was last found empty, and until when that finding stands.
    empty: (Vec<u64>, Instant),
}

impl PartSearch {
    async fn may_have_parts(
        &mut self,
        conn: &Connection,
        entries: &[Entry],
    ) -> Result<bool, Fault> {
        let has_groups = entries.iter().any(|entry| entry.word.may_have_parts());
        if !has_groups || conn.settings_word().state() == ServerState::Active {
            return Ok(has_groups);
        }
        let has_part = |at: &SlotRef| at.word.state != SlotState::Empty;
        let witness = conn.reread_slots("group.read", self.witness.as_slice()).await?;
        self.witness = witness.into_iter().find(has_part);
        let counts: Vec<u64> = entries.iter().map(Entry::pages).collect();
        if self.witness.is_none() && (counts != self.empty.0 || conn.now() >= self.empty.1) {
            let table = conn.read_slots("group.read", conn.layout.table()).await?;
            self.witness = table.into_iter().find(has_part);
            if self.witness.is_none() {
                self.empty = (counts, conn.now() + 8 * LEASE);
            }
        }
        Ok(self.witness.is_some())
    }
}
