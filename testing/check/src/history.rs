//! What clients saw, and what was done to them.

use serde::{Deserialize, Serialize};

use crate::terms::{LEASE, LONG_PAUSE, PAUSE};
use crate::{ClientId, PageId, Span, Traffic};

/// One client's one lease on one server.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Lease {
    /// The client that has the lease.
    pub client: ClientId,
    /// The server that the lease is on.
    pub server: u32,
    /// The number that the client's library gave it.
    pub id: u32,
}

/// Something that one client saw.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Event {
    /// The client that saw the event.
    pub client: ClientId,
    /// Unless [`Seen`] says otherwise, a time that includes the whole call.
    pub span: Span,
    /// What the client saw.
    pub seen: Seen,
}

/// The kinds of [`Event`]. A client may log any subset of the frequent events. Leaving an event out
/// can hide a violation, but can never cause a false report.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Seen {
    /// A grab, read or write succeeded under this lease.
    Served(Lease),
    /// A call said that this lease is lost. The first for each lease must be logged.
    LeaseLost(Lease),
    /// A grab was refused as Empty.
    Empty,
    /// Throughout the span the client asked for every page there was, and kept running out.
    /// The span ends with a refusal.
    Dry,
    /// Throughout the span no other client asked for pages, so none had cause to claim one.
    Alone,
    /// A grab outlasted its deadline.
    Overdue {
        /// By how many seconds, not counting any that the thread spent waiting for a core.
        by: f64,
        /// The seconds that the thread spent waiting for a core during the grab.
        #[serde(default)]
        queued: f64,
    },
    /// A grab gave a page that the pool does not have, or the wrong number of pages.
    WrongPage,
    /// This many pages were read back and had what their holder last wrote.
    Verified(u64),
    /// This page did not.
    Corrupt(PageId),
    /// A page of this server was returned at the span's beginning, and the call that next got it
    /// began at the span's end.
    Unheld(u32),
    /// The same for a page that was returned under a lease whose client has since been told
    /// that the lease is lost. The lease may have been lost before the return, or after it.
    Forfeited {
        /// The lease.
        lease: Lease,
        /// The call that got the page was over this many seconds after the span's end.
        grab_s: f64,
    },
    /// A grab gave pages that were on record as held.
    Took {
        /// The lease that got them.
        by: Lease,
        /// The lease that had them.
        from: Lease,
        /// How many.
        pages: u64,
    },
    /// A grab gave a page of the sample. Every client must log all of these, or none.
    Grabbed(PageId, Lease),
    /// A page of the sample is about to be returned. This must be logged before any later event.
    Released(PageId, Lease),
}

impl Seen {
    /// Whether the event's span is a time in which nobody held some page.
    pub fn is_absence(self) -> bool {
        matches!(self, Self::Unheld(_) | Self::Forfeited { .. })
    }

    /// The server on which a grab or a transfer succeeded.
    pub(crate) fn server(self) -> Option<u32> {
        match self {
            Self::Served(lease)
            | Self::Forfeited { lease, .. }
            | Self::Took { from: lease, .. } => Some(lease.server),
            Self::Unheld(server) => Some(server),
            _ => None,
        }
    }
}

/// What a [`Fault`] did.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FaultKind {
    /// The client ended at some moment of the span, without closing.
    Crash(ClientId),
    /// An operator ended the client's leases at some moment of the span. The client may be told so
    /// from then on. A `Crash` of the same span holds the return of its pages to the deadline.
    Evict(ClientId),
    /// The client did not run.
    Pause(ClientId),
    /// The client's workers may have run, but its background thread was waiting for a core.
    Starved(ClientId),
    /// One worker of the client did not run, between noting a return and making it.
    Stall(ClientId),
    /// No process on the machine ran.
    Freeze,
    /// The client could not reach the server, though others could. Nor the wardens, unless it was `Heard`.
    Cut(ClientId, u32),
    /// Nobody could reach the server.
    Outage(u32),
    /// Everybody's round trips to the server were slowed.
    Slow(u32),
    /// The client's own round trips to the server took this many milliseconds more.
    SlowLink(ClientId, u32, u32),
    /// The client's `Cut` or `SlowLink` of the same span left its way to the wardens alone.
    Heard(ClientId),
    /// The server lost its memory, and was formatted again by the span's end.
    Wipe(u32),
    /// Clients may have been running whose record we do not have.
    Blind,
    /// Most wardens were not at work, or had not been for a whole lease.
    NoWardens,
}

