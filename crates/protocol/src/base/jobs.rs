//! Running several jobs within one task.

use std::pin::pin;

use futures_util::StreamExt;
use futures_util::future::{Either, select};
use futures_util::stream::FuturesUnordered;

/// Runs `main` to its end, and the jobs meanwhile.
pub(crate) async fn alongside<T>(
    jobs: &mut FuturesUnordered<impl Future<Output = ()>>,
    main: impl Future<Output = T>,
) -> T {
    match select(pin!(main), jobs.count()).await {
        Either::Left((outcome, _)) => outcome,
        Either::Right((_, main)) => main.await,
    }
}
