//! Groups: the named leases that hold parcels. The rest of the client sees only what this file exports.
//!
//! | module      | idea |
//! |-------------|------|
//! | `entries`   | the words of one server's group entries |
//! | `directory` | finding and creating the entries of one name on one server |
//! | `survey`    | telling apart the groups that have one name |
//! | `member`    | one membership, and the renewal of its entries |
//! | `ahead`     | an entry that has missed a join |
//! | `removals`  | the tokens of servers that were removed in good order |
//! | `tombstones` | clearing away the tombstones of groups that expired with parcels |
//! | `calls`     | joining, listing and closing a group across all servers |
//! | `ending`    | giving back the pages of a group that has ended |
//! | `watcher`   | finding the groups whose time is up |

mod ahead;
mod calls;
mod directory;
mod ending;
mod entries;
mod member;
mod removals;
mod survey;
mod tombstones;
mod watcher;

pub(super) use calls::Groups;
pub use calls::{ListedParcel, Listing};
pub(super) use directory::read_records;
pub(crate) use directory::{has_partial_group, note};
pub(crate) use ending::end;
pub use ending::end_group;
pub(super) use ending::{free_from_any_seat, placed};
pub(crate) use entries::{Entry, read_entries, read_names};
pub(super) use entries::{read_each, read_range};
pub use member::Member;
pub(crate) use removals::{Obstacle, erase_tokens, keep_losses};
pub(crate) use watcher::{GroupWatcher, Role};
