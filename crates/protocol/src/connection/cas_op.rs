//! CASes that are harmless to repeat.

use keelring_verbs::{WORK_LIST_VERBS_MAX, WorkList};

use super::Connection;
use crate::Fault;

/// A CAS that lets go of a claim, closes a hole or makes a repair. Its `from` names one lap or one
/// generation, so a late or repeated copy of the CAS simply loses.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CasOp {
    pub step: &'static str,
    pub address: u64,
    pub from: u64,
    pub to: u64,
}

impl CasOp {
    pub fn add_to(&self, work: &mut WorkList) {
        work.label(self.step);
        work.cas(self.address, self.from, self.to);
    }
}

impl Connection {
    /// Posts independent CASes, and says how many won.
    pub async fn cas_all(&self, cas_ops: &[CasOp]) -> Result<usize, Fault> {
        let mut won = 0;
        for cas_ops in cas_ops.chunks(WORK_LIST_VERBS_MAX) {
            let mut work = WorkList::new();
            cas_ops.iter().for_each(|cas_op| cas_op.add_to(&mut work));
            let replies = self.post(work).await?;
            let found = replies.0.as_chunks().0.iter().map(|word| u64::from_le_bytes(*word));
            won += found.zip(cas_ops).filter(|(found, cas_op)| *found == cas_op.from).count();
        }
        Ok(won)
    }
}
