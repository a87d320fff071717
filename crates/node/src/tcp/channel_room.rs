//! Shares the node's files among channels.
//!
//! Channels get at most half of the files, so that sessions always fit. Beyond a quarter, a session gets only two
//! of each class, and beyond three eighths only two in all, so that every client can still transfer. Any further
//! channel takes the place of an idle one, whose client opens another when it next needs it.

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
        let Some(idle) = idle.filter(|_| !planted!("idle-channel-keeps-its-place")) else {
            return false;
        };
        idle.socket.upgrade().inspect(|socket| _ = socket.shutdown(Shutdown::Both));
        self.0.retain(|place| place.as_ptr() != Arc::as_ptr(&idle));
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
