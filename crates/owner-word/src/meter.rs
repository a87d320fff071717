//! Counts what a process posts, in the same way for the library and for the prototype.

use std::rc::Rc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use keelring_verbs::{
    Batch, Challenge, ConnectError, Fabric, Greeting, InDoubt, Pending, Queue, Replies, Session,
};

/// Verbs of all kinds.
pub static VERBS: AtomicU64 = AtomicU64::new(0);
/// CASes and FAAs.
pub static ATOMICS: AtomicU64 = AtomicU64::new(0);
/// Bytes written and fetched, without headers.
pub static BYTES: AtomicU64 = AtomicU64::new(0);

/// Counts what goes through a fabric.
pub fn wrap(_server: usize, fabric: Box<dyn Fabric>) -> Box<dyn Fabric> {
    Box::new(Metered(fabric))
}

struct Metered<T>(T);

impl Fabric for Metered<Box<dyn Fabric>> {
    fn connect(&self) -> Pending<'_, Result<Rc<dyn Session>, ConnectError>> {
        Box::pin(async { Ok(Rc::new(Metered(self.0.connect().await?)) as _) })
    }
}

impl Session for Metered<Rc<dyn Session>> {
    fn greeting(&self) -> Greeting {
        self.0.greeting()
    }

    fn post(&self, queue: Queue, batch: Batch) -> Pending<'_, Result<Replies, InDoubt>> {
        let atomics = batch.verbs().iter().filter(|verb| verb.op.is_atomic()).count();
        VERBS.fetch_add(batch.verbs().len() as u64, Relaxed);
        ATOMICS.fetch_add(atomics as u64, Relaxed);
        BYTES.fetch_add((batch.payload().len() + batch.reply_len()) as u64, Relaxed);
        self.0.post(queue, batch)
    }

    fn challenge(&self) -> Challenge {
        self.0.challenge()
    }

    fn echo(&self, challenge: Challenge) {
        self.0.echo(challenge);
    }

    fn end(&self) {
        self.0.end();
    }
}
