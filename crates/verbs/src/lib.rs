//! The four one-sided verbs: READ, WRITE, 8-byte CAS and FAA.
//!
//! A [`Fabric`] leads to one memory node. It opens [`Session`]s, and a session carries
//! [`WorkList`]s of verbs. The contents of pages go over the session's [`channel`]s instead.
//! Nothing here knows what the bytes mean.
//!
//! # Ordering
//!
//! The rules are those of an RDMA reliable connection, and no stronger. Within one session, in
//! the order of posting:
//!
//! | earlier \ later | WRITE       | READ        | atomic      |
//! |-----------------|-------------|-------------|-------------|
//! | WRITE           | in order    | in order    | in order    |
//! | READ            | if [fenced] | if [fenced] | if [fenced] |
//! | atomic          | if [fenced] | if [fenced] | if [fenced] |
//!
//! Different sessions are unordered. A READ or WRITE longer than one aligned word is
//! not a snapshot: its words are touched one by one, in any order. A verb runs whether or not a
//! CAS before it won. Words are little-endian.
//!
//! [fenced]: WorkList::fence

pub mod channel;
#[cfg(feature = "conformance")]
pub mod conformance;
#[cfg(feature = "tcp")]
mod dial;
#[cfg(feature = "tcp")]
pub mod handshake;
#[cfg(feature = "ibverbs")]
pub mod ibverbs;
pub mod keep_alive;
#[cfg(feature = "tcp")]
mod key;
pub mod memory;
mod random;
mod rdma_device;
#[cfg(feature = "tcp")]
mod report;
mod session;
#[cfg(feature = "tcp")]
pub mod tcp;
#[cfg(feature = "testing")]
pub mod testing;
mod work_list;

#[cfg(feature = "tcp")]
pub use dial::{Dialer, patiently};
#[cfg(feature = "tcp")]
pub use key::{Key, Keyring, KeyringId, Keys};
pub use random::random;
pub use rdma_device::RdmaDevice;
#[cfg(feature = "tcp")]
pub use report::NodeReport;
pub use session::{
    ConnectError, Fabric, InDoubt, KEEP_ALIVE, KeepAliveToken, Pending, SILENCE_MAX, ServerHello,
    Session, VOUCHED,
};
pub use work_list::{
    Bytes, Op, Replies, Verb, WORK_LIST_BYTES_MAX, WORK_LIST_VERBS_MAX, Word, WorkList,
};
