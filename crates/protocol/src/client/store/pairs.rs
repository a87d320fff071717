//! Writing bytes twice.

use super::{Announce, Outcome, Store, StoreHost};
use crate::client::cache::Handle;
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
        announce: Announce<'_>,
    ) -> Outcome<[Vec<Handle>; 2], H> {
        let (count, homes) =
            (bytes.len().div_ceil(PAGE_SIZE), homes.filter(|_| self.is_one_server));
        loop {
            let mut copies = [Vec::new(), Vec::new()];
            if let Err(error) = self.grab_twice(count, homes, &mut copies).await {
                self.put_back(&mut copies.concat());
                return Err(error);
            }
            announce(&copies);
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
                copy.extend(match homes {
                    Some(_) => self.grab(count).await?,
                    None => self.grab_apart(count, others).await?,
                });
                others |= copy[start].server();
            }
        }
        Ok(())
    }
}
