//! A TCP relay in front of a memory node. Its faults are on the wire, so the transport's own
//! timeouts and handshakes meet them too.

use std::io;
use std::net::Shutdown;
use std::ops::Range;
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, watch};
use tokio::time::Instant;

use crate::process::{SERVER_PRIORITY, promote};

/// The reads that may be in flight in one direction of a connection, and the size of each.
const CHUNKS_MAX: usize = 1024;
const CHUNK_LEN: usize = 16 << 10;

/// A relay, whose thread lasts as long as the process.
///
/// Connections are numbered in the order of arrival, so a lone client's session is number zero.
#[derive(Clone, Debug)]
pub struct Relay {
    address: String,
    state: watch::Sender<State>,
}

#[derive(Debug, Default)]
struct State {
    /// The client's end of each connection, until the connection has drained.
    clients: Vec<Option<std::net::TcpStream>>,
    refused: Range<usize>,
    held: Range<usize>,
    round_trip: Duration,
    drained: usize,
}

impl Relay {
    /// Starts a relay to the node at this address.
    ///
    /// # Panics
    ///
    /// It cannot listen on loopback.
    pub fn start(node: &str) -> Relay {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let relay = Relay { address, state: watch::Sender::default() };
        let accepting = relay.clone().accept(listener, node.to_owned());
        std::thread::spawn(move || {
            // A network does not wait for the test's own threads, and neither does a node.
            promote(rustix::thread::gettid(), SERVER_PRIORITY);
            runtime.block_on(accepting)
        });
        relay
    }

    /// Where clients reach it.
    pub fn address(&self) -> &str {
        &self.address
    }

    /// Adds this much to the round trip of all that is sent from now on.
    pub fn delay(&self, round_trip: Duration) {
        self.state.send_modify(|state| state.round_trip = round_trip);
    }

    /// Closes these connections as they arrive, as a node does whose port is flooded.
    pub fn refuse(&self, connections: Range<usize>) {
        self.state.send_modify(|state| state.refused = connections);
    }

    /// Keeps what these connections send in the network, and lets all others go on.
    pub fn hold(&self, connections: Range<usize>) {
        self.state.send_modify(|state| state.held = connections);
    }

    /// Ends a connection for its client. What the client has sent still reaches the node.
    pub fn reset(&self, connection: usize) {
        if let Some(client) = &self.state.borrow().clients[connection] {
            _ = client.shutdown(Shutdown::Both);
        }
    }

    /// How many connections have arrived.
    pub fn connections(&self) -> usize {
        self.state.borrow().clients.len()
    }

    /// How many connections have ended, after all that they sent has been passed on.
    pub fn drained(&self) -> usize {
        self.state.borrow().drained
    }

    async fn accept(self, listener: TcpListener, node: String) {
        loop {
            let accepted = listener.accept().await.and_then(|(client, _)| duplicate(client));
            let Ok((client, copy)) = accepted else {
                tokio::time::sleep(Duration::from_millis(10)).await;
                continue;
            };
            let (relay, node, number) = (self.clone(), node.clone(), self.connections());
            let is_refused = self.state.borrow().refused.contains(&number);
            self.state.send_modify(|state| state.clients.push(Some(copy)));
            tokio::spawn(async move {
                let has_drained = !is_refused && relay.join(client, &node, number).await.is_ok();
                relay.state.send_modify(|state| {
                    state.clients[number] = None;
                    state.drained += usize::from(has_drained);
                });
            });
        }
    }

    async fn join(&self, client: TcpStream, node: &str, number: usize) -> io::Result<()> {
        let node = TcpStream::connect(node).await?;
        client.set_nodelay(true)?;
        node.set_nodelay(true)?;
        let ((from_client, to_client), (from_node, to_node)) =
            (client.into_split(), node.into_split());
        let relay = self.clone();
        let answering = tokio::spawn(async move {
            relay.carry(from_node, to_client, None).await;
            relay.reset(number);
        });
        self.carry(from_client, to_node, Some(number)).await;
        Ok(answering.await?)
    }

    /// Carries one direction to its end. Nothing overtakes, and the end of the stream is delayed like
    /// its bytes. `requests_of` names the connection if this is the direction that can be held.
    async fn carry(
        &self,
        mut from: OwnedReadHalf,
        mut to: OwnedWriteHalf,
        requests_of: Option<usize>,
    ) {
        let (sender, mut in_flight) = mpsc::channel::<(Instant, Vec<u8>)>(CHUNKS_MAX);
        let delivering = tokio::spawn(async move {
            while let Some((due, bytes)) = in_flight.recv().await {
                if due > Instant::now() {
                    tokio::time::sleep_until(due).await;
                }
                _ = to.write_all(&bytes).await;
            }
        });
        let (mut buffer, mut state) = (vec![0; CHUNK_LEN], self.state.subscribe());
        loop {
            let len = from.read(&mut buffer).await.unwrap_or(0);
            let may_go =
                |state: &State| len == 0 || requests_of.is_none_or(|it| !state.held.contains(&it));
            let round_trip = state.wait_for(may_go).await.expect("we are a sender").round_trip;
            _ = sender.send((Instant::now() + round_trip / 2, buffer[..len].to_vec())).await;
            if len == 0 {
                break;
            }
        }
        drop(sender);
        _ = delivering.await;
    }
}

/// A socket, and a second handle through which any thread can shut it down.
fn duplicate(socket: TcpStream) -> io::Result<(TcpStream, std::net::TcpStream)> {
    let socket = socket.into_std()?;
    let copy = socket.try_clone()?;
    Ok((TcpStream::from_std(socket)?, copy))
}
