//! What the protocol tells its host: figures for statistics, and the rare paths that it took.

/// Something that happened on a server.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Event {
    /// A batch of allocator verbs was posted.
    RoundTrip {
        /// How many of them were atomics.
        atomics: usize,
    },
    /// A dead client's pages are all back in the ring.
    Reclaimed {
        /// The seat that it had.
        seat: u16,
        /// How many pages this adopter found there.
        pages: usize,
    },
    /// A closing client has given back some more of its own pages.
    Vacating,
    /// A batch failed its checksum. It stays in its slot until the pool is repaired.
    SpoiledBatch {
        /// Where it is.
        slot: u32,
    },
    /// A dead client's ledger failed its checksum. Its pages stay out until the pool is repaired.
    DamagedLedger {
        /// Whose it is.
        seat: u16,
    },
    /// A rare path was taken.
    Took(Branch),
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
    /// Tickets were drawn along with a commit, for the next.
    DrewAhead,
    /// A commit's marks were left to the next trade or renewal.
    FinishPostponed,
    /// A taker passed a slot that was empty or claimed.
    TakerPassed,
    /// A taker that was too early for its giver kept the ticket.
    TicketKept,
    /// A taker found a batch from another lap in its slot.
    TakerMetOtherLap,
    /// A giver's slot was in use.
    GiverPassed,
    /// A sweep found a batch behind the head.
    StragglerFound,
    /// One of many rivals drew the duty to sweep.
    SweptByLot,
    /// One of a crowd did not repeat a sweep, since nothing had moved.
    SweepSkipped,
    /// A sweep's floor passed a slot that stays unsettled.
    LaggardNoted,
    /// A sweep closed a slot whose giver never came.
    HoleClosed,
    /// A sweep undid the claim of a closed tenure.
    ClaimUndone,
    /// A sweep proved that no page is free.
    ProvedEmpty,
    /// A short batch was topped up from the reserve.
    ToppedUp,
    /// A short batch was merged with one from the ring.
    Merged,
    /// An idle reserve was given back.
    ReserveShed,
    /// A ledger's oldest segment was dropped.
    LedgerTrimmed,
    /// An idle ledger was compacted.
    LedgerTidied,
    /// Another client claimed a segment first.
    SegmentRaceLost,
    /// A resumed client found that its commit in doubt had won.
    DoubtfulCommitWon,
    /// A resumed client found that its commit in doubt had not won.
    DoubtfulCommitLost,
    /// A resumed client set memory aside.
    SetAside,
    /// A client had set too much aside, and waited.
    ShareUsedUp,
    /// A client found its seat adopted.
    Fenced,
    /// An adopter finished a committed move.
    MoveFinished,
    /// Another adopter was first.
    AdoptionRaceLost,
    /// An adopter's seat was adopted again.
    AdopterSuperseded,
    /// A giver that found no room waited out the quarantine of its seat's earlier tenures.
    RoomMade,
    /// A seat's quarantine ended.
    SeatCleaned,
    /// A client saw its root go back in time.
    Condemned,
}
