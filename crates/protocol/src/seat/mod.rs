//! A seat, as its holder sees it: the lease on its root, and the moves that the root commits.
//!
//! Clients, adopters and repairs all hold a seat in the same way. One thing happens at a time,
//! so at most one CAS on the root is in flight.

mod adopt;
mod resume;
mod trade;
mod vacate;

use std::time::Duration;

use keelring_verbs::{Batch, Replies};

pub(crate) use adopt::{adopt, clean};

use crate::layout::{Mark, Nameplate, Root, SEAL, SEAL_CONDEMNED, SeatState};
use crate::ledger::{Ledger, Spares, Staged, Used};
use crate::remote::Swap;
use crate::ring::{Claims, Place, Tickets};
use crate::timing::RENEWAL;
use crate::{Branch, Fault, Instant, Remote, Unusable};

/// How long a task computes before it lets the thread's others run.
const TIME_SLICE: Duration = Duration::from_millis(1);

pub(crate) struct Seat {
    pub index: u16,
    /// The format that the seat belongs to.
    pub epoch: u64,
    /// The node's registration when the root was last confirmed.
    registration: u64,
    /// The root as last confirmed.
    root: Root,
    /// Words that unanswered CASes may have put in its place.
    proposals: Vec<Root>,
    /// When the last CAS that won was *posted*.
    pub renewed_at: Instant,
    yielded_at: Instant,
    /// What the root should say about pages that no worker is using.
    pub has_spare: bool,
    /// Whether more trades are likely to follow.
    pub draws_ahead: bool,

    ledger: Ledger,
    spares: Spares,
    nameplate: Nameplate,
    tickets: Tickets,
    claims: Claims,
    /// The record that a CAS in flight would commit, and how many pages of `leaving` it gives.
    staged: Option<(Staged, usize)>,
    /// The CASes that finish the newest record's moves, whether or not they have run.
    finishes: Vec<Swap>,
    /// Marks to remove now.
    due: Vec<Swap>,
    /// Marks to remove when no WRITE in doubt can hit their memory any more.
    aside: Vec<(Instant, Swap)>,
    /// For each commit whose WRITEs are in doubt: until when, and how much it has set aside.
    broken_commits: Vec<(Instant, usize)>,

    /// Pages of the ledger that are to be given. They leave this list when their move commits.
    pub leaving: Vec<u32>,
    /// Pages whose take has committed.
    pub arrived: Vec<u32>,
    /// Slots whose bodies failed their checksums.
    pub spoiled: Vec<Place>,
}

impl Seat {
    /// A seat that was seen with this root, and is not ours until a CAS on it wins.
    fn seen(remote: &Remote, index: u16, root: Root) -> Seat {
        Seat {
            index,
            epoch: remote.layout.epoch,
            registration: remote.session.greeting().registration,
            root,
            proposals: Vec::new(),
            renewed_at: Instant(0),
            yielded_at: remote.now(),
            has_spare: false,
            draws_ahead: false,
            ledger: Ledger::new(&remote.layout),
            spares: Spares::default(),
            nameplate: Nameplate::default(),
            tickets: Tickets::default(),
            claims: Claims::default(),
            staged: None,
            finishes: Vec::new(),
            due: Vec::new(),
            aside: Vec::new(),
            broken_commits: Vec::new(),
            leaving: Vec::new(),
            arrived: Vec::new(),
            spoiled: Vec::new(),
        }
    }

    /// Takes a vacant seat. A crash or a broken session here leaves an empty seat to be adopted:
    /// two joiners propose alike words, so a join in doubt cannot be resumed.
    pub async fn join(remote: &Remote, name: &str) -> Result<Seat, Fault> {
        // Low seats keep the fleet dense, so that neighbours watch each other.
        let mut choice = 2;
        loop {
            let roots = remote.read_roots("join").await?;
            let live = roots.iter().filter(|root| root.state == SeatState::Live).count();
            remote.clients.set(live + 1);
            let vacant = (0..).zip(roots).filter(|(_, root)| root.state == SeatState::Vacant);
            let vacant: Vec<(u16, Root)> = vacant.take(choice).collect();
            if vacant.is_empty() {
                return Err(Unusable::NoSeat(remote.layout.geometry.seats).into());
            }
            let (index, root) = vacant[remote.pick(vacant.len())];
            let mut seat = Seat::seen(remote, index, root);
            let beat = remote.pick(1 << 16) as u16;
            let live = Root { beat, newest: 0, ..root.next_tenure(SeatState::Live) };
            if seat.try_swing(remote, labelled("join"), live).await?.is_ok() {
                let nameplate = Nameplate { name: name.into(), ..Nameplate::default() };
                let mut batch = labelled("join");
                batch.write(remote.layout.nameplate(index), &nameplate.encode());
                remote.post(batch).await?;
                return Ok(seat);
            }
            choice = choice.saturating_mul(4);
        }
    }

    fn mark(&self) -> Mark {
        Mark { seat: self.index, tenure: self.root.tenure }
    }

