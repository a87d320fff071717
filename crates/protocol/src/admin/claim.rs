//! A formatter's exclusive right to a region.
//!
//! The claim is a lease in the format word. Each work list of the formatter ends with a CAS that
//! changes the word, and only a CAS that wins extends the formatter's session. So once the word has
//! stood still for a lease, none of that formatter's WRITEs can land, and another may take over.

use std::time::Duration;

use keelring_verbs::{WORK_LIST_VERBS_MAX, WorkList};

use crate::base::timing::{LEASE, TICK, WRITE_AGE_MAX, with_drift};
use crate::connection::CHUNK;
use crate::layout::{FORMAT_WORD, FormatWord};
use crate::{Connection, Fault, Instant, Unusable};

/// A claimed region, and the WRITEs that are yet to be posted.
pub struct FormatClaim<'a> {
    conn: &'a Connection,
    word: FormatWord,
    /// When we posted the last CAS that won.
    renewed_at: Instant,
    work: WorkList,
}

impl<'a> FormatClaim<'a> {
    /// Claims the region, if its format word is still `seen`.
    pub async fn take(conn: &'a Connection, seen: FormatWord) -> Result<Self, Fault> {
        let mut claim =
            FormatClaim { conn, word: seen, renewed_at: conn.now(), work: WorkList::new() };
        claim.post(WorkList::new(), FormatWord::claim(conn.layout.format_id)).await?;
        Ok(claim)
    }

    /// Claims a region whose formatter has stopped. Fails if that formatter is still at work.
    pub async fn take_over(conn: &'a Connection, seen: FormatWord) -> Result<Self, Fault> {
        Self::outwait(conn, seen).await?;
        Self::take(conn, seen).await
    }

    /// Goes on in a new session with a claim that was [suspended](Self::suspend), unless it was taken over.
    pub async fn resume(conn: &'a Connection, word: FormatWord) -> Result<Self, Fault> {
        let mut claim = FormatClaim { conn, word, renewed_at: conn.now(), work: WorkList::new() };
        claim.flush().await.map(|()| claim)
    }

    /// Posts the WRITEs so far, and gives the word that the region then has.
    pub async fn suspend(mut self) -> Result<FormatWord, Fault> {
        self.flush().await.map(|()| self.word)
    }

    /// Waits until no WRITE can land of whoever has left this word.
    pub async fn outwait(conn: &Connection, seen: FormatWord) -> Result<(), Fault> {
        let geometry = conn.layout.geometry;
        // Without the keep-alive, only the quarantine bounds the life of a WRITE.
        let has_keep_alive = conn.session.server_hello().keep_alive;
        let wait = LEASE + if has_keep_alive { Duration::ZERO } else { geometry.quarantine };
        let until = conn.now() + with_drift(wait);
        while conn.now() < until && !crate::planted!("format-taken-over-at-once") {
            conn.sleep(TICK).await;
            let mut work = WorkList::labelled("format");
            let read = work.read_word(FORMAT_WORD);
            if conn.post(work).await?.word(read) != seen.0 {
                return Err(Unusable::Contested.into());
            }
        }
        Ok(())
    }

    /// Keeps the claim for a while.
    pub async fn wait(&mut self, span: Duration) -> Result<(), Fault> {
        let until = self.conn.now() + span;
        // On RDMA, a reply shows only which sessions the node had ended when its list was posted.
        while self.renewed_at < until && !span.is_zero() {
            self.conn.sleep(TICK).await;
            self.flush().await?;
        }
        Ok(())
    }

    pub async fn write_words(&mut self, address: u64, words: &[u64]) -> Result<(), Fault> {
        for (address, words) in (address..).step_by(CHUNK).zip(words.chunks(CHUNK / 8)) {
            let bytes: Vec<u8> = words.iter().flat_map(|word| word.to_le_bytes()).collect();
            self.write(address, &bytes).await?;
        }
        Ok(())
    }

    pub async fn write(&mut self, address: u64, bytes: &[u8]) -> Result<(), Fault> {
        let is_full = self.work.verbs().len() + 1 == WORK_LIST_VERBS_MAX;
        if is_full || self.work.payload().len() + bytes.len() > CHUNK {
            self.flush().await?;
        }
        self.work.write(address, bytes);
        Ok(())
    }

    /// Posts the WRITEs so far, and renews the claim.
    pub async fn flush(&mut self) -> Result<(), Fault> {
        while self.conn.now() > self.renewed_at + WRITE_AGE_MAX {
            self.post(WorkList::new(), self.renewed()).await?;
        }
        let work = std::mem::take(&mut self.work);
        self.post(work, self.renewed()).await
    }

    /// Lets clients use the new format.
    pub async fn publish(mut self) -> Result<(), Fault> {
        self.flush().await?;
        self.post(WorkList::new(), FormatWord(self.conn.layout.format_id)).await
    }

    fn renewed(&self) -> FormatWord {
        self.word.with_count(self.word.0 + 1)
    }

    async fn post(&mut self, mut work: WorkList, next: FormatWord) -> Result<(), Fault> {
        let session = &self.conn.session;
        let (posted_at, token) = (self.conn.now(), session.token());
        work.label("format");
        let found = work.cas(FORMAT_WORD, self.word.0, next.0);
        if session.post(work).await?.word(found) != self.word.0
            && !crate::planted!("two-formats-at-once")
        {
            return Err(Unusable::Contested.into());
        }
        // The node issued this token before the CAS won, and so before anybody began to time it.
        session.ack(token);
        (self.word, self.renewed_at) = (next, posted_at);
        Ok(())
    }
}
