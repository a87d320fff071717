//! One session's outstanding work lists: which bytes go out next, and whose bytes come in. No I/O.

use std::cell::Cell;
use std::collections::VecDeque;
use std::task::Waker;

use tokio::sync::oneshot;

use super::wire::{HEADER_LEN, ReplyHeader};
use crate::handshake::Signer;
use crate::{InDoubt, KeepAliveToken, Replies, WorkList};

#[derive(Default)]
pub(super) struct Outstanding {
    /// Heads and their work lists, which hold the payloads. These are the last of `awaited`.
    unsent: VecDeque<(Vec<u8>, WorkList)>,
    /// How much of the first unsent request has left.
    sent: usize,
    awaited: VecDeque<(usize, oneshot::Sender<Replies>)>,
    /// What has come of the first awaited reply.
    header: Vec<u8>,
    body: Vec<u8>,
    /// What the latest reply said.
    pub(super) is_node_behind: bool,
    /// Wakes the socket's task.
    pub(super) pump: Option<Waker>,
    signer: Option<Signer>,
}

impl Outstanding {
    pub(super) fn new(signer: Option<Signer>) -> Self {
        Self { signer, ..Self::default() }
    }

    pub(super) fn post(&mut self, mut head: Vec<u8>, work: WorkList) -> oneshot::Receiver<Replies> {
        if let Some(signer) = &mut self.signer {
            head.splice(..0, signer.sign(&[&head, work.payload()]));
        }
        let (sender, receiver) = oneshot::channel();
        self.awaited.push_back((work.reply_len(), sender));
        self.unsent.push_back((head, work));
        if let Some(pump) = self.pump.take() {
            pump.wake();
        }
        receiver
    }

    pub(super) fn is_idle(&self) -> bool {
        self.awaited.is_empty()
    }

    pub(super) fn has_unsent(&self) -> bool {
        !self.unsent.is_empty()
    }

    /// Whether a whole request has left and is still unanswered.
    pub(super) fn is_owed_a_reply(&self) -> bool {
        self.awaited.len() > self.unsent.len()
    }

    /// The bytes that are to leave, in order and in pieces that are not empty.
    pub(super) fn unsent(&self) -> impl Iterator<Item = &[u8]> {
        let mut gone = self.sent;
        let pieces = self.unsent.iter().flat_map(|(head, work)| [head, work.payload()]);
        pieces.filter_map(move |piece| {
            let skip = gone.min(piece.len());
            gone -= skip;
            (skip < piece.len()).then(|| &piece[skip..])
        })
    }

    pub(super) fn mark_sent(&mut self, len: usize) {
        self.sent += len;
        while let Some((head, work)) = self.unsent.front()
            && let Some(beyond) = self.sent.checked_sub(head.len() + work.payload().len())
        {
            self.sent = beyond;
            self.unsent.pop_front();
        }
    }

    /// Takes in bytes from the node, and completes the work lists that they answer.
    pub(super) fn receive(
        &mut self,
        mut bytes: &[u8],
        newest: &Cell<KeepAliveToken>,
    ) -> Result<(), InDoubt> {
        while !bytes.is_empty() {
            fill(&mut self.header, HEADER_LEN, &mut bytes);
            let Some(header) = self.header.first_chunk() else { break };
            let ReplyHeader { token, len, is_node_behind } = ReplyHeader::decode(header)
                .map_err(|fault| InDoubt(format!("the memory node refused {fault}")))?;
            if !self.is_owed_a_reply() || len != self.awaited[0].0 {
                return Err(InDoubt("the memory node sent a reply that fits no request".into()));
            }
            newest.set(newest.get().max(token));
            self.is_node_behind = is_node_behind;
            fill(&mut self.body, len, &mut bytes);
            if self.body.len() == len
                && let Some((_, sender)) = self.awaited.pop_front()
            {
                self.header.clear();
                // The poster may have dropped its result.
                let _ = sender.send(Replies(std::mem::take(&mut self.body)));
            }
        }
        Ok(())
    }
}

/// Moves bytes from `source` until `buffer` has `len` of them.
fn fill(buffer: &mut Vec<u8>, len: usize, source: &mut &[u8]) {
    let missing = len - buffer.len();
    let (taken, rest) = source.split_at(missing.min(source.len()));
    buffer.reserve_exact(missing);
    buffer.extend_from_slice(taken);
    *source = rest;
}
