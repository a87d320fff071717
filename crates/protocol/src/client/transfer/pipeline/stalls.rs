//! What a pipeline does while it makes no progress.

use std::sync::Arc;

use super::{Finish, Pipeline, Queued};
use crate::base::timing::{CHANNEL_STUCK, HANDSHAKE_STUCK, TRANSFER_LOOK};
use crate::client::transfer::host::{TransferHost, Wire};
use crate::client::transfer::job::{Job, JobError};
use crate::client::transfer::link_window::HANDSHAKE_LEN;
use crate::client::transfer::path::DataPath;
use crate::client::transfer::pool::{Borrowed, Open, Posted};
use crate::layout::FORMAT_WORD;
use crate::{Instant, planted};

impl<H: TransferHost, T> Pipeline<'_, H, T> {
    /// Fails the jobs whose bytes another server has, once they have stalled. The longer they have made
    /// progress, the more would be wasted.
    pub(super) fn hedge(&mut self, now: Instant, finish: &mut impl Finish<T>) {
        let stall = |first: &Queued<T>| {
            let since = if self.moved_at > now { first.queued_at } else { self.moved_at };
            Some(since + first.job.hedge_after?.max(since - first.queued_at))
        };
        let first = self.queue.iter().find(|queued| queued.owner.is_some());
        self.hedge_at = first
            .and_then(stall)
            .filter(|_| !planted!("read-is-not-hedged"))
            .unwrap_or(Instant::NEVER);
        if now >= self.hedge_at {
            self.fail(finish, |queued| queued.job.hedge_after.map(|_| JobError::Unreachable));
        }
    }

    /// Looks into a lack of progress when that is due, and says whether to go on waiting.
    pub(super) fn watch(
        &mut self,
        path: &Arc<DataPath>,
        is_busy: bool,
        now: Instant,
        finish: &mut impl Finish<T>,
    ) -> bool {
        self.moved_at = self.moved_at.min(now);
        let first = self.moved_at + path.probe_after();
        self.look_at = self.looked_at.map_or(first, |at| at + TRANSFER_LOOK);
        if now < self.look_at {
            return true;
        }
        (self.looked_at, self.look_at) = (Some(now), now + TRANSFER_LOOK);
        if let Some(open) = self.open().filter(|_| is_busy) {
            let limit = if open.wire.is_connected() { CHANNEL_STUCK } else { HANDSHAKE_STUCK };
            if open.wire.is_delivering() {
                open.silence.reset(now);
                path.hear();
                return true;
            } else if open.silence.look(now) >= limit && !planted!("stuck-channel-is-kept") {
                self.drop_channel();
                let moves = |job: &Job| job.can_move && !planted!("chunk-stays-on-stuck-channels");
                self.fail(finish, |queued| moves(&queued.job).then_some(JobError::Unreachable));
                return false;
            }
        }
        if path.doubt() {
            self.host.ask_for_probe();
        }
        is_busy
            || path.has_ended()
            || planted!("late-session-is-a-silence")
            || !self.probe(path, now)
    }

    /// Asks the server on a channel too, and says whether it could. The session alone may be late,
    /// since one lost packet can hold up a renewal and every probe behind it.
    fn probe(&mut self, path: &Arc<DataPath>, now: Instant) -> bool {
        let Some(Borrowed { open, .. }) = &mut self.borrowed else { return false };
        let len = if open.is_some() { 8 } else { HANDSHAKE_LEN };
        let Some(room) = path.window.reserve_for_probe(len, now) else { return false };
        match open {
            Some(open) => {
                open.lists.push_back(Posted {
                    permit: None,
                    serial: None,
                    check: None,
                    extents: 0,
                    bytes: 8,
                    room: Some(room),
                    at: now,
                });
                open.silence.reset(now);
                open.wire.probe(FORMAT_WORD);
            }
            None => {
                let wire = self.host.open(path, self.pool.class()).ok();
                *open = wire.map(|wire| Open::new(wire, path.clone(), room, now));
            }
        }
        open.is_some()
    }
}
