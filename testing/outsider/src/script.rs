//! What happens during a run, and when.

use crate::client::Order;
use crate::proxy::Cut;

/// A fault. Its victims are drawn when it strikes.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Blow {
    /// SIGKILL for a tenth of the clients.
    Kill,
    /// SIGSTOP for a tenth of the clients.
    Pause,
    /// SIGSTOP for every client.
    PauseAll,
    /// One client returns a page, confirmed, and kills itself.
    Farewell,
    /// Between one server and the clients behind the proxy.
    Cut(Cut),
    KillWarden,
    PauseWarden,
    KillNode,
    PauseNode,
    /// A node is killed, and comes back without its region.
    WipeNode,
    /// A node is killed, and comes back with a copy of its region from the moment of its death.
    RestoreNode,
}

#[derive(Clone, Copy, Debug)]
pub enum Step {
    Tell(Order),
    /// A blow, and how many seconds it lasts.
    Strike(Blow, f64),
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum Act {
    /// Each fault under full load, short and past the lease (41 s)
    Plenty,
    /// Faults while everyone fights for the last pages (15 s)
    Scarcity,
    /// An empty pool, where a probe times each page that comes back (41 s)
    Famine,
    /// Overlapping faults drawn from the seed, then an empty pool (about 42 s)
    Storm,
    /// Everyone hoards, and then only the probe asks; the second time, behind paused clients (21 s)
    Lull,
    /// A little of each, for the test suite (32 s)
    Brief,
}

impl Act {
    /// Its steps, each with the seconds to wait after it.
    pub fn steps(self, random: &mut fastrand::Rng) -> Vec<(Step, f64)> {
        use {Blow::*, Order::*, Step::*};
        let [requests, replies, both] = [self::Cut::Requests, self::Cut::Replies, self::Cut::Both];
        match self {
            Act::Plenty => vec![
                (Strike(Pause, 1.9), 0.5),
                (Strike(Kill, 1.0), 0.0),
                (Strike(Cut(replies), 1.6), 2.0),
                (Strike(Cut(requests), 1.6), 1.6),
                (Strike(KillWarden, 2.0), 0.4),
                (Strike(KillNode, 2.5), 4.5),
                (Strike(PauseWarden, 6.0), 0.0),
                (Strike(Pause, 6.0), 0.0),
                (Strike(Cut(replies), 6.0), 7.0),
                (Strike(PauseNode, 5.0), 4.5),
                (Strike(Pause, 1.9), 3.5),
                (Strike(Cut(requests), 5.0), 0.0),
                (Strike(Pause, 4.1), 4.0),
                (Strike(KillNode, 5.0), 1.0),
                (Strike(Kill, 1.0), 6.0),
                (Strike(WipeNode, 1.5), 6.0),
            ],
            Act::Scarcity => vec![
                (Tell(Hoard), 3.0),
                (Strike(Kill, 1.0), 0.0),
                (Strike(Pause, 6.0), 0.0),
                (Strike(Cut(both), 6.0), 7.0),
                (Strike(Pause, 1.9), 1.0),
                (Strike(KillNode, 0.2), 1.0),
                (Strike(PauseNode, 1.5), 3.0),
            ],
            Act::Famine => vec![
                (Tell(Hoard), 3.0),
                // These stall in the middle of their work, ahead of the returns that follow.
                (Strike(Pause, 6.0), 0.0),
                (Tell(Idle), 2.0),
                (Tell(Trickle), 2.0),
                (Tell(Idle), 6.0),
                (Tell(Trickle), 2.0),
                (Tell(Idle), 0.0),
                (Strike(KillNode, 5.0), 2.0),
                (Tell(Trickle), 5.0),
                (Tell(Idle), 1.0),
                (Strike(Blow::Farewell, 2.0), 2.5),
                (Strike(Kill, 1.0), 0.0),
                (Strike(Pause, 10.0), 3.9),
                (Strike(KillWarden, 6.0), 0.2),
                (Strike(PauseWarden, 6.0), 7.4),
                (Tell(Churn), 4.0),
            ],
            Act::Storm => {
                let blows = [Kill, Pause, Pause, Cut(requests), Cut(replies), Cut(both)];
                let blows = [&blows[..], &[KillWarden, PauseWarden, KillNode, PauseNode]].concat();
                let mut steps = vec![];
                for order in [Churn, Hoard, Churn, Hoard] {
                    steps.push((Tell(order), 0.0));
                    for _ in 0..12 {
                        let blow = blows[random.usize(..blows.len())];
                        let seconds = [0.05, 0.6, 1.9, 3.1, 4.0, 4.3, 6.0][random.usize(..7)];
                        steps.push((Strike(blow, seconds), random.f64()));
                    }
                }
                steps.insert(random.usize(..26), (Strike(RestoreNode, 0.5), 0.0));
                steps.insert(random.usize(..26), (Strike(PauseAll, 5.0), 0.0));
                steps.extend([(Tell(Idle), 16.0), (Tell(Churn), 2.0)]);
                steps
            }
            Act::Lull => {
                let lull = [(Tell(Idle), 4.0), (Tell(Churn), 2.0)];
                // What is returned after the pause has begun cannot be with a paused client.
                let stall = [(Tell(Hoard), 4.0), (Strike(Pause, 6.0), 0.3)];
                [&[(Tell(Hoard), 5.0)], &lull[..], &stall, &lull].concat()
            }
            Act::Brief => vec![
                (Strike(KillNode, 2.5), 3.0),
                (Strike(Pause, 6.0), 0.0),
                (Strike(Cut(replies), 6.0), 4.0),
                (Tell(Hoard), 3.0),
                (Strike(Kill, 1.0), 0.0),
                (Tell(Idle), 4.0),
                (Strike(KillWarden, 1.0), 7.0),
                (Tell(Trickle), 4.0),
                (Tell(Churn), 1.0),
                (Strike(WipeNode, 1.5), 6.0),
            ],
        }
    }
}
