//! Writing bytes twice.

use std::time::Duration;

use super::{Outcome, Store, StoreError, StoreHost};
use crate::client::cache::{Grab, Handle, Refusal};
use crate::layout::{PAGE_SIZE, Part};
use crate::{ServerId, ServerSet};

impl<H: StoreHost> Store<H> {
    /// Writes a chunk to two lists of fresh pages, and gives those. The two pages at each position are in
    /// different racks. `homes` has the first pages of the bytes that this continues.
    ///
    /// # Errors
    ///
    /// The same as for [`write`](Self::write). The pool is full unless two racks have room.
    pub async fn write_twice(
        &mut self,
        bytes: &[u8],
        homes: Option<[ServerId; 2]>,
    ) -> Outcome<[Vec<Handle>; 2], H> {
        let (count, homes) =
            (bytes.len().div_ceil(PAGE_SIZE), homes.filter(|_| self.is_one_server));
        loop {
            let mut copies = [Vec::new(), Vec::new()];
            if let Err(error) = self.grab_twice(count, homes, &mut copies).await {
                self.put_back(&mut copies.concat());
                return Err(error);
            }
            let pages = copies.concat();
            let Err(error) =
                self.host.write(&pages, bytes, self.time_left(), homes.is_some()).await
            else {
                return Ok(copies);
            };
            self.host.give_back(pages);
            self.recover(error).await?;
        }
    }

    /// Chooses two servers for each part, or for all the bytes.
    async fn grab_twice(
        &mut self,
        count: usize,
        homes: Option<[ServerId; 2]>,
        copies: &mut [Vec<Handle>; 2],
    ) -> Outcome<(), H> {
        let step = if self.is_one_server { count.max(1) } else { Part::PAGES_MAX };
        for start in (0..count).step_by(step) {
            let (count, mut others) = (step.min(count - start), ServerSet::default());
            for (number, copy) in copies.iter_mut().enumerate() {
                self.home = homes.map(|homes| homes[number]);
                copy.extend(match self.grab_reserved(count, others).await? {
                    Some(pages) => pages,
                    None if homes.is_some() => self.grab(count).await?,
                    None => self.grab_apart(count, others).await?,
                });
                others |= copy[start].server();
            }
        }
        Ok(())
    }

    /// Takes the pages from the fullest reserve, if that has them all. A server that is chosen at random
    /// makes a large put wait for a refill while other reserves are full.
    async fn grab_reserved(
        &mut self,
        count: usize,
        others: ServerSet,
    ) -> Outcome<Option<Vec<Handle>>, H> {
        let cache = self.host.cache();
        let is_fit = |&at: &ServerId| {
            !cache.is_suspect(at) && others.ids().all(|other| cache.sites().are_apart(at, other))
        };
        let fullest =
            self.candidates().filter(is_fit).map(|at| (cache.levels(at).reserved, at)).max();
        let Some((_, server)) = fullest.filter(|it| it.0 >= count as u64 && !self.is_one_server)
        else {
            return Ok(None);
        };
        match self.host.grab(Grab::new(cache, 1, count, Duration::ZERO).on(Some(server))).await {
            Ok(pages) if pages.len() == count => return Ok(Some(pages)),
            Ok(pages) => self.host.give_back(pages),
            Err(notice @ Refusal::LeaseLost(_)) => return Err(StoreError::Refused(notice)),
            Err(_) => {}
        }
        Ok(None)
    }
}
