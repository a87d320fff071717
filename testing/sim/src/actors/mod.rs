//! Those who use the pool: the shipped client, the threads that call it, and an operator.

pub mod client;
pub mod fleet;
pub mod line;
pub mod operator;
pub mod pleas;
pub mod route;
pub mod shipper;
pub mod tenant;
mod voters;
pub mod wardens;
pub mod worker;
