//! Follows a change of the pool's key.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{Either, join_all, select};
use keelring_protocol::{Background, DialQueue, DialReason};
use keelring_verbs::Dialer;
use keelring_verbs::event_loop::sleep;
use tokio::sync::oneshot;

use super::{OsRuntime, machine};
use crate::Pool;
use crate::os::log_queue::relay_log;
use crate::shared::Shared;

/// The least time between two readings of the pool file. A node that refuses our keys does so
/// several times a second.
const RELOAD_GAP: Duration = Duration::from_millis(500);

/// An unusual size, so that the C library keeps this stack for our next thread. Starting that
/// thread then maps no memory, which the background thread must never do.
const STACK_LEN: usize = 384 << 10;

/// Reloads the keys whenever the protocol calls for that, and each second while there is an old key,
/// since nobody refuses a client that has both. A file system can hang, so the file is
/// read on another thread. That thread is short-lived, since a machine may run very many clients.
pub(super) async fn follow(shared: Arc<Shared>, background: Background) {
    while shared.pool.load().has_key_file() {
        let (wanted, has_old_key) =
            (background.keys_wanted(), shared.pool.load().keyring().keys().old.is_some());
        let was_asked = if has_old_key {
            matches!(select(wanted, pin!(sleep(RELOAD_GAP))).await, Either::Left(_))
        } else {
            wanted.await;
            true
        };
        let (pool, (running, ended)) = (shared.pool.load_full(), oneshot::channel::<()>());
        let thread = keelring_verbs::threads::with_stack(STACK_LEN).name("keelring-keys".into());
        let started = thread.spawn(move || {
            reload(&pool, was_asked);
            drop(running);
        });
        if let Err(error) = started {
            relay_log!(Warn, "cannot start a thread to read the pool file's keys: {error}");
        }
        _ = ended.await;
        sleep(RELOAD_GAP).await;
    }
}

/// Reads the pool file's keys again. If they have changed, or if we were asked after an earlier
/// change, shows them to every node. It then keeps our sessions when the old key goes, and can tell an
/// operator whether we still trust that key.
pub(crate) fn reload(pool: &Pool, was_asked: bool) {
    let has_changed = pool.reload_keys().unwrap_or_else(|error| {
        relay_log!(Debug, "keeping the keys as they are: {error:#}");
        false
    });
    let keyring = pool.keyring();
    if (has_changed || was_asked && keyring.has_seen_a_change())
        && let Ok(runtime) = OsRuntime::new()
    {
        let (dials, clock) = (DialQueue::default(), machine(0, 0, Arc::default()));
        let show = async |server: usize| {
            dials.turn(&*clock, DialReason::Chance).await;
            Dialer::new(pool.servers[server].clone(), keyring.clone())
                .for_server(server)
                .on_machine(pool.machine(server))
                .report()
                .await
        };
        // A node that is down will see the key when we next connect.
        runtime.block_on(join_all(pool.numbers().map(show)));
    }
}
