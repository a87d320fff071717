//! Formatting servers, one or all of a pool's at a time.

use std::rc::Rc;
use std::sync::Mutex;
use std::thread;

use futures_util::{StreamExt, stream};
use keelring_protocol::admin::{ChangeError, Format, Operator};
use keelring_protocol::base::turns::Turns;
use keelring_protocol::map::Map;

use super::configuration::{explain, run};
use crate::os::lock::lock;
use crate::{Busy, Error, Invalid, Pool, Result, runtime};

/// The most threads that write regions. Each writes one at a time, and a large one keeps it busy for seconds.
const THREADS_MAX: usize = 16;

/// The most servers that a thread has in hand, so that they wait together for their old clients to stop.
/// Each takes a file, and a process may have only 1,024.
const WAITING_MAX: usize = 16;

/// Makes every page of a server free. Unless forced, it refuses a server that is in use or that
/// holds something else. A server that was formatted before takes 4 s to format, or at least 6.4 s
/// if forced over TCP, so that its old clients have stopped. If this is interrupted, the server is refused
/// until it is repeated.
///
/// The server starts with the pool's [`Settings`](super::Settings). The wardens record the format, so they must run. If they have
/// no pool, they begin one with the servers and the [limits](Pool::limits) of `pool`. All of those servers must then
/// answer, even if the format is forced.
///
/// Each call may connect to the whole pool, so use [`format_all`] for more than a few servers.
///
/// # Errors
///
/// Fails with the [errors of all these calls](super#errors). A bad geometry is
/// [`Invalid::Geometry`], a refusal is [`Error::Unusable`], and a server that is not in the pool is
/// [`Invalid::Change`].
pub fn format(pool: &Pool, server: usize, format: &Format) -> Result<()> {
    format_all(pool, &[(server, *format)], |_, _| {})?.remove(0)
}

/// The same as [`format()`] for each of these servers, side by side. It gives their outcomes in the same order.
/// `on_written` hears of each region as soon as that has its format.
///
/// # Errors
///
/// Fails as [`format()`] does, if the obstacle concerns all servers. A server that is named twice is [`Invalid::Change`].
pub fn format_all(
    pool: &Pool,
    formats: &[(usize, Format)],
    on_written: impl Fn(usize, &Format) + Sync,
) -> Result<Vec<Result<()>>> {
    pool.expect_operator()?;
    expect_sound(formats)?;
    let mut outcomes = format_once(pool, formats, &on_written)?;
    // Among hundreds of servers, one is always slow for a moment, and so may the leader be.
    // They get further tries while those bring progress.
    let mut tried = formats.len();
    loop {
        let is_silent = |&at: &usize| {
            matches!(outcomes[at], Err(Error::NoAnswer { .. } | Error::Busy(Busy::Undecided)))
        };
        let silent = Vec::from_iter((0..formats.len()).filter(is_silent));
        if silent.is_empty() || std::mem::replace(&mut tried, silent.len()) == silent.len() {
            return Ok(outcomes);
        }
        let again = Vec::from_iter(silent.iter().map(|&at| formats[at]));
        let Ok(again) = format_once(pool, &again, &on_written) else { return Ok(outcomes) };
        silent.into_iter().zip(again).for_each(|(at, outcome)| outcomes[at] = outcome);
    }
}

fn format_once(
    pool: &Pool,
    formats: &[(usize, Format)],
    on_written: &(impl Fn(usize, &Format) + Sync),
) -> Result<Vec<Result<()>>> {
    let outset = run(pool, async |operator| {
        operator.expect_obeyed().await?;
        operator.begin_formats(formats, &pool.limits, &pool.teams).await
    })?;
    let (written, latest) = (Mutex::new(Vec::new()), Mutex::new(Map::default()));
    let in_hand = if outset.replaces_any() { WAITING_MAX } else { 1 };
    let mut outcomes = side_by_side(pool, formats, in_hand, async |operator, writers, at| {
        let (server, format) = &formats[at];
        let (region, map) = operator.write_format(&outset, *server, format, Some(writers)).await?;
        lock(&latest).advance(&map);
        lock(&written).push((at, region));
        on_written(*server, format);
        Ok(())
    })?;
    let (places, written): (Vec<_>, Vec<_>) = lock(&written).drain(..).unzip();
    let map = lock(&latest).clone();
    let finished = run(pool, async |it| Ok(it.finish_formats(outset, map, &written).await.1))?;
    for (at, outcome) in places.into_iter().zip(finished) {
        outcomes[at] = outcome.map_err(|error| explain(pool, error));
    }
    Ok(outcomes)
}

/// Says whether [`format()`] would refuse, and changes nothing.
///
/// # Errors
///
/// Fails as [`format()`] would.
pub fn check_format(pool: &Pool, server: usize, format: &Format) -> Result<()> {
    check_formats(pool, &[(server, *format)])?.remove(0)
}

/// Says what [`format_all`] would refuse, and changes nothing.
///
/// # Errors
///
/// Fails as [`format_all`] would.
pub fn check_formats(pool: &Pool, formats: &[(usize, Format)]) -> Result<Vec<Result<()>>> {
    expect_sound(formats)?;
    let outset = run(pool, async |operator| {
        operator.expect_obeyed().await?;
        operator.begin_checks(formats).await
    })?;
    side_by_side(pool, formats, WAITING_MAX, async |operator, _, at| {
        operator.check_format(&outset, formats[at].0, &formats[at].1).await
    })
}

fn expect_sound(formats: &[(usize, Format)]) -> Result<()> {
    let mut named = std::collections::BTreeSet::new();
    for (server, format) in formats {
        format.geometry.check().map_err(Invalid::Geometry)?;
        if !named.insert(server) {
            return Err(Invalid::Change(format!("server {server} is named twice")).into());
        }
    }
    Ok(())
}

/// Runs a task for each place in `formats`, and gives the outcomes in that order. A thread has so many
/// `in_hand`, and those share one turn.
fn side_by_side(
    pool: &Pool,
    formats: &[(usize, Format)],
    in_hand: usize,
    task: impl AsyncFn(&Operator, Rc<Turns>, usize) -> Result<(), ChangeError> + Sync,
) -> Result<Vec<Result<()>>> {
    let places = Vec::from_iter(0..formats.len());
    let work = |share: &[usize]| {
        run(pool, async |operator| {
            // On full cores, at a worker's priority, a session would lapse.
            runtime::outrank_workers();
            let writers = Turns::new(1);
            let tasks = stream::iter(share).map(|&at| task(operator, writers.clone(), at));
            Ok(tasks.buffered(in_hand).collect::<Vec<_>>().await)
        })
    };
    thread::scope(|scope| {
        let start =
            |share| keelring_verbs::threads::builder().spawn_scoped(scope, move || work(share));
        let shares = places.chunks(places.len().div_ceil(THREADS_MAX).max(1));
        let mut outcomes = Vec::new();
        for thread in Vec::from_iter(shares.map(start)) {
            let done = thread.map_err(Error::io("start a thread"))?.join();
            let done = done.unwrap_or_else(|panic| std::panic::resume_unwind(panic))?;
            outcomes.extend(done.into_iter().map(|it| it.map_err(|error| explain(pool, error))));
        }
        Ok(outcomes)
    })
}
