//! The refill policy: how many pages a client keeps, from which server it takes them, and when it
//! gives pages back. Nothing here touches memory that a promise about safety rests on.
//!
//! The policy has one principle. **A client keeps its window full.** The *window* is the client's
//! share of the free pages, and shrinks to nothing as the rings run dry.
//! The ring is the first source for the window. The client's own returns are the second
//! source, for when the ring cannot deliver in time. A client that gets no pages from either joins the ring's
//! *wait list*. Every other client then leaves a batch for it, and shares its returns with it.
//!
//! A client must wake to renew its leases anyway, and a commit is a renewal. So at that *tick* the
//! client fills its window and gives its returns. Between ticks the client acts only if its
//! reserves run low or a worker waits.
//!
//! The numbers are in [`tuning`](crate::base::tuning).
//!
//! | module    | idea |
//! |-----------|------|
//! | `rate`    | estimates of demand |
//! | `backoff` | waiting after an attempt that failed |
//! | `source`  | what is known of one server |
//! | `window`  | the size of the window, and the levels within it |
//! | `planner` | the review that turns levels into work |

mod backoff;
mod options;
mod planner;
mod rate;
mod source;
mod window;

pub(crate) use backoff::Backoff;
pub use options::Policy;
pub(crate) use planner::{Deferral, Demand, Outlook, Planner, Refusals};
pub use source::RingView;
pub(crate) use source::{Source, Stock, Work};
