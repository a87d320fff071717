//! A work channel: a connection whose replies stay in its bounce buffer.

use std::slice;
use std::sync::mpsc::TryRecvError;

use super::error::Error;
use super::opener::{ChannelConnection, PendingConnection, RdmaOpener};
use crate::channel::{ChannelError, Class};
use crate::work_channel::{WORK_CHANNEL_VERBS_MAX, WorkChannel};
use crate::{Op, Verb};

pub(super) struct RdmaWorkChannel {
    opener: RdmaOpener,
    pending: Option<PendingConnection>,
    connection: Option<ChannelConnection>,
    /// The most bytes that a list fetches, and how many the last one does.
    reply_len_max: usize,
    reply_len: usize,
    /// The verbs that have not completed.
    outstanding: usize,
    failure: Option<Error>,
}

impl RdmaWorkChannel {
    /// Starts to connect a channel, unless this machine is short of some resource.
    pub fn open(opener: &RdmaOpener, reply_len_max: usize) -> Option<Box<dyn WorkChannel>> {
        Some(Box::new(RdmaWorkChannel {
            pending: Some(opener.begin(Class::Small).ok()?),
            opener: opener.clone(),
            connection: None,
            reply_len_max,
            reply_len: 0,
            outstanding: 0,
            failure: None,
        }))
    }
}

impl WorkChannel for RdmaWorkChannel {
    fn is_ready(&mut self) -> Result<bool, ChannelError> {
        if let Some(pending) = &self.pending {
            self.connection = match pending.outcome.try_recv() {
                Ok(connection) => Some(connection?),
                Err(TryRecvError::Empty) => return Ok(false),
                Err(TryRecvError::Disconnected) => None,
            };
            self.pending = None;
        }
        let is_idle = self.poll();
        match (&self.connection, &self.failure) {
            (None, _) => Err(ChannelError::SessionEnded),
            (_, Some(failure)) => Err(ChannelError::Broken(failure.to_string())),
            (Some(connection), _) if connection.remote.has_lapsed() => {
                Err(ChannelError::Broken("the channel has lapsed".into()))
            }
            (Some(connection), _) if connection.queue.buffer.memory.len() < self.reply_len_max => {
                Err(ChannelError::Resources(std::io::ErrorKind::OutOfMemory.into()))
            }
            _ => Ok(is_idle),
        }
    }

    fn post(&mut self, _: &'static str, verbs: &[Verb]) -> bool {
        let Some(ChannelConnection { queue, remote }) = &mut self.connection else { return false };
        let is_idle = self.outstanding == 0 && self.failure.is_none();
        if !is_idle || remote.has_lapsed() || !self.opener.node.gate.is_open() {
            return false;
        }
        let fetched: usize = verbs.iter().map(|verb| verb.op.reply_len()).sum();
        let fits = |verb: &Verb| {
            let len = verb.op.reply_len();
            !matches!(verb.op, Op::Write { .. })
                && len.is_multiple_of(8)
                && verb.address.saturating_add(len as u64) <= self.opener.window_len
        };
        assert!(verbs.len() <= WORK_CHANNEL_VERBS_MAX && verbs.iter().all(fits), "{verbs:?}");
        assert!(fetched <= queue.buffer.memory.len(), "the replies do not fit the buffer");

        let (mut local, key) = (queue.buffer.memory.as_mut_ptr(), queue.buffer.region.local_key());
        for &verb in verbs {
            // SAFETY: the replies fit the buffer, which nothing reads until they have all come.
            unsafe { queue.add(verb, self.opener.window, local, key) };
            local = local.wrapping_add(verb.op.reply_len());
        }
        (self.outstanding, self.reply_len) = (verbs.len(), fetched);
        self.failure = queue.post().err();
        self.failure.is_none()
    }

    fn poll(&mut self) -> bool {
        if let Some(connection) = self.connection.as_mut().filter(|_| self.failure.is_none()) {
            match connection.queue.collect() {
                Ok(verbs) => self.outstanding -= verbs,
                Err(error) => self.failure = Some(error),
            }
        }
        self.outstanding == 0
    }

    fn replies(&self) -> &[u8] {
        match self.connection.as_ref().filter(|_| self.outstanding == 0) {
            // SAFETY: the device is done with these bytes, and the next post borrows the channel mutably.
            Some(connection) => unsafe {
                slice::from_raw_parts(connection.queue.buffer.memory.as_ptr(), self.reply_len)
            },
            None => &[],
        }
    }
}
