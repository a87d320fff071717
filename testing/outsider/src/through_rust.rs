//! The calls under test, as the Rust API has them. The feature `c` puts `through_c` in its place.

use std::path::Path;

pub use keelring::stream::Stream;
pub use keelring::{Client, Group, ListedParcel as Listed, Page, ReadRange, WriteRange};
use keelring::{Options, Pool};

pub const NAME: &str = "the Rust API";

pub fn connect(pool: &Path, options: Options) -> anyhow::Result<Client> {
    Ok(Client::connect(&Pool::load(pool)?, options)?)
}

/// Dropping a page tells nothing in Rust.
pub fn told_by_returns() -> Vec<keelring::Error> {
    vec![]
}
