//! A worker's read or write of a page, under the rules of the shipped [`DataPath`].

use std::cell::Cell;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{Either, select};
use keelring_protocol::layout::PAGE_SIZE;
use keelring_protocol::{Closed, DataPath, Runtime, Stall};
use keelring_verbs::channel::Direction;
use keelring_verbs::{Replies, WorkList};

use crate::client::Client;
use crate::link::Queue;
use crate::process::Process;

/// Long enough for a page that a closing client gave back to be grabbed again.
const WORKER_STALL_MAX: Duration = Duration::from_secs(2);

/// How often a transfer looks whether a renewal has opened the validity window again.
const RENEWAL_POLL: Duration = Duration::from_millis(10);

/// Writes `value` to the first word of a page, or reads that word if there is no value. It gives
/// the word, or `None` if the transfer failed.
pub(crate) async fn transfer(
    client: &Client,
    path: &Arc<DataPath>,
    page: u32,
    value: Option<u64>,
    deadline: Duration,
) -> Option<u64> {
    let (world, process) = (client.world(), &client.process);
    let address = path.address(u64::from(page) * PAGE_SIZE as u64, 8)?;
    let direction = if value.is_some() { Direction::Write } else { Direction::Read };
    let mut work = WorkList::new();
    work.label(if value.is_some() { "page.write" } else { "page.read" });
    value.inspect(|value| work.write(address, &value.to_le_bytes()));
    let fetched = value.is_none().then(|| work.read_word(address));
    let asked_at = world.now();
    let touches = |how| world.checker(|checker| checker.touches(process, page, how, asked_at));
    let replies = post(process, path, (direction, work), deadline, touches).await?;
    fetched.map(|word| replies.word(word)).or(value)
}

/// Runs one list on a channel. `touches` hears "began" and "completed", at those two moments.
pub(crate) async fn post(
    process: &Rc<Process>,
    path: &Arc<DataPath>,
    (direction, work): (Direction, WorkList),
    deadline: Duration,
    touches: impl Fn(&'static str),
) -> Option<Replies> {
    let world = &process.env;
    let (deadline, mut stall) = (process.now() + deadline, Stall::new(process.now()));
    let mut gives_up = || process.now() >= deadline || stall.is_too_long(path, process.now());
    let nap = |period: Duration| world.sleep(period.min(deadline - process.now()));

    let permit = loop {
        match path.admit(direction, process.now()) {
            Ok(permit) => break permit,
            Err(Closed::Lapsed) if !gives_up() => nap(RENEWAL_POLL).await,
            Err(_) => return None,
        }
    };

    // A path that has not ended belongs to the process's newest session.
    let connection = process.connections.borrow().last()?.upgrade()?;
    touches("began");
    let chance = world.scenario.worker_stalls;
    let stalls = async || {
        if chance > 0 && world.rng.percent(chance) {
            world.count_fault("worker_stall");
            world.sleep(world.rng.up_to(WORKER_STALL_MAX)).await;
        }
    };
    stalls().await;
    if chance > 0 && world.rng.percent(chance) {
        connection.hold(Queue::Data, world.now() + world.rng.up_to(WORKER_STALL_MAX));
    }
    let revoked = Rc::new(Cell::new(false));
    let mut posted = pin!(connection.post_on_channel(work, revoked.clone()));
    stalls().await;
    let replies = loop {
        match select(&mut posted, pin!(nap(Stall::PERIOD))).await {
            Either::Left((replies, _)) => break replies.ok()?,
            Either::Right(_) if gives_up() => {
                // The worker drops its channel, which revokes the list.
                revoked.set(true);
                return None;
            }
            Either::Right(_) => {}
        }
    };
    if !permit.is_still_leased(process.now()) {
        return None;
    }
    touches("completed");
    Some(replies)
}
