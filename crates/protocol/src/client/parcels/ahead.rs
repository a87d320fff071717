//! Claiming slots for seals, if possible while their pages are still being written.
//!
//! A put *announces* its seal when it has its pages. The driver then claims the slots, and keeps them in its
//! seat's *stock*. Those are ordinary claims that wait a little longer for their commit, so a crash leaves nothing new.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Weak;

use super::ParcelError;
use super::moves::{Unclaimed, claim_for_parts, parts_per_commit};
use super::request::PartRequest;
use super::vacancies::Reach;
use crate::layout::{Copies, GroupId, ShareWord};
use crate::lease::Seat;
use crate::{Connection, Fault, planted};

struct Announcement {
    share: (GroupId, u16),
    slots: usize,
    /// This lives for as long as the put.
    put: Weak<()>,
    /// Whether the driver has tried to claim the slots.
    is_heard: bool,
}

/// The seals that have been announced to one server's driver.
#[derive(Default)]
pub(super) struct Announcements {
    puts: RefCell<Vec<Announcement>>,
    /// The word of each share that has slots in the stock, as the last claim has found it.
    words: RefCell<BTreeMap<(GroupId, u16), ShareWord>>,
}

impl Announcements {
    pub fn add(&self, share: (GroupId, u16), slots: usize, put: Weak<()>) {
        self.forget_ended();
        self.puts.borrow_mut().push(Announcement { share, slots, put, is_heard: false });
    }

    fn forget_ended(&self) {
        self.puts.borrow_mut().retain(|it| it.put.strong_count() > 0);
    }

    /// Whether the stock needs no change.
    #[inline]
    pub fn are_served(&self) -> bool {
        self.puts.borrow().iter().all(|it| it.is_heard && it.put.strong_count() > 0)
    }

    /// How many more slots to claim for a share. The stock is never larger than one commit.
    fn hear(&self, conn: &Connection, seat: &Seat, share: (GroupId, u16)) -> usize {
        let mut slots = 0;
        for it in self.puts.borrow_mut().iter_mut().filter(|it| it.share == share && !it.is_heard) {
            it.is_heard = true;
            slots += if it.put.strong_count() > 0 { it.slots } else { 0 };
        }
        slots.min(parts_per_commit(conn).saturating_sub(seat.stock().len()))
    }

    /// Adds so many slots to the stock, or fewer.
    async fn stock(
        &self,
        (conn, seat): (&Connection, &mut Seat),
        share: (GroupId, u16),
        parts: (usize, Option<Copies>),
        reach: Reach,
    ) -> Result<Result<(), Unclaimed>, Fault> {
        Ok(claim_for_parts(seat, conn, share, parts, reach).await?.map(|claimed| {
            self.words.borrow_mut().extend(claimed.word.map(|word| (share, word)));
            seat.add_to_stock(share);
        }))
    }

    /// Claims the slots that have been announced for one share. A refusal is left for the seal to find.
    pub async fn claim_ahead(
        &self,
        conn: &Connection,
        seat: &mut Seat,
        reach: Reach,
    ) -> Result<(), Fault> {
        let unheard = self.puts.borrow().iter().find(|it| !it.is_heard).map(|it| it.share);
        if let Some(share) = unheard
            && let count @ 1.. = self.hear(conn, seat, share)
        {
            _ = self.stock((conn, seat), share, (count, None), reach).await?;
        }
        Ok(())
    }

    /// Claims what the stock lacks for some seals. Says whether the seat may commit now.
    pub async fn claim_now(
        &self,
        (conn, seat): (&Connection, &mut Seat),
        share: (GroupId, u16),
        seals: &[Rc<PartRequest>],
    ) -> Result<Result<bool, Unclaimed>, Fault> {
        let (needed, reach) = (seals.iter().map(|it| it.slots()).sum::<usize>(), seals[0].reach());
        if reach == Reach::Direct {
            seat.trim_stock(conn, |_, at| !conn.layout.is_extended(at.slot)).await?;
        }
        let (copies, word) = (seals[0].copies(), self.words.borrow().get(&share).copied());
        if word.zip(copies).is_some_and(|(word, it)| !word.takes(it)) {
            seat.trim_stock(conn, |of, _| of != share).await?;
        }
        let mut stocked = seat.stock_of(share).count();
        if stocked >= needed {
            return Ok(Ok(seat.prepare_to_claim(conn).await?.is_some()));
        }
        loop {
            let count = (needed - stocked).max(self.hear(conn, seat, share));
            let is_from_memory = conn.groups.vacancies.borrow().len() >= count;
            if let Err(error) = self.stock((conn, seat), share, (count, copies), reach).await? {
                let is_full = matches!(error, Unclaimed::Refused(ParcelError::TableFull { .. }));
                return Ok(match is_full && stocked >= seals[0].slots() {
                    true => Ok(seat.prepare_to_claim(conn).await?.is_some()),
                    false => Err(error),
                });
            }
            let before = std::mem::replace(&mut stocked, seat.stock_of(share).count());
            // A seal of several parts may find its slots one by one.
            if stocked > before && stocked >= seals[0].slots() {
                return Ok(Ok(true));
            } else if stocked <= before && !is_from_memory {
                return Ok(Ok(false));
            }
        }
    }

    /// Gives up the slots that no running put has announced.
    pub async fn trim(&self, conn: &Connection, seat: &mut Seat) -> Result<(), Fault> {
        self.forget_ended();
        let mut wanted = Vec::from_iter(self.puts.borrow().iter().map(|it| (it.share, it.slots)));
        let is_wanted = |share, _| {
            let put = wanted.iter_mut().find(|(of, slots)| *of == share && *slots > 0);
            put.map(|(_, slots)| *slots -= 1).is_some() || planted!("stock-outlives-its-put")
        };
        seat.trim_stock(conn, is_wanted).await?;
        self.words.borrow_mut().retain(|&share, _| seat.stock_of(share).next().is_some());
        Ok(())
    }
}
