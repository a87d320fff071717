//! The state at the two ends of a session, and the keep-alive between them.

use std::cell::Cell;
use std::rc::Rc;

use keelring_verbs::keep_alive::SessionDeadline;
use keelring_verbs::{KeepAliveToken, ServerHello};

use crate::base::executor::{Time, ms};
use crate::machines::process::Process;
use crate::world::World;

pub(super) struct Endpoints {
    pub world: Rc<World>,
    pub process: Rc<Process>,
    pub server_hello: ServerHello,
    pub session_deadline: SessionDeadline,
    pub token: Cell<KeepAliveToken>,
    /// An ack that waits for the next work list.
    pub ack: Cell<KeepAliveToken>,
    /// A guess that does the same.
    pub guess: Cell<KeepAliveToken>,
    /// When the client's end closed.
    pub ended_at: Cell<Option<Time>>,
}

impl Endpoints {
    /// The ends of a session that begins now.
    pub fn new(world: &Rc<World>, process: &Rc<Process>) -> Endpoints {
        let (keep_alive, token) = (world.scenario.keep_alive, timestamp(world.now()));
        Endpoints {
            world: world.clone(),
            process: process.clone(),
            server_hello: world.node.server_hello(world.now(), keep_alive),
            session_deadline: SessionDeadline::new(token, keep_alive),
            token: Cell::new(token),
            ack: Cell::default(),
            guess: Cell::default(),
            ended_at: Cell::new(None),
        }
    }

    /// Whether the client's end is open.
    pub fn is_open(&self) -> bool {
        self.ended_at.get().is_none()
    }

    /// Whether the node still executes its verbs.
    pub fn is_served(&self) -> bool {
        self.server_hello.incarnation == self.world.node.incarnation.get()
            && !self.session_deadline.is_dead(self.horizon())
    }

    /// Whether the node refuses its channels, because it has lived on guesses.
    pub fn have_channels_lapsed(&self) -> bool {
        self.session_deadline.channel_deadline() <= self.horizon()
    }

    /// A device cannot be given a deadline, so its node acts a little early.
    fn horizon(&self) -> u64 {
        timestamp(self.world.now() + if self.world.scenario.rdma { ms(50) } else { ms(0) }).0
    }

    pub fn hear(&self, ack: KeepAliveToken, guess: KeepAliveToken) {
        if self.is_served() {
            self.session_deadline.guess(guess, timestamp(self.world.now()).0);
            self.session_deadline.ack(ack, timestamp(self.world.now()).0);
        }
    }
}

/// The node's clock.
pub(super) fn timestamp(time: Time) -> KeepAliveToken {
    KeepAliveToken(time.as_nanos() as u64)
}
