//! Making a map task's output into a parcel on one server, at once or while the task runs.
//!
//! A crash before the seal leaves pages that the lease brings back. A crash after it leaves a parcel
//! that Spark never hears of. Its key has the shuffle and the task, by which a sweep finds it.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use keelring::{Busy, Error, Group, ParcelError, ParcelRef, ParcelWriter};

use super::{Session, is_well, past_losses};

/// A large file is stored in pieces of this size, and each piece has the whole write timeout. A piece
/// is written only once it has all its pages, so a full pool refuses most outputs before any is sent.
/// Scala's `Pool.PieceBytes` is the same.
const PIECE_LEN: usize = 64 << 20;

/// How long a seal goes on, after its task has stopped waiting for it.
const SEAL_DEADLINE: Duration = Duration::from_secs(24 * 3600);

impl Session {
    /// The application's group, unless the pool is known to take no output now.
    pub fn group_with_room(&self) -> Result<Group> {
        self.client()?;
        let group = self.group()?;
        ensure!(self.is_present(), "no server of the pool answers");
        ensure!(self.refused_len.load(Relaxed) == 0, "the pool is full, or too slow");
        Ok(group)
    }

    /// Stores a whole output, whose parts go end to end.
    pub fn put(self: &Arc<Self>, shuffle: i64, task: i64, parts: &[&[u8]]) -> Result<ParcelRef> {
        let group = self.group_with_room()?;
        let store = || {
            let mut writer = self.writer(&group);
            let mut pieces = parts.iter().flat_map(|part| part.chunks(PIECE_LEN));
            pieces.try_for_each(|piece| writer.append(piece))?;
            self.seal(writer, shuffle, task)
        };
        // One call is told of each lease that was lost, however long ago, and can then begin again.
        // If the parcel's server has stayed silent, one of the others gets the parcel.
        let mut outcome = past_losses(self.settings.write_timeout, store);
        let met_silence = match outcome {
            Err(Error::Busy(Busy::Unreachable(_))) => true,
            // A seal that has waited for the wardens would only wait again.
            Err(Error::Busy(Busy::TimedOut)) => !self.client()?.stats().servers.iter().all(is_well),
            _ => false,
        };
        if met_silence && !self.answered_within(Duration::ZERO).is_empty() {
            outcome = past_losses(self.settings.write_timeout, store);
        }
        _ = outcome.as_ref().inspect_err(|error| self.note_refusal(error));
        if outcome.as_ref().is_err_and(|error| error.is_full() || matches!(error, Error::Busy(_))) {
            self.refused_len.store(parts.iter().map(|part| part.len()).sum(), Relaxed);
        }
        self.noting_the_end(outcome)
    }

    /// Sends more of a task's output, or gives false if there is no room. What was sent before stays.
    pub fn append(&self, task: i64, bytes: &[u8]) -> Result<bool> {
        let mut writer = match self.take_upload(task) {
            Some(writer) => writer,
            None => self.writer(&self.group_with_room()?),
        };
        // If the lost lease had earlier bytes, the seal says so, or else this call does.
        let outcome = past_losses(self.settings.write_timeout, || writer.append(bytes))
            .inspect_err(|it| self.note_refusal(it));
        // Later bytes must follow the first to their server, and other servers may still have room.
        let speaks_for_the_pool = |error: &Error| match error {
            Error::Parcel(ParcelError::Gone) => false,
            error => writer.is_empty() || !error.is_full(),
        };
        if outcome.as_ref().is_err_and(speaks_for_the_pool) {
            self.refused_len.store(writer.len() as usize + bytes.len(), Relaxed);
        }
        self.uploads.lock().unwrap().insert(task, writer);
        match outcome {
            Err(error) if error.is_full() => Ok(false),
            outcome => Ok(outcome.map(|()| true)?),
        }
    }

    /// Seals what a task has appended. After an error, those bytes are gone.
    pub fn seal_appended(self: &Arc<Self>, shuffle: i64, task: i64) -> Result<ParcelRef> {
        let writer = self.take_upload(task).context("the task has sent nothing")?;
        let (len, outcome) = (writer.len() as usize, self.seal(writer, shuffle, task));
        _ = outcome.as_ref().inspect_err(|error| self.note_refusal(error));
        if outcome.as_ref().is_err_and(|error| !matches!(error, Error::LeaseLost { .. })) {
            self.refused_len.store(len, Relaxed);
        }
        self.noting_the_end(outcome)
    }

    /// What a task has appended. Dropping it gives its pages back.
    pub fn take_upload(&self, task: i64) -> Option<ParcelWriter> {
        self.uploads.lock().unwrap().remove(&task)
    }

    /// Waits for the seal only for the write timeout, but lets the seal go on, and frees a late parcel.
    /// A seal that was cut off would leave parts which no sweep can find, until this process ends.
    fn seal(
        self: &Arc<Self>,
        mut writer: ParcelWriter,
        shuffle: i64,
        task: i64,
    ) -> keelring::Result<ParcelRef> {
        let key = [shuffle, task].map(i64::to_be_bytes).concat();
        // The channel has no buffer, so the outcome either reaches the task or stays with the thread.
        let ((sender, outcome), session) = (mpsc::sync_channel(0), Arc::downgrade(self));
        writer.set_deadline(SEAL_DEADLINE);
        std::thread::spawn(move || {
            if let Err(mpsc::SendError(Ok(parcel))) = sender.send(writer.seal(&key)) {
                session.upgrade().map(|session| session.free(&[parcel]));
            }
        });
        let outcome =
            outcome.recv_timeout(self.settings.write_timeout).unwrap_or(Err(Busy::TimedOut.into()));
        // A seal may need the wardens. A probe for room does not, but a join does, and comes first.
        if outcome.as_ref().is_err_and(|error| matches!(error, Error::Busy(_)) && !error.is_full())
        {
            self.must_join.store(true, Relaxed);
        }
        outcome
    }
}
