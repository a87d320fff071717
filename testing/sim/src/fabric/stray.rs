//! A session with a node that was started on another pool's region by mistake.

use std::cell::Cell;
use std::rc::Rc;

use keelring_protocol::layout::Header;
use keelring_verbs::{
    InDoubt, KeepAliveToken, Op, Pending, Replies, ServerHello, Session, WorkList,
};

use super::endpoints::timestamp;
use crate::machines::environment::POOL;
use crate::machines::node::{Node, len, with_offsets};
use crate::machines::process::Process;

/// It lasts until the node has its own region again.
pub(super) struct Stray {
    process: Rc<Process>,
    node: Rc<Node>,
    hello: ServerHello,
    /// A warden looks after its server in any history of its pool. Everybody else may only read.
    may_change: bool,
    is_open: Cell<bool>,
}

impl Stray {
    pub fn open(process: &Rc<Process>, node: Rc<Node>, is_warden: bool) -> Stray {
        let is_namesake = |it: Header| it.pool == POOL && it.server as usize == process.env.index;
        let may_change = is_warden && node.header().is_ok_and(is_namesake);
        let hello = node.server_hello(process.env.now(), process.env.scenario.keep_alive);
        process.env.count_fault("stray_region_reached");
        Stray { process: process.clone(), node, hello, may_change, is_open: Cell::new(true) }
    }
}

impl Session for Stray {
    fn server_hello(&self) -> ServerHello {
        self.hello
    }

    fn post(&self, work: WorkList) -> Pending<'_, Result<Replies, InDoubt>> {
        let (process, env) = (&self.process, &self.process.env);
        let mut replies = vec![0; work.reply_len()];
        for (verb, payload, reply) in with_offsets(work.verbs()) {
            if !self.may_change && !matches!(verb.op, Op::Read { .. }) {
                env.fail("guessed", format!("{process} changes another pool's region"));
            }
            self.node.execute(
                verb,
                0..len(verb),
                &work.payload()[payload..],
                &mut replies[reply..],
            );
        }
        let answered_at = process.time() + 2 * process.flight();
        Box::pin(async move {
            env.executor.sleep_until(answered_at).await;
            match self.is_open.get() && env.now() < env.node.misplaced.until() {
                true => Ok(Replies(replies)),
                false => Err(InDoubt("the session ended".into())),
            }
        })
    }

    fn token(&self) -> KeepAliveToken {
        timestamp(self.process.env.now())
    }

    fn ack(&self, _: KeepAliveToken) {}

    fn end(&self) {
        self.is_open.set(false);
    }
}
