//! A channel on which a worker claims a batch.

use std::cell::RefCell;
use std::rc::Rc;

use keelring_verbs::channel::ChannelError;
use keelring_verbs::work_channel::WorkChannel;
use keelring_verbs::{InDoubt, Op, Replies, Verb, WorkList};

use crate::machines::link::Link;
use crate::machines::process::Process;

type Outcome = Rc<RefCell<Option<Result<Replies, InDoubt>>>>;

pub(super) struct SimulatedWorkChannel {
    process: Rc<Process>,
    link: Rc<dyn Link>,
    outstanding: Option<Outcome>,
    replies: Vec<u8>,
    failure: Option<String>,
}

// SAFETY: a run has one thread, and nothing of a run leaves that thread.
unsafe impl Send for SimulatedWorkChannel {}

impl SimulatedWorkChannel {
    pub fn open(process: &Rc<Process>, link: Rc<dyn Link>) -> Box<dyn WorkChannel> {
        process.env.count_fault("work_channel_opened");
        let (process, (outstanding, replies, failure)) = (process.clone(), Default::default());
        Box::new(SimulatedWorkChannel { process, link, outstanding, replies, failure })
    }
}

impl WorkChannel for SimulatedWorkChannel {
    fn is_ready(&mut self) -> Result<bool, ChannelError> {
        let is_idle = self.poll();
        self.failure.clone().map_or(Ok(is_idle), |why| Err(ChannelError::Broken(why)))
    }

    fn post(&mut self, label: &'static str, verbs: &[Verb]) -> bool {
        assert!(self.outstanding.is_none(), "a work channel carries one list at a time");
        let mut work = WorkList::labelled(label);
        for &Verb { address, op, .. } in verbs {
            match op {
                Op::Read { len } => _ = work.read(address, len as usize),
                Op::Cas { expect, swap } => _ = work.cas(address, expect, swap),
                Op::Faa { add } => _ = work.faa(address, add),
                Op::Write { .. } => unreachable!("a work channel carries no WRITE"),
            }
        }
        let (link, outcome) = (self.link.clone(), Outcome::default());
        (self.outstanding, self.replies) = (Some(outcome.clone()), Vec::new());
        self.process.spawn(async move {
            let replies = link.post_on_channel(work, Rc::default()).await;
            outcome.replace(Some(replies));
        });
        true
    }

    fn poll(&mut self) -> bool {
        match self.outstanding.as_ref().and_then(|outcome| outcome.take()) {
            Some(Ok(replies)) => (self.outstanding, self.replies) = (None, replies.0),
            Some(Err(InDoubt(why))) => self.failure = Some(why),
            None => {}
        }
        self.outstanding.is_none()
    }

    fn replies(&self) -> &[u8] {
        &self.replies
    }
}
