//! Whether a failure detector may be cut off together with its server.
//!
//! Such a detector is served promptly, and sees every holder stop at once. Only the other servers tell it
//! from one whose holders have died. So while most of the servers that it has tried are silent, it counts no
//! time against a client, unless it has seen that client renew meanwhile. Half of them are not enough for
//! that, since one dead server of two must not keep the pages of the clients that died with it.

/// How many of the servers that a process has tried are answering it. A machine that answers for a dead
/// or paused node counts too, since that rules out a cut.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Horizon {
    /// At least half.
    #[default]
    Wide,
    Narrow,
}

impl Horizon {
    /// From whether each of those servers answers.
    pub fn of(answers: impl Iterator<Item = bool>) -> Horizon {
        let lead: i32 = answers.map(|answers| if answers { 1 } else { -1 }).sum();
        if lead >= 0 || crate::planted!("cut-off-detector-counts") {
            Horizon::Wide
        } else {
            Horizon::Narrow
        }
    }
}

/// What a detector makes of its horizon, from scan to scan.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Isolation {
    horizon: Horizon,
    /// Whether the scan before this one had the same horizon.
    has_lasted: bool,
}

impl Isolation {
    /// Takes in the horizon at a scan.
    pub fn look(&mut self, horizon: Horizon) {
        *self = Isolation { horizon, has_lasted: self.horizon == horizon };
    }

    /// Whether a word that has changed since the last scan was changed from our side of a cut.
    pub fn has_lasted(self) -> bool {
        self.has_lasted
            && self.may_hide_clients()
            && !crate::planted!("cut-off-detector-spares-all")
    }

    /// Whether a silent client may be running on the other side.
    pub fn may_hide_clients(self) -> bool {
        self.horizon == Horizon::Narrow
    }
}
