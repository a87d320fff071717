//! What the caller chooses about storing bytes.

use std::time::Duration;

/// How a parcel or a stream gets its pages.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct StoreOptions {
    /// How long one call waits for a full pool, or for room under the client's limit. The pool is
    /// full when every server has too few pages in its ring. If that holds only for those that answer, the
    /// call says that the others are unreachable. A server that had room and has fallen silent is waited
    /// for even with zero, until it has been silent for about 3 s.
    ///
    /// The default is 1.5 s, because a returned page can take a second to become free. With zero,
    /// the call fails as soon as the client knows that the pool is full.
    pub full_wait: Duration,
    /// How long one call may take, which is also how long it waits for a silent server. By default
    /// this is the client's transfer deadline. A stream has this long for each chunk.
    pub deadline: Option<Duration>,
    /// Whether all the bytes go to one server, so that the loss of any other server spares them.
    ///
    /// The server is chosen at random among those that answer and have room. Once bytes are stored
    /// there, later bytes must follow, and they wait if that server is full or silent.
    ///
    /// Without it, losing one server of four destroyed 24 of 60 parcels of 8 MiB. The loss with it was
    /// not measured. It is off by default, because a call can then wait or fail while other servers have
    /// room. Turn it on for data that is made again server by server, as Spark's map outputs are. See
    /// `journal/147-one-server-and-no-wait.md`.
    pub one_server: bool,
    /// Replaces that random choice. Calls with consecutive turns go to the servers in turn, so that a few
    /// large parcels share the servers' links evenly. See `journal/680-spark-on-separate-machines.md`.
    pub turn: Option<usize>,
    /// How many copies of the bytes are stored: 1 or 2. Two copies lie on different servers, and in different
    /// racks where racks are declared. With [`one_server`](Self::one_server), each copy lies on one server.
    ///
    /// Two copies survive the loss of any one server or rack, and a read of a slow server goes to the other.
    /// One is the default, because two take twice the memory and twice the writes. Choose two for data that
    /// is costly to make again. See `journal/500-parts-keep-their-names.md`.
    pub copies: u8,
}

impl StoreOptions {
    /// Sets the [`full_wait`](Self::full_wait).
    #[must_use]
    pub fn with_full_wait(self, full_wait: Duration) -> StoreOptions {
        StoreOptions { full_wait, ..self }
    }

    /// Sets the [`deadline`](Self::deadline).
    #[must_use]
    pub fn with_deadline(self, deadline: Duration) -> StoreOptions {
        StoreOptions { deadline: Some(deadline), ..self }
    }

    /// Sets [`one_server`](Self::one_server).
    #[must_use]
    pub fn with_one_server(self, one_server: bool) -> StoreOptions {
        StoreOptions { one_server, ..self }
    }

    /// Sets the [`turn`](Self::turn).
    #[must_use]
    pub fn with_turn(self, turn: usize) -> StoreOptions {
        StoreOptions { turn: Some(turn), ..self }
    }

    /// Sets the number of [`copies`](Self::copies).
    #[must_use]
    pub fn with_copies(self, copies: u8) -> StoreOptions {
        StoreOptions { copies, ..self }
    }
}

impl Default for StoreOptions {
    fn default() -> StoreOptions {
        let full_wait = Duration::from_millis(1_500);
        StoreOptions { full_wait, deadline: None, one_server: false, turn: None, copies: 1 }
    }
}
