//! Conservation and exclusivity, from the server's memory.

use std::cell::LazyCell;
use std::rc::Rc;
use std::time::Duration;

use keelring_protocol::Connection;
use keelring_protocol::admin::{Holder, audit};
use keelring_protocol::layout::{
    FORMAT_WORD, FormatWord, HolderWord, Layout, LeaseWord, Slot, SlotState,
};
use keelring_verbs::{Op, Verb};

use super::{Checker, Ownership, Page, Stage, Verdict};
use crate::base::executor::Time;
use crate::machines::direct::{Direct, at_once};
use crate::machines::environment::Environment;
use crate::machines::process::Process;

impl Checker {
    /// Hears that the node has taken a step, for `mover` if that still waits for the replies.
    pub fn stepped(&mut self, env: &Rc<Environment>, mover: Option<&Rc<Process>>) -> Verdict {
        let posted_at = self.claim_posted_at.take().unwrap_or(env.now());
        if !env.node.changed.take() {
            return Ok(());
        }
        let word = FormatWord(env.node.word(FORMAT_WORD));
        if word == FormatWord::POISONED && !self.rolled_back && !self.corruptible {
            return Err(("evicted", "a format that never went back in time is poisoned".into()));
        }
        let is_forced =
            env.orders.is_format_forced.get() || env.is_being_forced.get() && self.is_usable();
        if word.is_claim() && self.is_formatted() && is_forced {
            self.replaced(env.now(), false)?;
        }
        if self.remote_state.as_ref().is_none_or(|at| word.admits(at.layout.format_id).is_err()) {
            self.reopen(env);
        }
        let Some(remote_state) = &self.remote_state else { return Ok(()) };

        env.counts.borrow_mut().audits += 1;
        let mut holders = vec![None; self.pages.len()];
        let mut note = |holder, ids: &[u32]| {
            ids.iter().for_each(|&id| holders[id as usize] = Some(holder));
        };
        let found =
            at_once(audit(remote_state, &mut note)).expect("the format word was just checked");
        if !found.doubled.is_empty() {
            return Err(("double_hold", format!("pages {:?} are in two places", found.doubled)));
        }
        let corrupt = !found.corrupt_slots.is_empty() || !found.corrupt_seats.is_empty();
        self.corrupt |= corrupt && self.corruptible;
        if !found.orphaned_slots.is_empty() || !found.is_sound() && !self.corrupt {
            let only_missing = !corrupt && found.orphaned_slots.is_empty();
            return Err((if only_missing { "lost" } else { "unsound" }, format!("{found:?}")));
        }

        for (id, holder) in holders.into_iter().enumerate() {
            let is_claim =
                self.pages[id].holder == Some(Holder::Ring) && holder != Some(Holder::Ring);
            if let Some(mover) = mover.filter(|_| is_claim) {
                self.claimed(mover, id, posted_at)?;
            }
            self.judge_claim(id, holder)?;
            self.pages[id].moved(env, holder, mover);
        }
        self.check_hands(env)
    }

    /// Forgets what the checker knew of the server's memory, and reads it afresh if the server is
    /// formatted.
    fn reopen(&mut self, env: &Rc<Environment>) {
        self.remote_state = at_once(Direct(env.clone()).server().open()).ok();
        if let (Some(_), Ok(header)) = (&self.remote_state, env.node.header()) {
            self.format_revisions = (header.revision, header.revision.max(self.format_revisions.1));
            if self.formats.insert(header.format_id) && std::mem::take(&mut self.rolled_back) {
                // The clients of the old format have been refused since the formatter's claim.
                self.amnesia_at = Some(env.now());
                self.renewed_after_rollback_at = self.amnesia_at;
                self.renewals.clear();
            }
        }
        self.pages.resize_with(env.scenario.geometry.pages as usize, Page::default);
        for page in &mut self.pages {
            (page.holder, page.ownership, page.since) = (None, Ownership::Orphaned, env.now());
            // Where the new memory has the page says nothing about a claim in the old memory.
            page.untimely_claim = None;
        }
    }

    /// What a live client has at hand must be in a ledger, or in a slot that it has claimed under a generation
    /// which is still open. Otherwise somebody else could take it.
    pub(super) fn check_hands(&self, env: &Environment) -> Verdict {
        let takes = LazyCell::new(|| self.open_takes(env));
        for (id, page) in self.pages.iter().enumerate() {
            if !matches!(page.holder, Some(Holder::Ring | Holder::Moving | Holder::Group(_))) {
                continue;
            }
            for hand in page.hands.iter().filter(|hand| !hand.is_leaving()) {
                let is_its_take = |(holder, ids): &(HolderWord, Vec<u32>)| {
                    holder.names(hand.client.process.id()) && ids.contains(&(id as u32))
                };
                if self.is_live(&hand.client)
                    && !self.is_forgotten(&hand.client)
                    && !(page.holder == Some(Holder::Moving) && takes.iter().any(is_its_take))
                {
                    let (who, stage, holder) = (&hand.client.process, hand.stage, page.holder);
                    let age = env.now() - hand.client.renewed_at.get();
                    let what = format!("page {id} is {stage:?} in {who}, renewed {age:.3?} ago");
                    return Err(("double_hold", format!("{what}, but the audit says {holder:?}")));
                }
            }
        }
        Ok(())
    }

