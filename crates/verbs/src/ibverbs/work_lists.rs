//! Streams a session's work lists through a few registered buffers.
//!
//! A device touches only pinned memory, and a client may pin little. So long READs and WRITEs are
//! cut into pieces, and each piece on the wire has one of [`DEPTH`] buffers. A reliable connection
//! completes in the order of posting, which makes all of the bookkeeping first in, first out.

use std::collections::VecDeque;
use std::hash::{BuildHasher, RandomState};
use std::io::Read;
use std::sync::LazyLock;

use tokio::sync::oneshot;

use super::error::Error;
use crate::{Op, Replies, Verb, WorkList};

/// The most pieces that a session has on the wire.
pub(super) const DEPTH: usize = 64;

/// The size of a buffer: a page moves in one piece.
pub(super) const PIECE_LEN_MAX: usize = 4096;

/// A marker that is stored where a reply will end, so that a missing reply can be noticed.
/// Soft-RoCE can take the acknowledgement of a resent WRITE for that of a later READ or atomic, and
/// report success with nothing fetched. The marker is random, so that no region holds it. A READ of
/// less than a word has no room for the marker.
static NO_REPLY: LazyLock<[u8; 8]> = LazyLock::new(|| RandomState::new().hash_one(0).to_ne_bytes());

/// A session's unfinished work lists.
#[derive(Default)]
pub(super) struct WorkLists {
    lists: VecDeque<Unfinished>,
    /// The pieces that have not completed. The first `posted` of them are on the wire.
    pieces: VecDeque<Verb>,
    posted: usize,
    /// What the WRITEs among the other pieces will write.
    payload: VecDeque<u8>,
    /// The buffer of the oldest piece.
    oldest: usize,
    /// The lists that have completed, and for which the node has yet to vouch.
    unvouched: VecDeque<Unfinished>,
}

struct Unfinished {
    pieces_left: usize,
    /// The time for which the node must vouch.
    posted_at: u64,
    replies: Vec<u8>,
    done: oneshot::Sender<Replies>,
}

impl WorkLists {
    /// Queues a work list. Its replies are [delivered](Self::deliver) to the result, which fails if this is
    /// dropped.
    pub fn push(&mut self, work: &WorkList, posted_at: u64) -> oneshot::Receiver<Replies> {
        let before = self.pieces.len();
        work.verbs().iter().for_each(|verb| cut(*verb, &mut self.pieces));
        self.payload.extend(work.payload());
        let (done, replies) = oneshot::channel();
        self.lists.push_back(Unfinished {
            pieces_left: self.pieces.len() - before,
            replies: Vec::with_capacity(work.reply_len()),
            posted_at,
            done,
        });
        self.retire();
        replies
    }

    /// Fails every work list. The pieces that are on the wire must still complete.
    pub fn abandon(&mut self) {
        self.pieces.truncate(self.posted);
        self.payload.clear();
        let (done, _) = oneshot::channel();
        self.lists =
            [Unfinished { pieces_left: self.posted, posted_at: 0, replies: Vec::new(), done }]
                .into();
        self.retire();
        self.unvouched.clear();
    }

    /// Whether every work list has finished.
    pub fn is_idle(&self) -> bool {
        self.lists.is_empty() && self.unvouched.is_empty()
    }

    /// Whether some pieces are not on the wire yet.
    pub fn has_backlog(&self) -> bool {
        self.posted < self.pieces.len()
    }

    /// Whether some replies wait for the node to vouch for them.
    pub fn has_unvouched(&self) -> bool {
        !self.unvouched.is_empty()
    }

    /// The number of the buffer of the piece that will complete next.
    pub fn oldest(&self) -> usize {
        self.oldest
    }

    /// The next piece to post and the number of its buffer, if a buffer is free.
    ///
    /// Unless the device `can_fence`, a fenced piece waits here until all earlier pieces are done.
    pub fn next(&mut self, can_fence: bool) -> Option<(Verb, usize)> {
        let mut piece = *self.pieces.get(self.posted).filter(|_| self.posted < DEPTH)?;
        if !can_fence && std::mem::take(&mut piece.fenced) && self.posted > 0 {
            return None;
        }
        let buffer = (self.oldest + self.posted) % DEPTH;
        self.posted += 1;
        Some((piece, buffer))
    }

    /// Prepares the buffer of the piece that [`Self::next`] gave last.
    pub fn fill(&mut self, piece: Verb, buffer: &mut [u8]) {
        if let Op::Write { len } = piece.op {
            let bytes = &mut buffer[..len as usize];
            self.payload.read_exact(bytes).expect("a work list's payload matches its WRITEs");
        } else if let Some(end) = buffer[..piece.op.reply_len()].last_chunk_mut() {
            *end = *NO_REPLY;
        }
    }

