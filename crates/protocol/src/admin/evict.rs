//! Ending a client's leases against its will.

use futures_util::future::join_all;
use keelring_verbs::WorkList;

use super::census::Census;
use super::error::ChangeError;
use super::operator::Operator;
use crate::layout::{ClientId, HolderWord, LeaseWord, SeatState};
use crate::map::Command;
use crate::{Connection, Fault};

impl Operator<'_> {
    /// Forbids a client to take a seat, and fences the seats that it has. Failure detectors reclaim
    /// those a whole lease later. A server that could not be fenced has its fault in the result.
    ///
    /// # Errors
    ///
    /// Fails if the wardens do not answer.
    pub async fn evict(&self, client: ClientId) -> Result<Census, ChangeError> {
        // Evict 1. A crash after this leaves a client that stops renewing as soon as it reads any
        // server's map. The leader fences its seats too, and so reaches a server that we cannot.
        let mut known = self.change(Command::Evict { client: client.0 }).await?;

        // Evict 2. Only a server that has the ban is fenced, or the client would just join again.
        let addresses = &known.addresses;
        let fences = known.copies.iter_mut().filter(|(_, copy)| copy.is_ok());
        join_all(fences.map(async |(&server, copy)| {
            let conn = (self.dial)(server, &addresses[server]).open().await;
            if let Err(fault) = async { fence(&conn?, &[client]).await }.await {
                *copy = Err(fault);
            }
        }))
        .await;
        Ok(known)
    }
}

/// Moves each of these clients' seats on one server to the state [`SeatState::Evicted`]. The wait of
/// one lease is part of that state, so it binds whoever finishes the job.
pub async fn fence(conn: &Connection, clients: &[ClientId]) -> Result<(), Fault> {
    // A seat that is new may show its previous holder. If it is the victim's after all, the victim
    // reads the ban with its first renewal, which comes before it takes any page.
    let is_candidate = |word: LeaseWord| word.state.is_clients() && !word.may_be_new();
    let words = conn.read_lease_words("evict").await?;
    let holders = conn.read_holders("evict", words.len()).await?;
    for ((seat, mut word), holder) in (0..).zip(words).zip(holders) {
        let Some(&client) = clients.iter().find(|&&it| is_candidate(word) && holder.names(it))
        else {
            continue;
        };
        let address = conn.layout.lease_word(seat);
        let mut checked = None;
        while is_candidate(word) {
            // The holder word is read after the lease word, so a CAS that finds the same generation
            // hits the client that the holder word names.
            if checked.replace(word.generation) != Some(word.generation) {
                let mut work = WorkList::labelled("evict");
                let read = work.read_word(conn.layout.holder(seat));
                if !HolderWord(conn.post(work).await?.word(read)).names(client) {
                    break;
                }
            }
            let mut work = WorkList::labelled("evict.fence");
            let state = if crate::planted!("evict-without-a-wait") {
                SeatState::Fenced
            } else {
                SeatState::Evicted
            };
            let evicted = word.next_generation(state);
            let found = work.cas(address, word.word(), evicted.word());
            let found = LeaseWord::from_word(conn.post(work).await?.word(found));
            word = if found == word { evicted } else { found };
        }
    }
    Ok(())
}
