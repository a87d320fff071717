//! What has really passed between a client and the voting wardens, and when most of those could work.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::{Rc, Weak};

use keelring_protocol::layout::ClientId;

use super::Process;
use crate::base::executor::{Signal, Time};

/// One process's connections for pleas. All its facets share this.
#[derive(Default)]
pub(crate) struct PleaLog {
    /// Whether its machine closes those when it dies. A dead machine does not.
    pub sends_fin: Cell<bool>,
    /// Whether a relay passes them on, so that their ends prove nothing.
    pub is_relayed: Cell<bool>,
    /// Whether it may have seemed to end, although it ran.
    pub had_false_fin: Cell<bool>,
    /// Whether it reaches the wardens even while it is cut off from every server.
    pub has_own_route: Cell<bool>,
    /// Until when it reaches no warden, even if it reaches the servers.
    pub cut_until: Cell<Time>,
    /// The same for single wardens.
    pub cuts: RefCell<BTreeMap<ClientId, Time>>,
    /// How often the network has broken all its connections, and whether it last did so with a FIN.
    pub breaks: Cell<(u32, bool)>,
    /// Is raised by each of its messages, by each such break, and by its death.
    pub news: Signal,
    /// Whether it pleads only on its connections.
    pub leaves_no_notes: Cell<bool>,
    /// When it last left a plea in one of its seats.
    pub noted_at: Cell<Time>,
    /// What each warden has had from it.
    pub wardens: RefCell<BTreeMap<ClientId, Heard>>,
}

#[derive(Default)]
pub(crate) struct Heard {
    /// When the first connection, the last plea and the last direct FIN arrived.
    pub greeted_at: Option<Time>,
    pub pleaded_at: Time,
    pub ended_at: Option<Time>,
    /// The times for which the network has held a message up.
    pub delays: Vec<Range<Time>>,
}

impl PleaLog {
    pub fn note(&self, warden: &Process, change: impl FnOnce(&mut Heard)) {
        change(self.wardens.borrow_mut().entry(warden.id()).or_default());
    }

    /// When a plea last reached any warden, or any seat.
    pub fn pleaded_at(&self) -> Time {
        self.wardens.borrow().values().map(|it| it.pleaded_at).fold(self.noted_at.get(), Time::max)
    }

    /// How many wardens have seen its end, dead ones included.
    pub fn ends_seen(&self) -> usize {
        self.wardens.borrow().values().filter(|it| it.ended_at.is_some()).count()
    }

    /// Breaks all its connections.
    pub fn break_all(&self, with_fin: bool) {
        self.breaks.update(|(count, _)| (count + 1, with_fin));
        self.had_false_fin.update(|had| had || with_fin);
        self.news.raise();
    }
}

/// The latest process at each voter's address.
#[derive(Default)]
pub(crate) struct Voters(pub RefCell<Vec<Weak<Process>>>);

impl Voters {
    pub fn majority(&self) -> usize {
        self.0.borrow().len() / 2 + 1
    }

    pub fn living(&self) -> Vec<Rc<Process>> {
        self.0.borrow().iter().filter_map(Weak::upgrade).filter(|it| !it.life.is_dead()).collect()
    }

    /// Since when something has been true of most voters, given since when it has been true of each.
    pub fn most_since(&self, since: impl Fn(&Process) -> Option<Time>) -> Option<Time> {
        let mut times = Vec::from_iter(self.living().iter().filter_map(|it| since(it)));
        times.sort();
        times.get(self.majority() - 1).copied()
    }
}

impl Process {
    /// Until when nothing that it sends reaches a warden. One that is cut off from every server is cut off from everything.
    pub fn mute_until(&self) -> Time {
        let cuts = self.facets().iter().map(|it| it.requests_cut.until()).min();
        cuts.filter(|_| !self.pleas.has_own_route.get())
            .unwrap_or_default()
            .max(self.pleas.cut_until.get())
    }

    /// The same for what is sent to it.
    pub fn deaf_until(&self) -> Time {
        let cuts = self.facets().iter().map(|it| it.replies_cut.until()).min();
        cuts.filter(|_| !self.pleas.has_own_route.get())
            .unwrap_or_default()
            .max(self.pleas.cut_until.get())
    }

    /// Since when it has run without a pause.
    pub fn awake_since(&self) -> Time {
        self.born_at.max(self.life.frozen_until.get())
    }

    /// Since when it has also had a quick way to the wardens.
    pub fn connected_since(&self) -> Time {
        let slow = self.facets().iter().map(|it| it.slow_link.until()).min().unwrap_or_default();
        let cuts = self.pleas.cuts.borrow().values().copied().fold(slow, Time::max);
        self.awake_since().max(self.mute_until()).max(self.deaf_until()).max(cuts)
    }
}
