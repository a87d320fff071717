//! Works through the items of one call until each has a result, or the call's deadline has passed.
//!
//! 1. If the items lie on many servers that the client has yet to open, *sweep* over those, a few dozen at a time.
//! 2. Finish the items that need only servers which the client can use now.
//! 3. Try the others, and find out why their servers cannot be used. That can take until the deadline.
//!
//! Steps 2 and 3 are repeated. An item that has its result takes no part in any later attempt.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use keelring_protocol::client::cache::Refusal;
use keelring_protocol::client::parcels::{Failure, Remote};
use keelring_protocol::client::store::StoreError;
use keelring_protocol::{Instant, SERVERS_MAX, ServerSet, planted};
use keelring_verbs::Silence;

use crate::data::parcels::channels::{ChannelReader, patiently};
use crate::data::store::{Attempt, explain};
use crate::os::clock;
use crate::{Client, Result};

/// The most servers that a sweep waits for at a time.
const OPENINGS_MAX: usize = 32;

/// After so long, a server that has not opened leaves its place to another. A short deadline cuts this.
const OPENING_WAIT: Duration = Duration::from_millis(250);

/// How often a sweep looks at its servers. A look that comes late counts for only so many of these.
const LOOK: Duration = Duration::from_millis(2);
const LATE_LOOKS: u32 = 4;

struct Batch<I, T, W> {
    entries: Vec<Entry<I, T>>,
    work: W,
}

enum Entry<I, T> {
    /// The item comes with the server at which its work probably begins.
    Open(usize, I),
    Done(Result<T>),
}

/// What an attempt's unfinished items wait for.
#[derive(Default)]
struct Obstacles {
    servers: ServerSet,
    has_move: bool,
}

/// Repeats `work` on the items that have no result yet. Each item comes with its first server. The work is
/// told which servers are silent, so that it can finish the items that need none of them.
pub(super) fn for_each<I, T>(
    client: &Client,
    items: impl Iterator<Item = Result<(usize, I)>>,
    work: impl AsyncFnMut(
        &ChannelReader<'_>,
        Vec<&mut I>,
        ServerSet,
    ) -> Attempt<Vec<Result<T, Failure>>>,
) -> Vec<Result<T>> {
    let entry = |item: Result<_>| match item {
        Ok((server, item)) => Entry::Open(server, item),
        Err(why) => Entry::Done(Err(why)),
    };
    let (mut batch, mut is_wide) = (Batch { entries: items.map(entry).collect(), work }, None);
    let round = async |channels: &ChannelReader<'_>| {
        if is_wide.is_none() {
            is_wide = Some(batch.sweep(&channels.widened(true)).await?);
        }
        batch.round(&channels.widened(is_wide == Some(true))).await
    };
    let ending = client.shared().and_then(|shared| patiently(shared, round));
    let result = |entry| match entry {
        Entry::Done(result) => result,
        Entry::Open(..) => Err(ending.as_ref().expect_err("an item has no result").repeat()),
    };
    batch.entries.into_iter().map(result).collect()
}

fn unusable(channels: &ChannelReader<'_>) -> ServerSet {
    (0..SERVERS_MAX).filter(|&server| !channels.is_usable(server)).collect()
}

fn unreachable<T>(servers: ServerSet) -> Attempt<T> {
    Err(StoreError::Refused(Refusal::Unreachable(servers)))
}

