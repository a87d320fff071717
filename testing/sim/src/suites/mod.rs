//! The kinds of run. Each makes a whole run from one number, its seed.

#[macro_use]
mod scene;

mod additions;
mod blends;
mod coincidences;
mod congestion;
mod corners;
mod crash_points;
mod crowded_link;
mod crowds;
mod deep_rings;
mod errands;
mod extensions;
mod fleets;
mod flips;
mod garbage;
mod grabs;
mod groups;
mod hazards;
mod hiccups;
mod histories;
mod homes;
mod interruptions;
mod leases;
mod links;
mod narrow;
mod operations;
mod operators;
mod ordeals;
mod parcels;
mod pleas;
mod pools;
mod puts;
mod queues;
mod reboots;
mod recoveries;
mod removals;
mod restores;
mod shortages;
mod slow_scans;
mod staging;
mod steady;
mod stores;
mod storms;
mod trains;
mod turns;
mod watchers;
mod zeros;

pub use garbage::fuzz;
pub use scene::Scene;

use crate::Outcome;

macro_rules! suites {
    ($($(#[doc = $line:literal])+ $suite:ident = $name:literal,)+) => {
        /// A family of runs.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Suite {
            $($(#[doc = $line])+ $suite,)+
        }

        impl Suite {
            /// Each suite, by name.
            pub const ALL: [(&str, Suite); [$($name),+].len()] = [$(($name, Suite::$suite)),+];

            /// What the suite tries, in a sentence or two.
            pub fn description(self) -> &'static str {
                match self {
                    $(Suite::$suite => concat!($($line),+).trim_start(),)+
                }
            }
        }
    };
}

suites! {
    /// A tiny pool of a random shape, under random faults.
    Storms = "storms",
    /// One small script, with each fault between each two of its verbs.
    CrashPoints = "crash-points",
    /// Scripts for what random faults bring about only once in millions of runs.
    Coincidences = "coincidences",
    /// Short scripts for rare paths: a node that admits nobody, repairs, merges and the wait list.
    Corners = "corners",
    /// Storms in which workers lose their processors between the reads of a grab.
    Preemptions = "preemptions",
    /// Long or large runs: crash loops, flapping links, dead fleets and long outages.
    Ordeals = "ordeals",
    /// Random faults on up to a hundred clients that fight for too few pages.
    Crowds = "crowds",
    /// 640 clients, mostly idle: newcomers at a dry pool, crashes, outages and slow links.
    Fleets = "fleets",
    /// Random faults on several servers, among which each client's planner deals its refills.
    Pools = "pools",
    /// Clients, wardens and operators on memory that is being corrupted.
    Garbage = "garbage",
    /// Storms with slow links, slow and crash-looping servers, and long retransmissions on top.
    Delays = "delays",
    /// Storms on a server whose round trips take anything from microseconds to 200 ms.
    Distances = "distances",
    /// Stale clients, troubled servers and deaths in waves: who keeps a lease, and who loses it.
    Leases = "leases",
    /// Storms on several servers, while an operator who is often killed sets limits, evicts
    /// clients, and drains, removes and adds servers.
    Operations = "operations",
    /// Storms in which workers stall in the middle of their reads and writes.
    Transfers = "transfers",
    /// Transfers with short deadlines, on slow, full and lossy links, and to silent servers.
    Links = "links",
    /// Short stalls, after which writes must recover and the server must not count as silent.
    Hiccups = "hiccups",
    /// Large grabs that compete, grabs that are raced, and calls that must wake the background thread.
    Grabs = "grabs",
    /// Turns on the wait list, rations, reused pages, and findings that have expired.
    Turns = "turns",
    /// Storms on clients that seal, read, list and free parcels, and join and close groups.
    Parcels = "parcels",
    /// One small script of those, with each fault between each two of its verbs.
    Handovers = "handovers",
    /// Those storms with narrow links, stray regions, dying waiters, and joins beside troubled servers.
    Hazards = "hazards",
    /// Random calls on two groups, beside faults of servers, links and wardens. Its scenes are plays.
    Groups = "groups",
    /// Nodes that come back after their servers were removed by force, and clients with old pool files.
    Removals = "removals",
    /// Several operators' commands at once, format included, beside clients that join.
    Operators = "operators",
    /// Wardens that race to format a server after a reboot, and that must not in any other case.
    Reboots = "reboots",
    /// Nodes on stray regions, wardens on old or empty disks, new pools, and commands that outlast their server.
    Histories = "histories",
    /// Machines that are restored with their RAM, and what the other servers remember of them.
    Restores = "restores",
    /// Operators who add two machines, and know nothing of each other.
    Additions = "additions",
    /// The store behind parcels and streams: outages, full pools, limits and lost leases.
    Stores = "stores",
    /// Stores that compete for a pool's last pages, or whose only room is on a silent server.
    LastPages = "last-pages",
}

impl Suite {
    /// How many seeds the tests run. Those of the crash points are all that there are.
    pub fn usual_seeds(self) -> u64 {
        match self {
            Suite::Storms => 4_000,
            Suite::CrashPoints => crash_points::OF_PAGES.count(),
            Suite::Coincidences => 4 * coincidences::COUNT,
            Suite::Corners => corners::FURTHER.end,
            Suite::Preemptions => 1_000,
            Suite::Ordeals => ordeals::COUNT,
            Suite::Crowds => 12,
            Suite::Fleets => 2 * fleets::COUNT,
            Suite::Pools => 500,
            Suite::Operations => 400,
            Suite::Garbage => garbage::CRAMPED_REPAIRS.end,
            Suite::Delays => 2_000,
            Suite::Distances => 1_000,
            Suite::Leases => leases::CROWDED_LINKS.end,
            Suite::Parcels => 2_000,
            Suite::Groups => 2_000,
            Suite::Handovers => parcels::HANDOVERS.count(),
            Suite::Hazards => hazards::BRIEF_LIVES + 1,
            Suite::Removals => removals::MAJORITIES.end,
            Suite::Operators => operators::GUESSES.end,
            Suite::Reboots => reboots::FROZEN.end,
            Suite::Restores => restores::SEEDS,
            Suite::Histories => histories::DROPOUTS.end,
            Suite::Additions => 200 * additions::COUNT,
            Suite::Stores => 50 * stores::COUNT,
            Suite::LastPages => 520,
            Suite::Transfers => leases::FROZEN_DRIVER + 1,
            Suite::Links => crowded_link::SEEDS.end,
            Suite::Hiccups => 16 * hiccups::COUNT,
            Suite::Grabs => 50 * grabs::COUNT,
            Suite::Turns => turns::SHORTAGES.end,
        }
    }

    /// Runs one seed. The same seed always gives the same run, with or without its trace.
    pub fn run(self, seed: u64, traced: bool) -> Outcome {
        match self {
            Suite::Storms => storms::run(seed, traced),
            Suite::CrashPoints => crash_points::OF_PAGES.run(seed, traced),
            Suite::Coincidences => coincidences::run(seed, traced),
            Suite::Corners => corners::run(seed, traced),
            Suite::Preemptions => pools::run_with_preemptions(seed, traced),
            Suite::Ordeals => ordeals::run(seed, traced),
            Suite::Transfers if seed == leases::FROZEN_DRIVER => {
                leases::run_frozen_driver(seed, traced)
            }
            Suite::Transfers => storms::run_with_stalled_workers(seed, traced),
            Suite::Parcels => parcels::run(seed, traced),
            Suite::Handovers => parcels::HANDOVERS.run(seed, traced),
            Suite::Hazards => hazards::run(seed, traced),
            Suite::Groups => groups::run(seed, traced),
            Suite::Crowds => crowds::run(seed, traced),
            Suite::Operations => operations::run(seed, traced),
            Suite::Fleets => fleets::run(seed, traced),
            Suite::Pools => pools::run(seed, traced),
            Suite::Garbage => garbage::run(seed, traced),
            Suite::Delays => storms::run_with_delays(seed, traced),
            Suite::Distances => storms::run_at_a_distance(seed, traced),
            Suite::Leases => leases::run(seed, traced),
            Suite::Removals => removals::run(seed, traced),
            Suite::Operators => operators::run(seed, traced),
            Suite::Reboots => reboots::run(seed, traced),
            Suite::Histories => histories::run(seed, traced),
            Suite::Restores => restores::run(seed, traced),
            Suite::Additions => additions::run(seed, traced),
            Suite::Links if crowded_link::SEEDS.contains(&seed) => crowded_link::run(seed, traced),
            Suite::Links => links::run(seed, traced),
            Suite::Stores => stores::run(seed, traced),
            Suite::Hiccups => hiccups::run(seed, traced),
            Suite::LastPages => stores::run_nearly_full(seed, traced),
            Suite::Grabs => grabs::run(seed, traced),
            Suite::Turns => turns::run(seed, traced),
        }
    }
}
