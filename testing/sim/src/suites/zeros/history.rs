//! What a holder has written to one page since its grab, and so what a read of that page may give.

use std::ops::Range;

/// Times are counts of events, so that no two are equal.
#[derive(Default)]
pub(super) struct History {
    writes: Vec<Write>,
    events: u64,
}

struct Write {
    ranges: Vec<Range<usize>>,
    began: u64,
    /// When it succeeded, if it has.
    succeeded: u64,
    /// When it succeeded or failed, if it has. No part of it may land later.
    ended: u64,
}

impl History {
    pub fn now(&mut self) -> u64 {
        self.events += 1;
        self.events
    }

    /// Hears that a write begins, and gives the byte that it must fill its ranges with.
    pub fn begin(&mut self, ranges: Vec<Range<usize>>) -> u8 {
        let began = self.now();
        self.writes.push(Write { ranges, began, succeeded: u64::MAX, ended: u64::MAX });
        self.writes.len().try_into().expect("each write of a grab has a byte of its own")
    }

    pub fn end(&mut self, byte: u8, has_succeeded: bool) {
        let (now, write) = (self.now(), &mut self.writes[usize::from(byte) - 1]);
        (write.ended, write.succeeded) = (now, if has_succeeded { now } else { u64::MAX });
    }

    /// The first offset at which a read that `began` then, and has just ended, gave a wrong byte.
    pub fn first_wrong(&self, began: u64, start: usize, bytes: &[u8]) -> Option<usize> {
        // The verdict can change only where the bytes do, or where some write begins or ends.
        let changes = (0..bytes.len()).filter(|&at| at == 0 || bytes[at] != bytes[at - 1]);
        let edges = self.writes.iter().flat_map(|it| &it.ranges).flat_map(|it| [it.start, it.end]);
        let edges = edges.filter(|at| (start..start + bytes.len()).contains(at));
        let mut offsets = changes.map(|at| start + at).chain(edges);
        offsets.find(|&at| !self.allows(began, at, bytes[at - start]))
    }

    fn allows(&self, began: u64, offset: usize, byte: u8) -> bool {
        let covers = |write: &&Write| write.ranges.iter().any(|range| range.contains(&offset));
        // The grab counts as a write of zeros, before all others.
        let written_by = match usize::from(byte).checked_sub(1) {
            Some(number) => self.writes.get(number).filter(covers).map(|write| write.ended),
            None => Some(0),
        };
        let mut others = self.writes.iter().filter(covers);
        written_by
            .is_some_and(|at| !others.any(|later| at < later.began && later.succeeded < began))
    }
}