impl<I, T, W> Batch<I, T, W>
where
    W: AsyncFnMut(&ChannelReader<'_>, Vec<&mut I>, ServerSet) -> Attempt<Vec<Result<T, Failure>>>,
{
    fn first_servers(&self) -> impl Iterator<Item = usize> {
        self.entries.iter().filter_map(|entry| match entry {
            Entry::Open(server, _) => Some(*server).filter(|&server| server < SERVERS_MAX),
            Entry::Done(_) => None,
        })
    }

    /// Step 1. It ends once it has asked for the last server, and leaves the rest to the rounds.
    /// Says whether there were so many servers.
    async fn sweep(&mut self, channels: &ChannelReader<'_>) -> Attempt<bool> {
        let mut untried = ServerSet::from_iter(self.first_servers());
        let mut queue = VecDeque::from_iter(untried.iter().filter(|&at| !channels.is_usable(at)));
        if queue.len() <= OPENINGS_MAX || planted!("call-opens-all-its-servers-at-once") {
            return Ok(false);
        }
        // The readers of one job would otherwise all begin at the same servers.
        queue.rotate_left(fastrand::Rng::with_seed(clock::now().0).usize(..queue.len()));
        let waves = queue.len().div_ceil(OPENINGS_MAX) as u32;
        let patience = OPENING_WAIT.min((channels.until - clock::now()) / (2 * waves));
        let mut openings = BTreeMap::<usize, Silence<Instant>>::new();
        while !queue.is_empty() && !channels.is_over() && !channels.shared.cache.is_closing() {
            // Each request has the background thread review all its servers, so we ask for many together.
            if openings.len() <= OPENINGS_MAX / 2 {
                let more = queue.drain(..queue.len().min(OPENINGS_MAX - openings.len()));
                openings.extend(more.map(|at| (at, Silence::new(clock::now(), LATE_LOOKS * LOOK))));
                openings.keys().for_each(|&server| channels.prepare(server));
            }
            let silent = unusable(channels);
            let ready = untried.without(silent);
            if ready.is_empty() {
                std::thread::sleep(LOOK);
            } else {
                untried = untried.without(ready);
                let outcome = self.attempt(channels, |first| ready.contains(first), silent).await;
                if let Err(fatal @ StoreError::Final(_)) = outcome {
                    return Err(fatal);
                }
            }
            openings.retain(|&at, it| untried.contains(at) && it.look(clock::now()) < patience);
            queue.retain(|&at| untried.contains(at));
        }
        Ok(true)
    }

    /// Steps 2 and 3.
    async fn round(&mut self, channels: &ChannelReader<'_>) -> Attempt<()> {
        let mut obstacles = self.attempt(channels, |_| true, unusable(channels)).await?;
        if !channels.is_over() {
            obstacles = self.attempt(channels, |_| true, ServerSet::default()).await?;
        }
        match obstacles {
            Obstacles { servers, .. } if !servers.is_empty() => unreachable(servers),
            Obstacles { has_move: true, .. } => Err(Failure::MOVING.into()),
            _ => Ok(()),
        }
    }

    /// Works on the open items that begin at some servers. It begins again whenever it finds more servers `silent`.
    async fn attempt(
        &mut self,
        channels: &ChannelReader<'_>,
        is_meant: impl Fn(usize) -> bool,
        mut silent: ServerSet,
    ) -> Attempt<Obstacles> {
        let is_open = |it: &&mut Entry<I, T>| matches!(it, Entry::Open(..));
        let count = self.entries.iter_mut().filter(is_open).count();
        let is_chosen = |it: &&mut Entry<I, T>| matches!(it, Entry::Open(at, _) if is_meant(*at));
        let mut entries = Vec::from_iter(self.entries.iter_mut().filter(is_chosen));
        let mut obstacles = Obstacles::default();
        if entries.is_empty() {
            return Ok(obstacles);
        }
        let outcomes = loop {
            let items = entries.iter_mut().filter_map(|entry| match entry {
                Entry::Open(_, item) => Some(item),
                Entry::Done(_) => None,
            });
            match (self.work)(&channels.for_items(count), items.collect(), silent).await {
                Err(StoreError::Refused(Refusal::Unreachable(mut more)))
                    if !more.without(silent).is_empty() =>
                {
                    if !planted!("batch-finds-silent-servers-one-by-one") {
                        more |= channels.closed_servers();
                    }
                    silent |= more;
                    if channels.is_over() && !planted!("batch-outlasts-its-deadline") {
                        return unreachable(more);
                    }
                }
                outcomes => break outcomes?,
            }
        };
        for (entry, outcome) in entries.into_iter().zip(outcomes) {
            match outcome {
                Err(Failure::Refused(Refusal::Unreachable(servers))) => {
                    obstacles.servers |= servers
                }
                Err(Failure::MOVING) => obstacles.has_move = true,
                _ => *entry = Entry::Done(outcome.map_err(|why| explain(channels.shared, why))),
            }
        }
        Ok(obstacles)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::shared::Shared;
    use crate::{Options, Pool, with_deadline};

    const SERVERS: usize = 100;

    /// How many attempts a batch makes, if each stops at the first of the servers that it does not know to be silent.
    fn attempts(shared: &Shared, deadline: Duration, prepared: usize) -> usize {
        let mut count = 0;
        let work = async |channels: &ChannelReader<'_>, _: Vec<&mut ()>, silent: ServerSet| {
            count += 1;
            (0..prepared).for_each(|server| channels.prepare(server));
            match (0..SERVERS).find(|&server| !silent.contains(server)) {
                Some(server) => unreachable(ServerSet::only(server)),
                None => Ok(vec![Ok(())]),
            }
        };
        let mut batch = Batch { entries: vec![Entry::Open(0, ())], work };
        let attempt = async |channels: &ChannelReader<'_>| {
            Ok(batch.attempt(channels, |_| true, ServerSet::default()).await.is_ok())
        };
        with_deadline(deadline, || patiently(shared, attempt)).unwrap();
        count
    }

    /// A client that has no session, and so dials nothing.
    fn with_client(test: impl FnOnce(&Shared)) {
        let addresses = Vec::from_iter((1..=SERVERS).map(|port| format!("127.0.0.1:{port}")));
        let shared =
            Shared::register(&Pool::new("silent", addresses), &Options::default()).unwrap();
        test(&shared);
        shared.unregister();
    }

    #[test]
    fn no_attempt_begins_again_after_the_deadline() {
        with_client(|shared| assert_eq!(attempts(shared, Duration::ZERO, 0), 1));
    }

    #[test]
    fn one_attempt_names_every_closed_server() {
        with_client(|shared| assert_eq!(attempts(shared, Duration::from_secs(3_600), SERVERS), 2));
    }
}
