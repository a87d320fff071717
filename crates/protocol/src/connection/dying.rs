//! A connection for unit tests that need no server.

use std::cell::Cell;
use std::rc::Rc;

use keelring_verbs::{InDoubt, KeepAliveToken, Pending, Replies, ServerHello, Session, WorkList};

use super::Connection;
use crate::layout::{Geometry, Header};
use crate::{Event, Instant, Runtime};

/// A session that fails its first work list and answers no later one, and a clock that only the test moves.
#[derive(Default)]
pub(super) struct Dying {
    pub now: Cell<Instant>,
    has_posted: Cell<bool>,
}

impl Dying {
    pub fn connect(self: &Rc<Self>) -> Connection {
        let (pool, pool_id, history, server, format_id, revision) = Default::default();
        let geometry = Geometry::new(1024);
        let header = Header {
            pool,
            pool_id,
            history,
            server,
            format_id,
            revision,
            geometry,
            earlier_formats: Default::default(),
        };
        Connection::new(self.clone(), self.clone(), &header).unwrap()
    }
}

impl Session for Dying {
    fn server_hello(&self) -> ServerHello {
        let (incarnation, doubted_stop, place, uptime, started_at, keep_alive) = Default::default();
        ServerHello {
            level: keelring_verbs::Level::NEWEST,
            region_len: u64::MAX,
            incarnation,
            doubted_stop,
            lifetime: Default::default(),
            place,
            uptime,
            started_at,
            keep_alive,
        }
    }

    fn post(&self, _: WorkList) -> Pending<'_, Result<Replies, InDoubt>> {
        match self.has_posted.replace(true) {
            false => Box::pin(async { Err(InDoubt("it has died".into())) }),
            true => Box::pin(std::future::pending()),
        }
    }

    fn token(&self) -> KeepAliveToken {
        KeepAliveToken::default()
    }

    fn ack(&self, _: KeepAliveToken) {}

    fn end(&self) {}
}

impl Runtime for Dying {
    fn now(&self) -> Instant {
        self.now.get()
    }

    fn sleep_until(&self, _: Instant) -> Pending<'_, ()> {
        Box::pin(std::future::pending())
    }

    fn yield_now(&self) -> Pending<'_, ()> {
        Box::pin(async {})
    }

    fn random(&self, _: u64) -> u64 {
        0
    }

    fn phase(&self) -> u64 {
        0
    }

    fn report(&self, _: Event) {}
}
