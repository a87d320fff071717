//! The refill policy: how many pages a client keeps, from which server it takes them, and when it
//! gives pages back. Nothing here touches memory that a promise rests on.
//!
//! A client must wake to renew its leases anyway, and a commit is a renewal. So a client has a
//! *tick*, whose period is the renewal period or a fraction of it. At each tick the planner fills
//! the reserves to a high watermark and empties the outboxes. Between ticks it acts only if the
//! reserves fall below a low watermark, a worker waits, or an outbox grows large. A client
//! whose refills would be too small and too frequent reuses its own returns instead.
//!
//! The numbers are in [`tuning`](crate::tuning).
//!
//! | module       | idea |
//! |--------------|------|
//! | `rate`       | estimates of demand |
//! | `backoff`    | waiting after an attempt that failed |
//! | `source`     | what is known of one server |
//! | `watermarks` | the budget, and the levels that follow from it |
//! | `planner`    | the review that turns levels into work |

mod backoff;
mod options;
mod planner;
mod rate;
mod source;
mod watermarks;

pub(crate) use backoff::Backoff;
pub use options::Policy;
pub(crate) use planner::{Deferral, Demand, Planner};
pub use source::RingView;
pub(crate) use source::{Source, Stock, Work};
