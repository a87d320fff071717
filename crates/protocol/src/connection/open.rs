//! Opening a session, and refusing a region that is not the one that was meant.

use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::select;
use keelring_verbs::{Fabric, ServerHello, Session, WorkList};
use serde::{Deserialize, Serialize};

use super::Connection;
use crate::base::timing::probe_gap;
use crate::layout::{FORMAT_WORD, FormatWord, HEADER_LEN, Header, Layout, short_format};
use crate::{Fault, Runtime, Unusable};

/// A memory server as the pool file describes it, and the means to reach it.
pub struct Server {
    /// The pool's name.
    pub pool: String,
    /// The `id` in the pool file. Zero means that the name alone must do.
    pub pool_id: u64,
    /// The server's place in the pool file.
    pub index: u32,
    /// The means of opening sessions to the server.
    pub fabric: Box<dyn Fabric>,
    /// The clock and the randomness of the machine that we run on.
    pub runtime: Rc<dyn Runtime>,
}

/// What an attempt to open a session has found.
#[derive(Default)]
pub struct Found {
    pub hello: Option<keelring_verbs::ServerHello>,
    /// The format that the region's header names.
    pub format_id: Option<u64>,
}

impl Server {
    /// Opens a session, if the server is formatted as this member of this pool.
    pub async fn open(&self) -> Result<Connection, Fault> {
        self.open_noting(&mut Found::default()).await
    }

    /// The same, and notes what it has found, even if that is refused.
    pub async fn open_noting(&self, found: &mut Found) -> Result<Connection, Fault> {
        self.open_telling(found, || {}).await
    }

    /// The same, and calls `on_hello` as soon as a node has answered.
    pub(crate) async fn open_telling(
        &self,
        found: &mut Found,
        on_hello: impl FnOnce(),
    ) -> Result<Connection, Fault> {
        let dialled_at = self.runtime.now();
        let session = self.fabric.connect().await?;
        on_hello();
        found.hello = Some(session.server_hello());
        let (header, format_word) =
            with_probes(&*session, &*self.runtime, Duration::ZERO, read_header(&*session)).await?;
        found.format_id = Some(header.format_id);
        self.recognise(&header, format_word)?;
        let conn = Connection::new(session, self.runtime.clone(), &header)?;
        conn.with_probes(conn.read_counters()).await?;
        conn.dialled_at.set(Some(dialled_at));
        Ok(conn)
    }

    /// Refuses a region that is not completely formatted, or that is not this member of this pool.
    pub fn recognise(&self, header: &Header, format_word: FormatWord) -> Result<(), Unusable> {
        if (&header.pool, header.server) != (&self.pool, self.index) {
            return Err(Unusable::Foreign { pool: header.pool.clone(), server: header.server });
        }
        if self.pool_id != 0 && self.pool_id != header.pool_id {
            return Err(Unusable::Namesake);
        }
        format_word.admits(header.format_id)
    }
}

/// A work list that only asks for a reply.
pub fn probe() -> WorkList {
    let mut work = WorkList::labelled(super::steps::PROBE);
    work.read_word(FORMAT_WORD);
    work
}

/// Posts probes for as long as `call` waits. A packet that arrives behind a lost packet has that
/// repeated at once. A new session has no other traffic, and may end before a timer repeats anything.
/// Its `usual` round trip counts as waited for already.
async fn with_probes<T>(
    session: &dyn Session,
    runtime: &dyn Runtime,
    usual: Duration,
    call: impl Future<Output = T>,
) -> T {
    let probing = async {
        let began = runtime.now();
        loop {
            runtime.sleep_until(runtime.now() + probe_gap(runtime.now() - began + usual)).await;
            drop(session.post(probe()));
        }
    };
    select(pin!(call), pin!(probing)).await.factor_first().0
}

