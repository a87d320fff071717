//! How `openraft` is set up.

mod runtime;
mod watch;

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use keelring_protocol::council::WardenList;
use openraft::type_config::alias;
use openraft::{Config, SnapshotPolicy};
use serde::{Deserialize, Serialize};

/// A member of Raft. Each [run](crate::run) of a warden draws a new one.
pub type RunId = u64;

/// One group of Raft, from its cold start until the next. Later eras compare greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Era {
    /// The epoch of its list of wardens. Its members' addresses are the rest of that list.
    pub epoch: u64,
    pub number: u32,
    /// A random number, since disks that have gone back use a `number` again.
    pub id: u64,
    /// The same for all eras that have handed their state on to each other.
    pub history: u64,
}

impl Era {
    /// The list of this era, which has had these members. A run only ever replaces one at its own address.
    pub fn list(self, members: &Membership) -> WardenList {
        WardenList {
            epoch: self.epoch,
            addresses: members.nodes().map(|it| it.1.clone()).collect(),
        }
    }
}

pub type LogId = alias::LogIdOf<Types>;
pub type Entry = alias::EntryOf<Types>;
pub type Vote = alias::VoteOf<Types>;
pub type Membership = alias::MembershipOf<Types>;
pub type SnapshotMeta = alias::SnapshotMetaOf<Types>;
pub type Snapshot = alias::SnapshotOf<Types, Vec<u8>>;

openraft::declare_raft_types!(
    pub Types: D = Command, R = Vec<u8>, Node = String, AsyncRuntime = runtime::Rt
);

/// How long a whole state may take to reach another warden's disk.
pub const SNAPSHOT_PATIENCE: Duration = Duration::from_secs(10);

/// The bytes of a command.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Command(pub Vec<u8>);

impl fmt::Display for Command {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{} bytes", self.0.len())
    }
}

pub fn config(snapshot_every: u64) -> Arc<Config> {
    let config = Config {
        heartbeat_interval: 100,
        election_timeout_min: 400,
        election_timeout_max: 800,
        install_snapshot_timeout: SNAPSHOT_PATIENCE.as_millis() as u64,
        enable_pre_vote: Some(true),
        snapshot_policy: SnapshotPolicy::LogsSinceLast(snapshot_every),
        max_in_snapshot_log_to_keep: snapshot_every / 4,
        ..Config::default()
    };
    Arc::new(config.validate().expect("the timings fit each other"))
}
