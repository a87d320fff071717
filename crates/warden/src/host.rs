//! What a warden needs from its machine, which is real or simulated.
//!
//! `openraft` asks for the time through functions without arguments, so each task's host is kept
//! in a variable of the thread while that task runs.

use std::cell::RefCell;
use std::future::poll_fn;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use keelring_protocol::Instant;
use keelring_protocol::council::{self, Reach, Sight};
use keelring_verbs::Pending;
use tokio::sync::oneshot;

/// A warden's process.
pub trait Host {
    /// Its clock, and its ways to the servers and to other wardens.
    fn reach(&self) -> &dyn Reach;

    /// Starts a task on this thread.
    fn spawn(&self, task: Pending<'static, ()>);

    /// Runs work that waits for the disk, after all earlier such work, and not on this thread.
    fn offload(&self, work: Box<dyn FnOnce() + Send>);

    /// What its failure detectors have found on the servers. They watch every server anyway, so this costs no verb.
    fn sight(&self) -> Sight;
}

thread_local!(static HOST: RefCell<Option<Rc<dyn Host>>> = const { RefCell::new(None) });

/// Runs `task` with `host` as its machine.
pub async fn hosted<T>(host: Rc<dyn Host>, task: impl Future<Output = T>) -> T {
    let mut task = pin!(task);
    poll_fn(|context| {
        let outer = HOST.replace(Some(host.clone()));
        let outcome = task.as_mut().poll(context);
        HOST.set(outer);
        outcome
    })
    .await
}

pub fn host() -> Rc<dyn Host> {
    HOST.with_borrow(|host| host.clone().expect("every task of a warden is hosted"))
}

pub fn now() -> Instant {
    host().reach().runtime().now()
}

/// A random number that is not zero.
pub fn random() -> u64 {
    1 + host().reach().runtime().random(u64::MAX)
}

pub async fn sleep_until(deadline: Instant) {
    host().reach().runtime().sleep_until(deadline).await;
}

pub async fn sleep(span: Duration) {
    sleep_until(now() + span).await;
}

pub async fn within<T>(patience: Duration, task: impl Future<Output = T>) -> Option<T> {
    council::within(host().reach().runtime(), patience, task).await
}

/// Starts a task. The receiver gives an error if that task panics.
pub fn spawn<T: 'static>(task: impl Future<Output = T> + 'static) -> oneshot::Receiver<T> {
    let (sender, receiver) = oneshot::channel();
    host().spawn(Box::pin(hosted(host(), async { drop(sender.send(task.await)) })));
    receiver
}
