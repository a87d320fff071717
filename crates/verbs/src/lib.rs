//! The four one-sided RDMA verbs, and two transports for them. The verbs are READ, WRITE, and the
//! 8-byte atomics compare-and-swap (CAS) and fetch-and-add (FAA).
//!
//! A [`Fabric`] is a client's way to one memory node. A fabric opens [`Session`]s, which are reliable
//! connections. A session carries [`WorkList`]s, and the verbs of one work list cost one round
//! trip together. The contents of pages travel on further connections, the session's [`channel`]s.
//! Nothing in this crate knows what the bytes mean.
//!
//! The feature `tcp` adds a transport on which the memory node emulates the verbs. The feature
//! `ibverbs` adds a transport on real RDMA devices.
//!
//! # Ordering
//!
//! The rules are those of an RDMA reliable connection, and no stronger. Within one session, in
//! the order of posting:
//!
//! | earlier \ later | WRITE       | READ        | atomic      |
//! |-----------------|-------------|-------------|-------------|
//! | WRITE           | no order    | in order    | in order    |
//! | READ            | if [fenced] | if [fenced] | if [fenced] |
//! | atomic          | if [fenced] | if [fenced] | if [fenced] |
//!
//! Adaptive routing lets a device reorder WRITEs. Only a [sparse](Session::is_sparse) session, which is over TCP,
//! keeps them in order without a READ or an atomic between them.
//!
//! Different sessions are unordered. A READ or WRITE longer than one aligned word is
//! not a snapshot: its words are touched one by one, in any order. A verb runs whether or not a
//! CAS before it won. Words are little-endian.
//!
//! [fenced]: WorkList::fence

pub mod channel;
mod complaint;
#[cfg(feature = "tcp")]
pub mod event_loop;
#[cfg(feature = "tcp")]
pub mod handshake;
#[cfg(feature = "ibverbs")]
pub mod ibverbs;
pub mod keep_alive;
mod key_report;
mod level;
#[cfg(feature = "tcp")]
pub mod link;
#[cfg(feature = "tcp")]
#[doc(hidden)]
pub mod log_queue;
pub mod memory;
mod own_address;
#[doc(hidden)]
pub mod planted;
mod rdma_device;
#[cfg(feature = "tcp")]
pub mod rpc;
mod session;
mod silence;
#[cfg(feature = "tcp")]
pub mod tcp;
#[doc(hidden)]
pub mod threads;
pub mod work_channel;
mod work_list;

pub use complaint::Complaint;
#[cfg(feature = "tcp")]
pub use handshake::{
    dial::{Dialed, Dialer, patiently},
    kept_socket::KeptSocket,
    key::{Key, Keys},
    keyring::{Keyring, KeyringId},
    random,
    report::{NodeReport, RestoreGuard},
};
pub use key_report::KeyReport;
pub use level::Level;
#[doc(hidden)]
pub use own_address::is_own_address;
pub use rdma_device::RdmaDevice;
pub use session::{
    ConnectError, Fabric, InDoubt, KEEP_ALIVE, KeepAliveToken, Lifetime, Pending, SHORTAGE_MAX,
    SILENCE_MAX, ServerHello, Session, VOUCHED,
};
pub use silence::Silence;
pub use work_list::{
    Bytes, Op, Priority, Replies, Step, Verb, WORK_LIST_BYTES_MAX, WORK_LIST_VERBS_MAX, Word,
    WorkList,
};
