//! Starts and stops a memory node.

use std::io;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use futures_util::future::select;
use keelring_verbs::NodeReport;
use rustix::process::{getpriority_process, setpriority_process};
use tokio::runtime::Builder;
use tokio::sync::{Notify, oneshot};
use tokio::task::{LocalSet, spawn_local};

use crate::tcp::acceptor::Acceptor;
use crate::{Config, Error, GOODBYE_POLL, Origin, STOP_NOTICE};

/// How long a node waits for its clients to hang up. A client that takes longer has let its validity window
/// close. So its transfers cannot take broken channels for a crash before it has read the goodbye.
const GOODBYE_WAIT: Duration = Duration::from_millis(850);

/// How often a node that cannot stop yet looks again.
const STAY_POLL: Duration = Duration::from_millis(250);

/// A running memory node. Dropping the node stops it at once, and leaves the region for the next node.
#[derive(Debug)]
pub struct Node {
    address: SocketAddr,
    origin: Origin,
    /// Asks the node to stop. The sender that it gets is dropped when it begins to.
    ask_to_stop: Option<oneshot::Sender<mpsc::Sender<()>>>,
    running: Option<(oneshot::Sender<()>, JoinHandle<()>)>,
}

impl Node {
    /// Opens the region and starts serving it over TCP.
    pub fn start(config: Config) -> Result<Self, Error> {
        Self::start_with(|goodbye| {
            let mut acceptor = Acceptor::open(config)?;
            Ok((acceptor.listener.address(), acceptor.origin, acceptor.must_stay(), async move {
                let notice = acceptor.give_notice(&goodbye);
                select(pin!(notice), pin!(acceptor.serve())).await;
                acceptor.say_goodbye().await;
            }))
        })
    }

    /// Gives the clients notice, says goodbye to them, and stops. Their transfers then wait a while for the next node.
    ///
    /// If the region's file was deleted and cannot be written back, the node has the only copy of its pages. It then
    /// goes on serving, and this call waits, until that has been put right.
    pub fn stop(mut self) {
        let (staying, has_begun) = mpsc::channel();
        drop(self.ask_to_stop.take().map(|ask| ask.send(staying)));
        _ = has_begun.recv();
        let began = Instant::now();
        while self.running.as_ref().is_some_and(|(_, thread)| !thread.is_finished())
            && began.elapsed() < STOP_NOTICE + GOODBYE_WAIT
        {
            thread::sleep(GOODBYE_POLL);
        }
    }

    /// Starts a node of any transport. `open` runs on the node's thread, inside a [`LocalSet`],
    /// and gives its address, its region's origin, a test of whether a stop must wait, and the future that serves until it is dropped.
    /// When `open`'s argument is notified, that future says goodbye, and ends once the clients have hung up.
    pub(crate) fn start_with<F: Future, S: Fn() -> bool + 'static>(
        open: impl FnOnce(Arc<Notify>) -> Result<(SocketAddr, Origin, S, F), Error> + Send + 'static,
    ) -> Result<Self, Error> {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let (ready, is_ready) = mpsc::channel();
        let (stop, stopped) = oneshot::channel();
        let ((ask_to_stop, asked), goodbye) = (oneshot::channel(), Arc::<Notify>::default());
        let thread = thread::Builder::new().name("memnode-listen".into()).spawn(move || {
            raise_priority();
            LocalSet::new().block_on(&runtime, async {
                match open(goodbye.clone()) {
                    Ok((address, origin, must_stay, serving)) => {
                        spawn_local(cue_goodbye(asked, must_stay, goodbye));
                        let _ = ready.send(Ok((address, origin)));
                        select(stopped, pin!(serving)).await;
                    }
                    Err(error) => drop(ready.send(Err(error))),
                }
            })
        })?;
        let (address, origin) = is_ready.recv().map_err(io::Error::other)??;
        Ok(Self { address, origin, ask_to_stop: Some(ask_to_stop), running: Some((stop, thread)) })
    }

    /// The address on which the node listens.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// Whether the node kept the region's contents.
    pub fn origin(&self) -> Origin {
        self.origin
    }
}

/// Begins the goodbye once the node has been asked to stop, and may.
async fn cue_goodbye(
    asked: oneshot::Receiver<mpsc::Sender<()>>,
    must_stay: impl Fn() -> bool,
    goodbye: Arc<Notify>,
) {
    let Ok(_staying) = asked.await else { return };
    if must_stay() {
        log::error!(
            "the stop waits, because it would lose the deleted region: {}. Kill the node only to give its pages up",
            NodeReport::STRANDED_ADVICE
        );
    }
    while must_stay() {
        tokio::time::sleep(STAY_POLL).await;
    }
    goodbye.notify_one();
}

impl Drop for Node {
    fn drop(&mut self) {
        if let Some((stop, thread)) = self.running.take() {
            drop(stop);
            let _ = thread.join();
        }
    }
}

/// A NIC does not wait for a core, so this thread and the workers that it starts take the highest
/// priority that the process may have. A client's background thread does the same, and a node that
/// shares a machine with clients must not rank below them.
fn raise_priority() {
    let thread = Some(rustix::thread::gettid());
    let Ok(nice) = getpriority_process(thread) else { return };
    _ = (-20..nice).find(|&higher| setpriority_process(thread, higher).is_ok());
}
