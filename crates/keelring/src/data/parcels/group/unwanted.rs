//! Frees the parcels whose sealer was interrupted, and so never learns their references.

use keelring_protocol::Instant;
use keelring_protocol::client::parcels::{Failure, Member, Parcels};
use tokio::sync::oneshot;

use super::{Group, Late};
use crate::ParcelRef;
use crate::data::store::Attempt;
use crate::os::{clock, waits};

/// How long the background thread tries. A parcel that it cannot free stays until its group ends.
const FREE_TIME: std::time::Duration = std::time::Duration::from_secs(30);

impl Group {
    /// Runs a seal to its end on the background thread. `made` finds the parcels in its result.
    pub(super) fn seal_unless_unwanted<T: Send + 'static>(
        &self,
        until: Instant,
        made: fn(&T) -> Vec<ParcelRef>,
        seal: impl AsyncFnOnce(&Parcels, &Member) -> Result<T, Failure> + Send + 'static,
    ) -> Attempt<T> {
        let (sender, references) = waits::is_watched().then(oneshot::channel).unzip();
        let outcome = self.call(until, Late::Finish, async move |parcels, member| {
            let sealed = seal(parcels, member).await?;
            sender.map(|sender| sender.send(made(&sealed)));
            Ok(sealed)
        });
        if let Some(references) =
            references.filter(|_| outcome.is_err() && waits::was_interrupted())
        {
            self.free_later(async { references.await.unwrap_or_default() });
        }
        outcome
    }

    pub(super) fn free_later(
        &self,
        references: impl Future<Output = Vec<ParcelRef>> + Send + 'static,
    ) {
        if let Ok(shared) = self.client().get() {
            shared.calls.post(async move |context| {
                let references = references.await;
                _ = context.parcels.free(&references, clock::now() + FREE_TIME).await;
            });
        }
    }
}
