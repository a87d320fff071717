//! What can befall a process, its link or the server.

use std::time::Duration;

/// The kinds of fault. Each lasts for its [`Injection::span`], where that makes sense.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    Crash,
    /// Every process at once.
    MassCrash,
    Pause,
    /// The client closes. That is no fault, but a close has crash points of its own.
    Close,
    CutRequests,
    CutReplies,
    CutBoth,
    /// The session breaks again and again.
    Flap,
    /// The session breaks at once, and its verbs stay in the network.
    Reset,
    /// The session's verbs stay in the network, while a new session would work.
    Stall,
    /// Only the verbs on pages do.
    StallData,
    ServerPause,
    ServerDeaf,
    ServerRestart,
    ServerBlank,
    /// The server's memory is copied now, and later restarts from the copy.
    ServerRollback,
    /// The node is started on a blank region by mistake, and then on its own again.
    ServerMisplaced,
    /// A packet is lost, and a real NIC takes half a second to send it again.
    Retransmission,
    /// One process's round trips take up to seconds.
    SlowLink,
    /// Everybody's do.
    SlowServer,
    /// The node dies again and again, soon after each start.
    ServerCrashLoop,
    /// The node restarts, and lets clients in only one at a time.
    SlowAdmission,
}

impl Kind {
    pub const ALL: [(Kind, &str); 22] = [
        (Kind::Crash, "crash"),
        (Kind::MassCrash, "mass_crash"),
        (Kind::Pause, "pause"),
        (Kind::Close, "close"),
        (Kind::CutRequests, "cut_requests"),
        (Kind::CutReplies, "cut_replies"),
        (Kind::CutBoth, "cut_both"),
        (Kind::Flap, "flap"),
        (Kind::Reset, "reset"),
        (Kind::Stall, "stall"),
        (Kind::StallData, "stall_data"),
        (Kind::ServerPause, "server_pause"),
        (Kind::ServerDeaf, "server_deaf"),
        (Kind::ServerRestart, "server_restart"),
        (Kind::ServerBlank, "server_blank"),
        (Kind::ServerRollback, "server_rollback"),
        (Kind::ServerMisplaced, "server_misplaced"),
        (Kind::Retransmission, "retransmission"),
        (Kind::SlowLink, "slow_link"),
        (Kind::SlowServer, "slow_server"),
        (Kind::ServerCrashLoop, "server_crash_loop"),
        (Kind::SlowAdmission, "slow_admission"),
    ];

    /// The kinds that make things slow. Few deadlines run meanwhile, so they have their own suite.
    pub const DELAYS: [Kind; 5] = [
        Kind::Retransmission,
        Kind::SlowLink,
        Kind::SlowServer,
        Kind::ServerCrashLoop,
        Kind::SlowAdmission,
    ];
}

/// One fault.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Injection {
    pub kind: Kind,
    pub span: Duration,
}
