//! Whether a failure detector may be cut off together with its server.
//!
//! Such a detector is served promptly, and sees every holder stop at once. Only the other servers tell it
//! from one whose holders have died. So while most of the servers that it has tried are silent, it counts no
//! time against a client, unless it has seen that client renew meanwhile. If just half are silent, any running
//! client on its side lets it count against all, since a dead server of two must not keep dead clients' pages.

use std::cmp::Ordering;

/// How many of the servers that a process has tried are answering it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Horizon {
    #[default]
    Most,
    Half,
    Few,
}

impl Horizon {
    /// From whether each of those servers answers.
    pub fn of(answers: impl Iterator<Item = bool>) -> Horizon {
        match answers.map(|answers| if answers { 1 } else { -1 }).sum::<i32>().cmp(&0) {
            _ if crate::planted!("cut-off-detector-counts") => Horizon::Most,
            Ordering::Greater => Horizon::Most,
            Ordering::Equal => Horizon::Half,
            Ordering::Less => Horizon::Few,
        }
    }
}

/// What a detector makes of its horizon, from scan to scan.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Isolation {
    horizon: Horizon,
    /// Whether the scan before this one had the same horizon.
    has_lasted: bool,
    /// Whether a client has run on our side since the horizon last changed.
    has_company: bool,
}

impl Isolation {
    /// Takes in the horizon at a scan.
    pub fn look(&mut self, horizon: Horizon, has_company: bool) {
        let has_lasted = self.horizon == horizon;
        *self = Isolation {
            horizon,
            has_lasted,
            has_company: has_lasted && self.has_company || has_company,
        };
    }

    /// Whether a word that has changed since the last scan was changed from our side of a cut.
    pub fn has_lasted(self) -> bool {
        self.has_lasted
            && self.horizon != Horizon::Most
            && !crate::planted!("cut-off-detector-spares-all")
    }

    /// Whether a silent client may be running on the other side.
    pub fn may_hide_clients(self) -> bool {
        self.horizon == Horizon::Few || self.horizon == Horizon::Half && !self.has_company
    }
}
