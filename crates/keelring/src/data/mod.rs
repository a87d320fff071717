//! The calls that store and fetch data: plain transfers, streams and parcels.

pub mod parcels;
pub mod run;
mod store;
pub mod stream;
pub mod transfer;
