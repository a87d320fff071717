//! Reading ranges of many parcels, which stay open for the next reduce task.

use std::collections::HashMap;

use keelring::{Error, ParcelRead, ParcelRef};

use super::{Session, is_loss, repeat_while};

/// Some bytes of a parcel. A negative offset counts from the parcel's end.
pub struct Range {
    pub parcel: ParcelRef,
    pub offset: i64,
    pub len: usize,
}

/// For each server that failed a read, the place of one such range in the call, and the reason.
pub type Failures = HashMap<usize, (usize, String)>;

impl Session {
    /// Reads the ranges into one buffer, end to end. That takes one round trip if the parcels are open.
    pub fn read(&self, ranges: &[Range], mut rest: &mut [u8]) -> Failures {
        let mut failures = Failures::new();
        let fail = |failures: &mut Failures, at: usize, why: &anyhow::Error| {
            let server = ranges[at].parcel.server();
            if !matches!(why.downcast_ref(), Some(Error::Parcel(_))) {
                self.failed.lock().unwrap().insert(server);
            }
            failures.insert(server, (at, format!("{why:#}")));
        };
        let client = match self.client() {
            Ok(client) => client,
            Err(why) => {
                (0..ranges.len()).for_each(|at| fail(&mut failures, at, &why));
                return failures;
            }
        };
        // A parcel's ranges are neighbours, and it is opened for the first of them.
        let is_first = |&at: &usize| at == 0 || ranges[at - 1].parcel != ranges[at].parcel;
        let firsts: Vec<usize> = (0..ranges.len()).filter(is_first).collect();
        let reference = |run: usize| ranges[firsts[run]].parcel;
        let mut parcels: Vec<_> =
            (0..firsts.len()).map(|run| self.open.get(&reference(run))).collect();
        let unopened: Vec<usize> =
            (0..firsts.len()).filter(|&run| parcels[run].is_none()).collect();
        let references: Vec<ParcelRef> = unopened.iter().map(|&run| reference(run)).collect();
        for (run, opened) in
            unopened.into_iter().zip(self.each_past_losses(|| client.open_parcels(&references)))
        {
            match opened {
                Ok(parcel) => self.open.insert(reference(run), parcels[run].insert(parcel).clone()),
                Err(error) => fail(&mut failures, firsts[run], &error.into()),
            }
        }

        // The read goes ahead after a failure too, so that one call finds every server that is lost.
        let (mut run, mut places, mut reads) = (0, Vec::new(), Vec::new());
        for (at, range) in ranges.iter().enumerate() {
            run += usize::from(firsts.get(run + 1) == Some(&at));
            let into = rest.split_off_mut(..range.len).expect("there is room for every range");
            if let Some(parcel) = &parcels[run]
                && !failures.contains_key(&range.parcel.server())
            {
                let base = if range.offset < 0 { parcel.len() } else { 0 };
                reads.push((parcel, base.wrapping_add_signed(range.offset), into));
                places.push(at);
            }
        }
        let outcomes = self.each_past_losses(|| {
            client
                .read_parcels(reads.iter_mut().map(|(it, at, into)| ParcelRead::of(it, *at, into)))
        });
        for (at, outcome) in places.into_iter().zip(outcomes) {
            if let Err(error) = outcome {
                fail(&mut failures, at, &error.into());
            }
        }
        failures
    }

    /// The same as [`past_losses`](super::past_losses), for a call that has a result for each of its items.
    fn each_past_losses<T>(
        &self,
        call: impl FnMut() -> Vec<keelring::Result<T>>,
    ) -> Vec<keelring::Result<T>> {
        repeat_while(self.settings.read_timeout, call, |outcomes| outcomes.iter().any(is_loss))
    }
}