    /// When the next renewal is due.
    pub fn renewal_at(&self, remote: &Remote) -> Instant {
        remote.host.next_tick(self.renewed_at + RENEWAL / 3, RENEWAL)
    }

    /// Renews the lease, and removes the marks that are due.
    pub async fn renew(&mut self, remote: &Remote) -> Result<(), Fault> {
        let renewed = Root { has_spare: self.has_spare, ..self.root.renewed() };
        let mut batch = labelled("renew");
        self.due.iter().for_each(|swap| swap.add_to(&mut batch));
        self.swing(remote, batch, renewed).await?;
        self.due.clear();
        Ok(())
    }

    /// Keeps the lease, and the thread's other tasks, going. Long work calls this often.
    pub async fn pace(&mut self, remote: &Remote) -> Result<(), Fault> {
        let now = remote.now();
        if now >= self.renewal_at(remote) {
            self.renew(remote).await?;
        } else if now - self.yielded_at.max(self.renewed_at) >= TIME_SLICE {
            remote.host.yield_now().await;
            self.yielded_at = remote.now();
        }
        Ok(())
    }

    /// Posts `batch`, and behind it a CAS of the root that must win.
    async fn swing(&mut self, remote: &Remote, batch: Batch, to: Root) -> Result<Replies, Fault> {
        let found = match self.try_swing(remote, batch, to).await? {
            Ok(replies) => return Ok(replies),
            Err(found) => found,
        };
        let fault = self.explain_loss(remote, found).await?;
        if fault == Fault::Fenced {
            // The CAS was answered, so the WRITEs before it have ended and nothing of ours was
            // committed. Our marks can go now instead of after the seat's quarantine.
            self.withdraw(remote, Instant(0));
            self.due.extend(self.spares.ready.drain(..).map(|at| at.release(&remote.layout)));
            remote.swap_all(&self.due).await?;
        }
        Err(fault)
    }

    /// Posts `batch`, and behind it a CAS of the root. If that loses, gives the word that it found.
    async fn try_swing(
        &mut self,
        remote: &Remote,
        mut batch: Batch,
        mut to: Root,
    ) -> Result<Result<Replies, Root>, Fault> {
        let (posted_at, challenge) = (remote.now(), remote.session.challenge());
        if self.root.has_same_client(to) {
            to.beat = self.root.beat_after(posted_at - self.renewed_at);
        }
        let found = batch.cas(remote.layout.root(self.index), self.root.word(), to.word());
        self.proposals.push(to);
        let replies = remote.post_and_look(batch).await?;
        let found = replies.word(found);
        if found != self.root.word() {
            self.proposals.pop();
            return Ok(Err(Root::from_word(found)));
        }
        self.accept(remote, to);
        self.renewed_at = posted_at;
        if remote.own_seat.get() == Some(self.index) {
            // The challenge is older than this renewal, so the session dies before the lease.
            remote.session.echo(challenge);
        }
        Ok(Ok(replies))
    }

    /// Books a word that one of our CASes has put in the root.
    fn accept(&mut self, remote: &Remote, root: Root) {
        if root.newest != self.root.newest {
            let unneeded = match self.staged.take() {
                Some((staged, given)) => self.book_commit(remote, staged, given),
                None => self.ledger.discard(&remote.layout),
            };
            self.recycle(remote, unneeded);
        }
        self.root = root;
        self.registration = remote.session.greeting().registration;
        self.proposals.clear();
    }

    /// A segment that a WRITE in doubt was ever aimed at is freed, not reused under the same mark:
    /// if that WRITE outlives the quarantine, it must fail the checksum.
    fn recycle(&mut self, remote: &Remote, unneeded: Vec<Used>) {
        for Used { segment, quiet_at } in unneeded {
            if quiet_at == Instant(0) {
                self.spares.ready.push(segment);
            } else if quiet_at != Instant::NEVER {
                self.aside.push((quiet_at, segment.release(&remote.layout)));
            }
        }
    }

    /// Says why the root is not as we left it.
    async fn explain_loss(&self, remote: &Remote, found: Root) -> Result<Fault, Fault> {
        // Only we write words of our tenure, and others only raise it. A tenure can also seem
        // lower by wrapping while we were away, so that counts only after a restart.
        let restarted = self.registration != remote.session.greeting().registration;
        let raised_by = found.tenure.wrapping_sub(self.root.tenure) as i16;
        if raised_by > 0 || raised_by < 0 && !restarted {
            remote.took(Branch::Fenced);
            return Ok(Fault::Fenced);
        }
        remote.took(Branch::Condemned);
        let mut batch = labelled("condemn");
        batch.cas(SEAL, self.epoch, SEAL_CONDEMNED);
        remote.post(batch).await?;
        Ok(Unusable::Condemned.into())
    }
}

fn labelled(step: &'static str) -> Batch {
    let mut batch = Batch::new();
    batch.label(step);
    batch
}
