//! What the protocol tells its runtime: figures for statistics, and the rare paths that it took.

use std::time::Duration;

/// Something that happened on a server.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    /// A work list of allocator verbs was posted.
    RoundTrip {
        /// How many of its verbs were atomics.
        atomics: usize,
    },
    /// A dead client's pages are all back in the ring.
    Reclaimed {
        /// The seat that the dead client had.
        seat: u16,
        /// How many pages this reclaimer found there.
        pages: usize,
        /// The name that the dead client chose.
        client: String,
        /// The evidence on which this reclaimer fenced the seat.
        grounds: Grounds,
    },
    /// A closing client has given back some more of its own pages.
    Releasing,
    /// A batch failed its checksum. It stays in its slot until the pool is repaired.
    CorruptBatch {
        /// The slot that has the batch.
        slot: u32,
    },
    /// A dead client's ledger failed its checksum. Its pages stay out until the pool is repaired.
    CorruptLedger {
        /// The seat that has the ledger.
        seat: u16,
    },
    /// A rare path was taken.
    Took(Branch),
}

/// Why a failure detector took a seat's holder for dead.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Grounds {
    /// How the holder stopped, in words for a log.
    pub why: &'static str,
    /// The silence that the detector counted against the holder.
    pub silence: Duration,
    /// How long the detector's own last scan of the server took.
    pub round_trip: Duration,
}

macro_rules! branches {
    ($($(#[$doc:meta])* $name:ident,)*) => {
        /// The rare paths. The simulator fails if one of them is never reached.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
        pub enum Branch {
            $($(#[$doc])* $name,)*
        }

        impl Branch {
            /// Every branch.
            pub const ALL: &[Branch] = &[$(Branch::$name,)*];
        }
    };
}

branches! {
    /// A shallow lane's head moved before our CAS on it.
    HeadRaceLost,
    /// An FAA drew tickets beyond the tail.
    HeadOvershot,
    /// A taker pulled a head up to within a lap of its tail.
    HeadPulledUp,
    /// A giver pulled a tail up to its head.
    TailPulledUp,
    /// Finishing a commit's moves went along with the next claims.
    FinishPostponed,
    /// A visit to a deep ring left its claims to the next visit.
    ClaimsLeftOpen,
    /// A resume gave its new owner tag to a take whose pages were handed over.
    TakeCarriedOver,
    /// A taker passed a slot that was empty or claimed.
    TakerPassed,
    /// A taker that was too early for its giver kept the ticket.
    TicketKept,
    /// A taker found a batch from another lap in its slot.
    TakerMetOtherLap,
    /// A giver's slot was in use.
    GiverPassed,
    /// A sweep found a batch behind the head.
    SkippedBatchFound,
    /// One of many contenders left the sweep to the others.
    SweepSkipped,
    /// A hungry client dropped the clients ahead of it from a wait list, since they had stopped.
    WaitersSkipped,
    /// A sweep's scan start passed a slot that stays unsettled.
    UnsettledSlotNoted,
    /// A sweep closed a slot whose giver never came.
    HoleClosed,
    /// A sweep undid the claim of a closed generation.
    ClaimUndone,
    /// A sweep proved that no page is free.
    ProvedEmpty,
    /// A short batch cannot be given by itself, so a merge begins. One of the next two follows.
    Merging,
    /// A short batch was merged with one from the ring.
    Merged,
    /// A merge got no batch from the ring, or no room for one.
    NothingToMerge,
    /// An idle reserve was given back.
    ReserveTrimmed,
    /// A ledger's oldest segment was dropped.
    LedgerTrimmed,
    /// An idle ledger was compacted.
    LedgerCompacted,
    /// Another client claimed a segment first.
    SegmentRaceLost,
    /// A resumed client found that its commit in doubt had won.
    DoubtfulCommitWon,
    /// A resumed client found that its commit in doubt had not won.
    DoubtfulCommitLost,
    /// A resumed client quarantined memory.
    Quarantined,
    /// A client had quarantined too much, and waited.
    ShareUsedUp,
    /// A client found its seat reclaimed.
    Fenced,
    /// A reclaimer finished a committed move.
    MoveFinished,
    /// Another reclaimer was first.
    ReclaimRaceLost,
    /// A reclaimer's seat was reclaimed again.
    ReclaimerSuperseded,
    /// A giver that found no room waited out the quarantine of its seat's earlier generations.
    RoomMade,
    /// A client took a seat just as the server began to drain, and left it again.
    JoinedTooLate,
    /// A joiner found that a formatter was looking for clients, and stopped that formatter.
    FormatCalledOff,
    /// A client proved that a restarted node was still in the pool.
    CaughtUp,
    /// A seat's quarantine ended.
    QuarantineEnded,
    /// A client or a warden saw a seat's sequence number go back in time.
    Poisoned,
    /// A client found that its seat had gone on without it for long, or under its own generation.
    OutOfDate,
    /// A client found its lease word suspected, and kept its lease.
    SuspicionRefuted,
    /// A batch passed its checksum only when it was read a second time.
    BodyReadAgain,
    /// The wardens found that a group's time was up.
    GroupExpired,
    /// The end of a group had to wait for a slot that a sealer had claimed.
    EndWaitedForSeal,
    /// No seat was free for the end of a group, so it used one that was in quarantine.
    QuarantinedSeatBorrowed,
    /// A sealer found its group ended, after it had claimed its slots.
    SealedTooLate,
    /// A sealer found no empty slot.
    TableFull,
    /// A sealer found its extension closed, after it had claimed its slots.
    ExtensionClosedOnSealer,
    /// A sealer had no page at hand for the body of an extended part.
    BodyAwaited,
    /// A reader of the parcel table spared later readers some extensions.
    ExtensionClosed,
    /// A sealer freed the parts of a parcel that it could not complete.
    SealRolledBack,
    /// A freer had to wait for another's claim.
    FreeWaited,
    /// A freer undid the claim of a closed generation.
    FreeUndone,
    /// A lease was renewed while other round trips of its holder were under way.
    RenewedAlongside,
    /// A driver adopted a worker's claim.
    ErrandAdopted,
    /// A worker kept nothing of a claim that it had posted, or was about to post.
    ErrandCancelled,
}