impl FaultKind {
    /// Whether this keeps a grab or a return from working. Those need no warden.
    pub(crate) fn hinders_calls(self) -> bool {
        !matches!(self, Self::Heard(_) | Self::NoWardens)
    }

    /// The one client that this strikes, if it does not strike all.
    pub(crate) fn client(self) -> Option<ClientId> {
        match self {
            Self::Crash(client)
            | Self::Evict(client)
            | Self::Pause(client)
            | Self::Starved(client)
            | Self::Stall(client)
            | Self::Cut(client, _)
            | Self::SlowLink(client, ..) => Some(client),
            _ => None,
        }
    }

    /// The one server that this concerns, if it does not concern all.
    pub(crate) fn server(self) -> Option<u32> {
        match self {
            Self::Cut(_, server)
            | Self::Outage(server)
            | Self::Slow(server)
            | Self::SlowLink(_, server, _)
            | Self::Wipe(server) => Some(server),
            _ => None,
        }
    }
}

/// Something that was done to the system.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fault {
    /// What.
    #[serde(rename = "blow")]
    pub kind: FaultKind,
    /// The fault was not in force outside this span. Only this span can excuse the allocator.
    pub possible: Span,
    /// The fault was in force throughout this span, if such a span is known. Only this span can
    /// convict the allocator.
    pub certain: Option<Span>,
}

impl Fault {
    /// A fault whose extent is known.
    pub fn exact(kind: FaultKind, span: Span) -> Self {
        Self { kind, possible: span, certain: Some(span) }
    }

    /// A fault that may have been in force during some of `span`.
    pub fn suspected(kind: FaultKind, span: Span) -> Self {
        Self { kind, possible: span, certain: None }
    }

    /// Whether nobody injected this: the machine that ran the clients was short of processors.
    pub fn is_stall(&self) -> bool {
        match self.kind {
            FaultKind::Starved(_) | FaultKind::Stall(_) | FaultKind::Freeze => true,
            FaultKind::Pause(_) => self.certain.is_none(),
            _ => false,
        }
    }
}

/// Everything that is known about one run.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct History {
    /// What clients saw. Each client's events are in the order in which it logged them.
    pub events: Vec<Event>,
    /// A summary of their grabs and returns.
    #[serde(default)]
    pub traffic: Vec<Traffic>,
    /// What was done to them.
    pub faults: Vec<Fault>,
    /// The pages that the final drain did not find and no live client held, if there was a drain.
    pub missing: Option<u64>,
    /// How far apart two clients' readings of one moment can be, in seconds.
    pub clock_error: f64,
    /// Whether the servers ran without the keep-alive, so that nothing stopped a late write.
    pub late_writes: bool,
    /// The time that [`Excused`](crate::Excused)'s shares refer to.
    #[serde(default)]
    pub measured: Option<Span>,
    /// The pool's lease in seconds, if it is not the shortest.
    #[serde(default)]
    pub lease_s: Option<f64>,
    /// The crashed clients whose end no warden may have heard of, as when their machine lost its power.
    #[serde(default)]
    pub silent_crashes: Vec<ClientId>,
}

impl History {
    /// For how long a silent client is live.
    pub(crate) fn lease(&self) -> f64 {
        self.lease_s.unwrap_or(LEASE)
    }

    /// The longest pause or cut that may cost no lease.
    pub(crate) fn pause(&self) -> f64 {
        (PAUSE + self.lease() - LEASE).min(LONG_PAUSE)
    }

    /// For how long a client is live after its crash or its eviction.
    pub(crate) fn lease_left(&self, client: ClientId) -> f64 {
        if self.silent_crashes.contains(&client) { self.lease() } else { LEASE }
    }
}
