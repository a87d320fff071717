//! Follows the pool file's keys, its rule for TLS, and its list of wardens.

use std::future::pending;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{Either, join_all, select};
use keelring_protocol::{Background, DialQueue, DialReason};
use keelring_verbs::Dialer;
use keelring_verbs::event_loop::sleep;
use tokio::sync::oneshot;

use super::file_watch::{FileWatch, Trail};
use super::{OsRuntime, machine, pleas};
use crate::Pool;
use crate::os::log_queue::relay_log;
use crate::shared::Shared;

/// The least time between two readings of the pool file. A node that refuses our keys does so
/// several times a second.
const RELOAD_GAP: Duration = Duration::from_millis(500);

/// An unusual size, so that the C library keeps this stack for our next thread. Starting that
/// thread then maps no memory, which the background thread must never do.
const STACK_LEN: usize = 384 << 10;

/// Why the pool file is read.
#[derive(PartialEq, Eq)]
enum Cause {
    Asked,
    OldKey,
    Isolated,
    Changed,
}

/// Reads the pool file's keys whenever the protocol calls for that, and each second while there is an old key, since
/// nobody refuses a client that has both. A client that is cut off from everybody reads only the wardens, since its file
/// may be older than its keys. For the same reason, a file that has merely changed counts only if it demands TLS.
/// Without such a cause, the file is left alone.
pub(super) async fn follow(shared: Arc<Shared>, background: Background, pleas: Rc<pleas::Dialer>) {
    // Several clients may share one keyring, and each must show new keys to its own servers.
    let mut keys = shared.pool.load().keyring().keys();
    let mut file = FileWatch::new(shared.pool.load().key_path().map(Into::into));
    if file.has_link() {
        let pool = shared.pool.load_full();
        file.trail = on_a_thread(move || pool.key_path().map(Trail::of)).await.unwrap_or_default();
    }
    while shared.pool.load().has_key_file() {
        let has_old_key = shared.pool.load().keyring().keys().old.is_some();
        let tick =
            pin!(async { if has_old_key { sleep(RELOAD_GAP).await } else { pending().await } });
        let cause = {
            let (isolated, changed) = (pin!(pleas.isolated.notified()), pin!(file.changed()));
            match select(select(background.keys_wanted(), isolated), select(tick, changed)).await {
                Either::Left((Either::Left(_), _)) => Cause::Asked,
                Either::Left((Either::Right(_), _)) => Cause::Isolated,
                Either::Right((Either::Left(_), _)) => Cause::OldKey,
                Either::Right((Either::Right(_), _)) => Cause::Changed,
            }
        };
        let pool = shared.pool.load_full();
        match cause {
            Cause::Asked | Cause::OldKey => _ = on_a_thread(move || take_keys(&pool)).await,
            Cause::Changed => {
                let read = move || {
                    let trail = pool.key_path().map(Trail::of);
                    _ = pool.reload_demand_for_tls();
                    trail
                };
                if let Some(trail) = on_a_thread(read).await {
                    file.trail = trail;
                }
            }
            Cause::Isolated => {
                let read = move || Some(pool.read_again().ok()??.wardens);
                if let Some(wardens) = on_a_thread(read).await {
                    pleas.listed.replace(wardens);
                }
            }
        }
        let pool = shared.pool.load_full();
        let earlier = std::mem::replace(&mut keys, pool.keyring().keys());
        if must_show(&pool, keys != earlier, cause == Cause::Asked) {
            // Any other node will see the keys when we next connect.
            let show = async |server: usize| {
                background.await_spare_dial().await;
                show_keys(&pool, server).await;
            };
            let servers = background.sessions().filter(|&it| pool.address(it).is_some());
            join_all(servers.map(show)).await;
        }
        sleep(RELOAD_GAP).await;
    }
}

/// A file system can hang, so the file is read on another thread. That thread is short-lived, since a machine may run
/// very many clients.
async fn on_a_thread<T: Send + 'static>(
    read: impl FnOnce() -> Option<T> + Send + 'static,
) -> Option<T> {
    let (tell, told) = oneshot::channel();
    let thread = keelring_verbs::threads::with_stack(STACK_LEN).name("keelring-keys".into());
    if let Err(error) = thread.spawn(move || _ = tell.send(read())) {
        relay_log!(Warn, "cannot start a thread to read the pool file: {error}");
    }
    told.await.ok().flatten()
}

/// Says whether the keys have changed, unless the file is unreadable or another pool's.
fn take_keys(pool: &Pool) -> Option<bool> {
    let complain = |error: &_| relay_log!(Debug, "keeping the keys as they are: {error:#}");
    pool.reload_keys().inspect_err(complain).ok()
}

/// The nodes must see keys that have changed, and see them again if we were asked after an earlier change.
fn must_show(pool: &Pool, has_changed: bool, was_asked: bool) -> bool {
    has_changed || was_asked && pool.keyring().has_seen_a_change()
}

/// The node then keeps our sessions when the old key goes, and can tell an operator whether we still trust that key.
async fn show_keys(pool: &Pool, server: usize) {
    let dialer = Dialer::new(pool.servers[server].clone(), pool.keyring());
    _ = dialer.for_server(server).on_machine(pool.machine(server)).report().await;
}

/// Reads a warden's keys again, and shows them to every node if that is due.
pub(crate) fn reload(pool: &Pool, was_asked: bool) {
    if must_show(pool, take_keys(pool) == Some(true), was_asked)
        && let Ok(runtime) = OsRuntime::new()
    {
        let (dials, clock) = (DialQueue::default(), machine(0, 0, Arc::default()));
        let show = async |server: usize| {
            dials.turn(&*clock, DialReason::Chance).await;
            show_keys(pool, server).await;
        };
        // A node that is down will see the key when we next connect.
        runtime.block_on(join_all(pool.numbers().map(show)));
    }
}