    /// The batches of the TAKING slots that no sweep may undo, each with the holder of the claimer's seat.
    pub(super) fn open_takes(&self, env: &Environment) -> Vec<(HolderWord, Vec<u32>)> {
        let Some(Connection { layout, .. }) = &self.remote_state else { return Vec::new() };
        let take = |slot| {
            let SlotState::Taking(tag) = Slot::from_word(env.node.word(layout.slot(slot))).state
            else {
                return None;
            };
            let is_open = u32::from(tag.seat) < layout.geometry.seats
                && !LeaseWord::from_word(env.node.word(layout.lease_word(tag.seat)))
                    .has_closed(tag.generation);
            let ids = batch(env, layout, slot).filter(|_| is_open)?;
            Some((HolderWord(env.node.word(layout.holder(tag.seat))), ids))
        };
        (0..layout.slots()).filter_map(take).collect()
    }

    /// The pages that commits have written to FILLING slots.
    pub(super) fn pages_being_given(&self, env: &Environment) -> Vec<u32> {
        let Some(Connection { layout, .. }) = &self.remote_state else { return Vec::new() };
        let is_filling =
            |&slot: &u32| Slot::from_word(env.node.word(layout.slot(slot))).is_filling();
        let slots = (0..layout.slots()).filter(is_filling);
        slots.filter_map(|slot| batch(env, layout, slot)).flatten().collect()
    }

    /// Hears that a verb has run long after it was posted.
    pub fn landed_late(&mut self, env: &Environment, verb: Verb, delay: Duration) -> Verdict {
        let overdue = !env.scenario.keep_alive && delay > env.scenario.quarantine_min();
        self.overdue |= overdue;
        let is_write = matches!(verb.op, Op::Write { .. });
        // A page's contents are under no checksum, and `written` judges those.
        self.corruptible |= overdue && is_write && env.node.page(verb.address).is_none();
        // Whether it then does harm is a matter of luck, which a run should not need.
        if is_write && !overdue && self.is_timely() && env.node.is_unclaimed(verb.address) {
            return Err((
                "unsound",
                format!("a WRITE, {delay:.3?} late, hit memory that was freed"),
            ));
        }
        Ok(())
    }

    /// Hears that memory under checksums will be corrupted.
    pub fn expect_corruption(&mut self) -> Verdict {
        self.corruptible = true;
        Ok(())
    }

    /// Hears that a process is paused.
    pub fn paused(&mut self, env: &Environment, span: Duration) -> Verdict {
        self.overdue |= !env.scenario.keep_alive && span > env.scenario.quarantine_min();
        Ok(())
    }

    /// Hears that the server's memory was replaced.
    pub fn replaced(&mut self, now: Time, rolled_back: bool) -> Verdict {
        (self.remote_state, self.amnesia_at) = (None, Some(now));
        self.rolled_back |= rolled_back;
        self.renewals.clear();
        Ok(())
    }

    /// Whether the server was formatted, and not poisoned, at the last step.
    pub fn is_formatted(&self) -> bool {
        self.remote_state.is_some()
    }

    /// Whether clients must accept the server. A rollback can bring back a format that was replaced.
    pub fn is_usable(&self) -> bool {
        let (present, latest) = self.format_revisions;
        self.is_formatted() && (present == latest || !self.rolled_back)
    }

    /// Whether the allocator's records are good enough to hold anybody to a deadline.
    pub fn is_timely(&self) -> bool {
        self.is_formatted() && !self.corrupt && !self.rolled_back
    }
}

/// The ids in a slot's body, if that was written under the slot's present stamp.
fn batch(env: &Environment, layout: &Layout, slot: u32) -> Option<Vec<u32>> {
    let words = (layout.body(slot)..).step_by(8).take(layout.body_len() / 8);
    let body = Vec::from_iter(words.flat_map(|at| env.node.word(at).to_le_bytes()));
    layout.decode_body(slot, Slot::from_word(env.node.word(layout.slot(slot))).stamp, &body)
}

impl Page {
    fn moved(&mut self, env: &Environment, holder: Option<Holder>, mover: Option<&Rc<Process>>) {
        let is_sealed = |holder| matches!(holder, Some(Holder::Group(_)));
        let before = std::mem::replace(&mut self.holder, holder);
        if is_sealed(holder) {
            self.hands.retain(|hand| hand.stage != Stage::Offered);
            self.is_freed = true;
            return;
        }
        self.is_freed &= holder != Some(Holder::Ring);
        match (before == Some(Holder::Ring) || is_sealed(before), holder == Some(Holder::Ring)) {
            (false, true) => {
                // A return's second runs from the call, for as long as its client was running.
                let left = self.hands.extract_if(.., |hand| hand.is_leaving());
                let returns = left.filter(|hand| hand.stage == Stage::Leaving { returned: true });
                // A page that a format has freed did not come from a return to the old memory.
                let since = returns.filter(|_| before.is_some()).map(|hand| {
                    let troubled_until = hand.client.process.troubled_until();
                    hand.since.max(troubled_until).max(env.node.troubled_until())
                });
                (self.since, self.ownership) = (since.fold(env.now(), Time::min), Ownership::Ring);
            }
            (true, false) => {
                let mover = mover.filter(|mover| !mover.life.is_dead());
                self.ownership = mover.cloned().map_or(Ownership::Orphaned, Ownership::Claimed);
                self.since = env.now();
            }
            _ => {}
        }
    }
}
