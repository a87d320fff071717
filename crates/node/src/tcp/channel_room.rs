//! Shares the node's files among channels.
//!
//! Channels get at most half of the files, so that sessions always fit. Beyond a quarter, a session gets only two
//! of each class, and beyond three eighths only two in all, so that every client can still transfer. Any further
//! channel takes the place of an idle one, whose client opens another when it next needs it. If none is idle,
//! a session's first channel of one class takes the place of one of the other class, but never of the last.

use std::net::{Shutdown, TcpStream};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use keelring_verbs::handshake::{Hello, Purpose, SessionId};
use keelring_verbs::{KEEP_ALIVE, planted};

/// A session's channels, in all or of one class, that may lie beyond the quarter.
const BASIC_CHANNELS: usize = 2;

/// A channel is idle after so many nanoseconds without traffic.
const IDLE_NS: u64 = KEEP_ALIVE.as_nanos() as u64;

/// A channel's claim on a file. Its worker owns this.
pub(crate) struct Place {
    user: (SessionId, Purpose),
    socket: Weak<TcpStream>,
    used_at: AtomicU64,
}

impl Place {
    pub(crate) fn note_use(&self, now: u64) {
        self.used_at.store(now, Relaxed);
    }
}

/// The places of a node's channels.
#[derive(Default)]
pub(crate) struct ChannelRoom(Vec<Weak<Place>>);

impl ChannelRoom {
    /// Whether a node with so many files can have this channel. It may close another for that.
    pub(crate) fn make_room(&mut self, hello: &Hello, files: u64, now: u64) -> bool {
        if (self.0.len() as u64) < files / 4 {
            return true;
        }
        self.prune();
        let places = || self.0.iter().filter_map(Weak::upgrade);
        let own = || places().filter(|it| it.user.0 == hello.session);
        let share = if own().count() < BASIC_CHANNELS {
            files / 2
        } else if own().filter(|it| it.user.1 == hello.purpose).count() < BASIC_CHANNELS {
            files / 8 * 3
        } else {
            files / 4
        };
        if (self.0.len() as u64) < share {
            return true;
        }
        let stalest = places().min_by_key(|it| it.used_at.load(Relaxed));
        let idle = stalest.filter(|it| it.used_at.load(Relaxed) + IDLE_NS <= now);
        let idle = idle.filter(|_| !planted!("idle-channel-keeps-its-place"));
        let can_trade = own().count() > 1
            && own().all(|it| it.user.1 != hello.purpose)
            && !planted!("one-class-keeps-the-other-out");
        let traded = || own().filter(|_| can_trade).min_by_key(|it| it.used_at.load(Relaxed));
        let Some(leaving) = idle.or_else(traded) else { return false };
        leaving.socket.upgrade().inspect(|socket| _ = socket.shutdown(Shutdown::Both));
        self.0.retain(|place| place.as_ptr() != Arc::as_ptr(&leaving));
        true
    }

    /// Enters a new channel.
    pub(crate) fn enter(&mut self, hello: &Hello, socket: &Arc<TcpStream>, now: u64) -> Arc<Place> {
        let (user, socket) = ((hello.session, hello.purpose), Arc::downgrade(socket));
        let place = Arc::new(Place { user, socket, used_at: now.into() });
        self.0.push(Arc::downgrade(&place));
        place
    }

    /// Forgets the channels that have closed.
    pub(crate) fn prune(&mut self) {
        self.0.retain(|place| place.strong_count() > 0);
    }
}

#[cfg(test)]
mod tests {
    use std::io::Read;
    use std::net::TcpListener;

    use keelring_verbs::handshake::Purpose::{TcpBulkChannel, TcpSmallChannel};
    use keelring_verbs::handshake::ServerName;

    use super::*;

    #[test]
    fn a_session_at_a_full_node_trades_a_channel_for_one_of_the_other_class() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let (address, mut room) = (listener.local_addr().unwrap(), ChannelRoom::default());
        let mut open = |client, purpose, now| {
            let server = ServerName { number: None, machine: 0, address };
            let hello =
                Hello { purpose, session: SessionId { fabric: client, attempt: 1 }, server };
            room.make_room(&hello, 6, now).then(|| {
                let peer = TcpStream::connect(address).unwrap();
                let socket = Arc::new(listener.accept().unwrap().0);
                (peer, room.enter(&hello, &socket, now), socket)
            })
        };
        let _lone = open(1, TcpSmallChannel, 0).unwrap();
        let [mut stalest, _other] = [1, 2].map(|now| open(2, TcpSmallChannel, now).unwrap());
        let _bulk = open(2, TcpBulkChannel, 3).expect("it has no channel of that class");
        assert_eq!(stalest.0.read(&mut [0]).unwrap(), 0);
        for (client, class) in [(1, TcpBulkChannel), (2, TcpBulkChannel), (2, TcpSmallChannel)] {
            assert!(open(client, class, 4).is_none(), "a last channel was traded");
        }
    }
}
