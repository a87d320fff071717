//! Whether a failure detector may be cut off together with its server.
//!
//! Such a detector is served promptly, and sees every holder stop at once. Only other machines tell it
//! from one whose holders have died. So unless its process is on the larger side of any cut, it counts no
//! time against a client, except one that it has seen renew since it last lost a server.
//!
//! | The servers that answer | The process is on the larger side |
//! |---|---|
//! | More than half of several | Always. |
//! | Just half | If it reaches the wardens' majority. |
//! | Fewer | Never. |
//! | The only one | Unless it has lost the wardens' majority. |
//!
//! Only a node can answer. A firewall refuses a connection just as a dead node's machine does, and a proxy
//! accepts one just as a paused node's does.

use std::cmp::Ordering;

use crate::planted;

/// What a process knows of the wardens' majority.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Quorum {
    /// The process takes no part in the decisions, or one machine has a majority by itself.
    #[default]
    Unknown,
    /// It is in touch with a majority.
    Reached,
    /// It is not.
    Lost,
}

/// How much of the pool answers a process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Horizon {
    /// So many servers, which may be the smaller side of a cut.
    Narrow(usize),
    #[default]
    Wide,
}

impl Horizon {
    /// From whether each server answers that the process is trying.
    pub fn of(answers: impl Iterator<Item = bool>, quorum: Quorum) -> Horizon {
        let (answering, tried) =
            answers.fold((0, 0), |(sum, all), answers| (sum + usize::from(answers), all + 1));
        let is_wide = match (2 * answering).cmp(&tried) {
            _ if planted!("cut-off-detector-counts") => true,
            Ordering::Greater => tried > 1 || quorum != Quorum::Lost,
            Ordering::Equal => quorum == Quorum::Reached || planted!("half-passes-for-most"),
            Ordering::Less => false,
        };
        if is_wide { Horizon::Wide } else { Horizon::Narrow(answering) }
    }
}

/// What a detector makes of its horizon, from scan to scan.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Isolation {
    horizon: Horizon,
    /// The horizon of the scan before this one.
    earlier: Horizon,
}

impl Isolation {
    /// Takes in the horizon at a scan.
    pub fn look(&mut self, horizon: Horizon) {
        *self = Isolation { horizon, earlier: self.horizon };
    }

    /// Whether a word that has changed since the last scan was changed from our side of a cut.
    pub fn has_lasted(self) -> bool {
        let has_shrunk = match planted!("second-cut-passes-for-the-first") {
            true => self.earlier == Horizon::Wide,
            false => self.horizon < self.earlier,
        };
        self.may_hide_clients() && !has_shrunk && !planted!("cut-off-detector-spares-all")
    }

    /// Whether a silent client may be running on the other side.
    pub fn may_hide_clients(self) -> bool {
        self.horizon != Horizon::Wide
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_wardens_decide_only_what_the_servers_leave_open() {
        let is_wide = |answering, tried| {
            [Quorum::Lost, Quorum::Unknown, Quorum::Reached].map(|quorum| {
                Horizon::of((0..tried).map(|at| at < answering), quorum) == Horizon::Wide
            })
        };
        assert_eq!(is_wide(2, 3), [true; 3]);
        assert_eq!(is_wide(1, 1), [false, true, true]);
        assert_eq!(is_wide(1, 2), [false, false, true]);
        assert_eq!(is_wide(1, 3), [false; 3]);
    }
}