/// A node that doubts its region's age counts as silent until the wardens have vouched for it. A blank
/// region holds nothing that could be old. One that was assumed current serves its holders at once.
pub async fn expect_confirmed(session: &dyn Session) -> Result<(), Fault> {
    let hello = session.server_hello();
    let is_doubted = hello.doubted_stop != 0 && !hello.was_assumed_current();
    if !is_doubted || hello.region_len < Layout::CONFIRMED_STOP + 8 {
        return Ok(());
    }
    let mut work = WorkList::new();
    let start = work.read(0, FORMAT_WORD as usize + 8);
    work.fence();
    let confirmed = work.read_word(Layout::CONFIRMED_STOP);
    let replies = session.post(work).await?;
    let is_blank = replies.bytes(start).iter().all(|&byte| byte == 0);
    (is_blank || replies.word(confirmed) == hello.doubted_stop)
        .then_some(())
        .ok_or_else(Fault::unconfirmed)
}

/// Reads a region's header and format word.
async fn read_header(session: &dyn Session) -> Result<(Header, FormatWord), Fault> {
    expect_confirmed(session).await?;
    if session.server_hello().region_len < FORMAT_WORD + 8 {
        return Err(Unusable::Blank.into());
    }
    let mut work = WorkList::new();
    let (header, format_word) = (work.read(0, HEADER_LEN), work.read_word(FORMAT_WORD));
    let replies = session.post(work).await?;
    let format_word = FormatWord(replies.word(format_word));
    Ok((decode_header(replies.bytes(header), format_word)?, format_word))
}

/// Under a claim, a header that cannot be read is one that the formatter has yet to finish.
pub fn decode_header(bytes: &[u8], word: FormatWord) -> Result<Header, Unusable> {
    Header::decode(bytes).map_err(|why| match word.is_claim() {
        true => Unusable::Unfinished,
        false if word.is_upgrade() => Unusable::Upgrading,
        false => why,
    })
}

/// When a node started, by its machine's own clock, which never goes back within a boot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeStart {
    pub(crate) boot: u64,
    pub(crate) at: Duration,
}

impl NodeStart {
    pub fn of(hello: ServerHello) -> NodeStart {
        NodeStart { boot: hello.lifetime.boot, at: hello.started_at }
    }
}

impl Connection {
    /// Whether the region was assumed current, and the wardens have yet to shut out the one that it may be a copy of.
    pub async fn awaits_the_leader(&self) -> Result<bool, Fault> {
        let hello = self.session.server_hello();
        if !hello.was_assumed_current() {
            return Ok(false);
        }
        let confirmed = self.read_words("settings.catch_up", Layout::CONFIRMED_STOP, 1).await?[0];
        Ok(confirmed != hello.doubted_stop)
    }

    /// Whether this region's format is provably later than an `earlier` one, which was served by the node with that
    /// `start`. The path alone proves nothing, since an older region may lie under a volume that is late.
    pub async fn was_formatted_after(
        &self,
        earlier: Option<u64>,
        start: Option<NodeStart>,
    ) -> Result<bool, Fault> {
        if earlier.is_some_and(|id| self.standing.earlier_formats.contains(&short_format(id)))
            || crate::planted!("path-proves-a-successor")
        {
            return Ok(true);
        }
        let words = self.read_words("format.found", Layout::FORMATTED_AT, 2).await?;
        let (at, run) = (Duration::from_micros(words[0]), words[1]);
        let ServerHello { incarnation, lifetime, .. } = self.session.server_hello();
        let is_later = start.is_some_and(|it| it.boot == lifetime.boot && it.at < at)
            && !crate::planted!("restart-hides-a-later-format");
        Ok(run == incarnation || is_later && ServerHello::continues(incarnation, run))
    }

    /// Runs a step on the way back to a seat, during which the lease runs out. See [`with_probes`].
    pub(crate) async fn with_probes<T>(&self, call: impl Future<Output = T>) -> T {
        with_probes(&*self.session, &*self.runtime, self.round_trips.get().least, call).await
    }
}
