//! The calls that store and fetch data: plain transfers, streams and parcels.

pub mod parcels;
mod store;
pub mod stream;
pub mod transfer;