    /// Retires the oldest piece, given what is in its buffer. After an error, drop this.
    pub fn complete(&mut self, buffer: &[u8]) -> Result<(), Error> {
        let (piece, work) = (self.pieces.pop_front().zip(self.lists.front_mut()))
            .expect("only posted pieces complete");
        let reply = &buffer[..piece.op.reply_len()];
        if reply.ends_with(&*NO_REPLY) {
            return Err(Error::Connection(format!("{:?} succeeded without a reply", piece.op)));
        }
        work.replies.extend_from_slice(reply);
        work.pieces_left -= 1;
        self.posted -= 1;
        self.oldest = (self.oldest + 1) % DEPTH;
        self.retire();
        Ok(())
    }

    fn retire(&mut self) {
        while let Some(work) = self.lists.pop_front_if(|work| work.pieces_left == 0) {
            self.unvouched.push_back(work);
        }
    }

    /// Hands over the replies of the completed lists that were posted before this time.
    pub fn deliver(&mut self, vouched_until: u64) {
        while let Some(work) = self.unvouched.pop_front_if(|work| work.posted_at < vouched_until) {
            // Whoever posted it may have stopped waiting.
            let _ = work.done.send(Replies(work.replies));
        }
    }
}

/// Cuts a verb into pieces that fit a buffer, never inside an aligned word.
fn cut(mut verb: Verb, pieces: &mut VecDeque<Verb>) {
    let (mut left, op): (u32, fn(u32) -> Op) = match verb.op {
        Op::Read { len } => (len, |len| Op::Read { len }),
        Op::Write { len } => (len, |len| Op::Write { len }),
        Op::Cas { .. } | Op::Faa { .. } => return pieces.push_back(verb),
    };
    // A verb of no bytes is still one piece, because it may carry a fence.
    loop {
        let len = left.min(PIECE_LEN_MAX as u32 - (verb.address % 8) as u32);
        pieces.push_back(Verb { op: op(len), ..verb });
        left -= len;
        if left == 0 {
            return;
        }
        // Pieces start in order, so the first one's fence holds back the others.
        verb = Verb { address: verb.address + u64::from(len), fenced: false, ..verb };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_verb_is_cut_between_words_and_fenced_once() {
        let mut pieces = VecDeque::new();
        cut(Verb { address: 3, op: Op::Write { len: 9000 }, fenced: true }, &mut pieces);
        let piece = |address, len, fenced| Verb { address, op: Op::Write { len }, fenced };
        assert_eq!(
            pieces,
            [piece(3, 4093, true), piece(4096, 4096, false), piece(8192, 811, false)]
        );
    }

    #[test]
    fn a_completion_that_brought_no_reply_is_an_error() {
        let (mut lists, mut work, mut buffer) = (WorkLists::default(), WorkList::new(), [7; 8]);
        work.cas(0, 1, 2);
        let mut replies = lists.push(&work, 0);
        let (piece, _) = lists.next(true).unwrap();
        lists.fill(piece, &mut buffer);
        assert!(lists.complete(&buffer).is_err() && replies.try_recv().is_err());
    }

    #[test]
    fn a_reply_waits_until_the_node_has_vouched_for_its_list() {
        let (mut lists, mut work) = (WorkLists::default(), WorkList::new());
        work.cas(0, 1, 2);
        let mut replies = lists.push(&work, 100);
        assert!(lists.next(true).is_some());
        lists.complete(&[0; 8]).unwrap();
        lists.deliver(100);
        assert!(replies.try_recv().is_err() && !lists.is_idle());
        lists.deliver(101);
        assert!(replies.try_recv().is_ok() && lists.is_idle());
    }

    #[test]
    fn a_fence_is_kept_here_for_a_device_that_cannot_fence() {
        let (mut lists, mut work) = (WorkLists::default(), WorkList::new());
        work.faa(0, 1);
        work.fence();
        work.read(0, 8);
        let _replies = lists.push(&work, 0);
        assert!(lists.next(false).is_some() && lists.next(false).is_none());
        lists.complete(&[0; 8]).unwrap();
        assert!(lists.next(false).is_some_and(|(piece, _)| !piece.fenced));
    }

    #[test]
    fn a_buffer_is_reused_only_after_its_piece_completed() {
        let mut lists = WorkLists::default();
        let mut work = WorkList::new();
        work.read(0, (DEPTH + 1) * PIECE_LEN_MAX);
        let _replies = lists.push(&work, 0);
        let buffers = std::iter::from_fn(|| lists.next(true)).map(|(_, buffer)| buffer);
        assert!(buffers.eq(0..DEPTH));
        lists.complete(&[0; PIECE_LEN_MAX]).unwrap();
        assert_eq!(lists.next(true).map(|(_, buffer)| buffer), Some(0));
    }
}
