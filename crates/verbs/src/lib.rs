//! The four one-sided verbs: READ, WRITE, 8-byte CAS and FAA.
//!
//! A [`Fabric`] leads to one memory node. It opens [`Session`]s, and a session carries
//! [`Batch`]es of verbs. Nothing here knows what the bytes mean.
//!
//! # Ordering
//!
//! The rules are those of an RDMA reliable connection, and no stronger. Within one [`Queue`], in
//! the order of posting:
//!
//! | earlier \ later | WRITE        | READ    | atomic       |
//! |-----------------|--------------|---------|--------------|
//! | WRITE           | in order     | in order| in order     |
//! | READ            | if [fenced]  | in order| if [fenced]  |
//! | atomic          | if [fenced]  | in order| if [fenced]  |
//!
//! Different queues and sessions are unordered. A READ or WRITE longer than one aligned word is
//! not a snapshot: its words are touched one by one, in any order. A verb runs whether or not a
//! CAS before it won. Words are little-endian.
//!
//! [fenced]: Batch::fence

mod batch;
#[cfg(feature = "conformance")]
pub mod conformance;
mod dial;
pub mod handshake;
pub mod keep_alive;
mod key;
mod session;
pub mod tcp;

pub use batch::{BATCH_BYTES_MAX, BATCH_VERBS_MAX, Batch, Bytes, Op, Replies, Verb, Word};
pub use dial::{Dialer, patiently};
pub use key::Key;
pub use session::{
    Challenge, ConnectError, Fabric, Greeting, InDoubt, KEEP_ALIVE, Pending, Queue, SILENCE_MAX,
    Session,
};
