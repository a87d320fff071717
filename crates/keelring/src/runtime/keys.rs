//! Follows a change of the pool's key.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use keelring_protocol::Background;
use keelring_verbs::event_loop::sleep;
use keelring_verbs::{Dialer, shield_log};
use tokio::sync::oneshot;

use super::OsRuntime;
use crate::Pool;
use crate::shared::Shared;

/// The least time between two readings of the pool file. A node that refuses our keys does so
/// several times a second.
const RELOAD_GAP: Duration = Duration::from_millis(500);

/// An unusual size, so that the C library keeps this stack for our next thread. Starting that
/// thread then maps no memory, which the background thread must never do.
const STACK_LEN: usize = 384 << 10;

/// Reloads the keys whenever the protocol calls for that. A file system can hang, so the file is
/// read on another thread. That thread is short-lived, since a machine may run very many clients.
pub(super) async fn follow(shared: Arc<Shared>, background: Background) {
    while shared.pool.load().has_key_file() {
        background.keys_wanted().await;
        let (pool, (running, ended)) = (shared.pool.load_full(), oneshot::channel::<()>());
        let thread = std::thread::Builder::new().name("keelring-keys".into()).stack_size(STACK_LEN);
        let started = thread.spawn(move || {
            reload(&pool, true);
            drop(running);
        });
        if let Err(error) = started {
            shield_log(|| {
                log::warn!("cannot start a thread to read the pool file's keys: {error}")
            });
        }
        _ = ended.await;
        sleep(RELOAD_GAP).await;
    }
}

/// Reads the pool file's keys again. If they have changed, or if we were asked and a change is
/// under way, shows every node the newest key, so that it keeps our sessions when the old key goes.
pub(crate) fn reload(pool: &Pool, was_asked: bool) {
    let has_changed = pool.reload_keys().unwrap_or_else(|error| {
        shield_log(|| log::debug!("keeping the keys as they are: {error:#}"));
        false
    });
    let keyring = pool.keyring();
    if (has_changed || was_asked && keyring.keys().old.is_some())
        && let Ok(runtime) = OsRuntime::new()
    {
        let show = async |server: usize| {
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
