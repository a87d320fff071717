//! The background thread: a driver for each server, and the refiller that plans for them all. Each
//! is a task of its own, so a silent server holds up no other.

pub mod council;
mod event_loop;
mod file_watch;
mod headroom;
mod keys;
mod listener;
mod pleas;
mod priority;
mod thread_times;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::panic::AssertUnwindSafe;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering::Release;
use std::thread::JoinHandle;
use std::time::Duration;

use futures_util::future::{Either, FutureExt, join, join_all, select};
use keelring_protocol::base::timing::{CLOSE_SILENCE, CLOSE_STALL};
use keelring_protocol::layout::ClientId;
use keelring_protocol::{Background, ClientConfig, planted};
use keelring_verbs::Silence;
use keelring_verbs::event_loop::{Watched, sleep, spawn};
use tokio::sync::oneshot;

use event_loop::random;
pub(crate) use event_loop::{OsRuntime, machine, server};
use headroom::Headroom;
pub(crate) use keys::reload as reload_keys;
use listener::{RefillHook, ServerListener};
pub use priority::outrank_workers;

use crate::calls::Context;
use crate::os::clock;
use crate::os::log_queue::relay_log;
use crate::shared::Shared;
use crate::stats::ServerCounters;
use crate::{Busy, Error, Options, Result};

/// Starts a client's thread. It ends once the client is closing, and says how that went.
pub(crate) fn start(shared: Arc<Shared>, options: Options) -> Result<JoinHandle<Result<()>>> {
    let body = move || {
        let _stopped = Stopped(&shared);
        outrank_workers();
        ignore_float_traps();
        let _headroom = Headroom::reserve();
        OsRuntime::new()?.block_on(run(shared.clone(), options))
    };
    let builder = keelring_verbs::threads::builder().name("keelring-client".into());
    builder.spawn(body).map_err(Error::io("start the background thread"))
}

/// A thread inherits its starter's traps, and ours counts on a division by zero to give infinity.
fn ignore_float_traps() {
    const FE_DFL_ENV: isize = -1;
    unsafe extern "C" {
        fn fesetenv(environment: isize) -> std::ffi::c_int;
    }
    // SAFETY: this is the environment that Rust assumes.
    unsafe { fesetenv(FE_DFL_ENV) };
}

async fn run(shared: Arc<Shared>, options: Options) -> Result<()> {
    let wake_ups = Watched::new(&shared.cache.platform().background);
    let wake_ups = wake_ups.map_err(Error::io("listen to an eventfd"))?;
    let hook = RefillHook { shared: shared.clone(), hook: options.on_refill.clone() };
    let (phase, observer) = (random(), shared.clone());
    let follower = shared.clone();
    let pool = move || (**follower.pool.load()).clone();
    let pleas = Rc::new(pleas::Dialer::new(&shared.pool.load()));
    let background = Background::new(ClientConfig {
        name: options.name.clone(),
        id: ClientId(random()),
        job: options.job.clone(),
        addresses: shared.pool.load().servers.clone(),
        added: shared.pool.load().added_machines(),
        term: options.term()?,
        policy: options.policy,
        cache: shared.cache.clone(),
        runtime: machine(0, phase, Arc::default()),
        on_pages: Rc::new(hook),
        on_addresses: Box::new(move |addresses| observer.set_addresses(addresses)),
        wardens: Rc::new(council::Wardens::following(pool)),
        pleas: options.wrap_pleas(pleas.clone()),
    });
    let parcels = background.parcels().clone();
    let context = Rc::new(Context { parcels, members: RefCell::default() });
    spawn_vital(&shared, keys::follow(shared.clone(), background.clone(), pleas));
    spawn_vital(&shared, background.clone().plead().map(drop));

    // The latest driver for each server number.
    let drivers = Rc::new(RefCell::new(BTreeMap::new()));
    let starter = background.clone().start_drivers({
        let (shared, drivers) = (shared.clone(), drivers.clone());
        move |undriven| {
            let number = undriven.number();
            let counters = shared.servers[number].clone();
            let server = server(&shared.pool.load(), number.get(), &options, phase, counters);
            let listener = Rc::new(ServerListener::new(shared.clone(), number));
            let task = spawn_vital(&shared, undriven.drive(server, listener.clone()));
            drivers.borrow_mut().insert(number, (task, listener));
        }
    });
    spawn_vital(&shared, starter);

    let timers = spawn_vital(&shared, background.clone().run_timers());
    while !shared.cache.is_closing() {
        wake_ups.next_edge().await;
        shared.calls.start(&context);
        background.review();
    }
    background.review();

    let closings = drivers.take().into_iter().map(async |(number, (driver, listener))| {
        let ending = match select(driver, pin!(patience(&shared.servers[number], &listener))).await
        {
            Either::Left((Ok(()), _)) => Ending::Left,
            // The driver has panicked, so nothing of ours reaches the server.
            Either::Left((Err(_), _)) => Ending::Silent,
            Either::Right((ending, _)) => ending,
        };
        listener.is_seated().then_some((number, ending))
    });
    let (endings, _) = join(join_all(closings), timers).await;
    background.finish();
    let abandoned = |meant| {
        let servers = endings.iter().flatten().filter(|(_, ending)| *ending == meant);
        Some(servers.map(|(number, _)| *number).collect::<crate::ServerSet>())
            .filter(|all| !all.is_empty())
    };
    let silent = abandoned(Ending::Silent).map(Busy::Unreachable);
    let stalled = abandoned(Ending::Stalled).map(Busy::Stalled);
    silent.or(stalled).map_or(Ok(()), |why| Err(Error::Busy(why)))
}

