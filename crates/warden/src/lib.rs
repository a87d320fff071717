//! The Raft by which Keelring's wardens decide. `docs/wardens.md` in the repository is its manual.
//!
//! This crate is a part of the `keelring` command, and its interface may change in any release.
//! It replicates any [`Replicated`](keelring_protocol::council::Replicated) state. Clients call the
//! leader through [`keelring_protocol::council`], and link none of this.
//!
//! | module | idea |
//! |--------|------|
//! | `host`, `raft` | time, tasks and randomness, which the simulator can supply |
//! | `disk`, `record`, `store` | the log, and what survives a restart |
//! | `peers`, `member`, `run` | one start of one warden, as a member of Raft |
//! | `lists`, `census`, `seeker` | the list of wardens, enrolment and the cold start |
//! | `pace`, `leader` | which runs vote, and who leads |
//! | `replica` | all of that together |
//! | `os` | the real directory, sockets and threads |
//! | `office`, `service` | the pool's own state, beside a warden that reclaims |

#![forbid(unsafe_code)]

mod census;
mod disk;
mod host;
mod leader;
mod lists;
mod machine;
mod member;
mod office;
mod os;
mod pace;
mod peers;
mod raft;
mod record;
mod replica;
mod run;
mod seeker;
mod service;
mod store;

pub use disk::Medium;
pub use host::{Host, hosted};
pub use keelring_protocol::council::WardenList;
pub use os::{Error, Place, Running, local_list};
pub use replica::{Replica, Setup};
pub use service::{change_list, enrol, start_local};
