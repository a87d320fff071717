//! Lets in only the peers that prove the pool's key, for either transport.

pub mod credentials;
mod handshakes;
pub mod listener;
pub mod lobby;
pub mod naming;
mod owners;
pub mod pending;
mod reserve;
pub mod shortage;