/// Starts a task without which the client would keep its pages in name only, because nobody would
/// renew their leases or notice their loss. If the task panics, the client closes, and its calls say so.
fn spawn_vital(
    shared: &Arc<Shared>,
    task: impl Future<Output = ()> + 'static,
) -> oneshot::Receiver<()> {
    let (shared, (succeeded, outcome)) = (shared.clone(), oneshot::channel());
    spawn(AssertUnwindSafe(task).catch_unwind().map(move |outcome| match outcome {
        Ok(()) => _ = succeeded.send(()),
        Err(_) => {
            shared.close();
            relay_log!(Error, "a background task has panicked, so the client closes");
        }
    }));
    outcome
}

/// How a close went on one server.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Ending {
    Left,
    Silent,
    Stalled,
}

/// Ends when a closing client should give a server up. The time by which this thread is late does not count.
async fn patience(counters: &ServerCounters, listener: &ServerListener) -> Ending {
    const LOOK: Duration = CLOSE_SILENCE.checked_div(10).unwrap();
    let step = if planted!("own-lateness-ends-a-close") { Duration::MAX } else { LOOK + LOOK / 4 };
    let mut waited = Silence::new(clock::now(), step);
    let (mut answered, mut moved, mut seen) = (Duration::ZERO, Duration::ZERO, 0);
    loop {
        sleep(LOOK).await;
        let (now, releasing) = (waited.look(clock::now()), counters.releasing.get());
        // A node that keeps crashing never becomes usable, so its answers count only for a while.
        let is_back = listener.is_resumed() && now < 2 * CLOSE_SILENCE;
        if is_back || counters.problem.load().is_none() {
            answered = now;
        }
        if std::mem::replace(&mut seen, releasing) != releasing {
            moved = now;
        }
        // A server that is still being opened has none of our pages, and at most an empty seat.
        if now >= answered + CLOSE_SILENCE || !listener.is_seated() && now >= CLOSE_SILENCE / 4 {
            return Ending::Silent;
        } else if now >= moved + CLOSE_STALL {
            return Ending::Stalled;
        }
    }
}

/// Tells waiting workers that the thread has ended, however it did.
struct Stopped<'a>(&'a Shared);

impl Drop for Stopped<'_> {
    fn drop(&mut self) {
        self.0.stopped.store(true, Release);
        self.0.close();
        self.0.calls.close();
    }
}
