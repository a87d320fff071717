//! A TCP relay in front of a memory node, which can refuse, hold up or reset single connections.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::ops::Range;
use std::sync::{Arc, Condvar, Mutex};
use std::thread::spawn;

use keelring::{Client, Intercept, Options};

use crate::fixture::{Fixture, TIMEOUT};

impl Fixture {
    /// A client that reaches the first server through a relay.
    pub fn relayed_client(&self, intercept: Option<Intercept>) -> (Relay, Client) {
        let (relay, mut pool) = (Relay::start(&self.pool.servers[0]), self.pool.clone());
        pool.servers[0] = relay.address.clone();
        let options = Options::default().with_deadline(TIMEOUT).with_intercept(intercept);
        (relay, Client::connect(&pool, options).unwrap())
    }
}

/// Connections are numbered in the order of arrival, so a lone client's session is number zero.
#[derive(Clone)]
pub struct Relay {
    address: String,
    shared: Arc<(Mutex<State>, Condvar)>,
}

#[derive(Default)]
struct State {
    clients: Vec<TcpStream>,
    refused: Range<usize>,
    held: Range<usize>,
    /// How many connections have ended, after all that they sent has been passed on.
    drained: usize,
}

impl Relay {
    pub fn start(node: &str) -> Relay {
        let (listener, node) = (TcpListener::bind("127.0.0.1:0").unwrap(), node.to_owned());
        let address = listener.local_addr().unwrap().to_string();
        let relay = Relay { address, shared: Arc::default() };
        let this = relay.clone();
        spawn(move || listener.incoming().for_each(|client| this.accept(client.unwrap(), &node)));
        relay
    }

    /// Closes these connections as they arrive, as a node does whose port is flooded.
    pub fn refuse(&self, connections: Range<usize>) {
        self.shared.0.lock().unwrap().refused = connections;
    }

    /// Keeps what these connections send in the network, and lets all others go on.
    pub fn hold(&self, connections: Range<usize>) {
        self.shared.0.lock().unwrap().held = connections;
        self.shared.1.notify_all();
    }

    pub fn reset(&self, connection: usize) {
        self.shared.0.lock().unwrap().clients[connection].shutdown(Shutdown::Both).unwrap();
    }

    pub fn connections(&self) -> usize {
        self.shared.0.lock().unwrap().clients.len()
    }

    pub fn drained(&self) -> usize {
        self.shared.0.lock().unwrap().drained
    }

    fn accept(&self, mut client: TcpStream, node: &str) {
        let mut state = self.shared.0.lock().unwrap();
        let number = state.clients.len();
        state.clients.push(client.try_clone().unwrap());
        let node = TcpStream::connect(node).ok().filter(|_| !state.refused.contains(&number));
        let Some(mut node) = node else { return drop(client.shutdown(Shutdown::Both)) };
        [&client, &node].iter().for_each(|socket| socket.set_nodelay(true).unwrap());
        let (mut back, mut answers) = (client.try_clone().unwrap(), node.try_clone().unwrap());
        let answering = spawn(move || {
            let mut bytes = vec![0; 1 << 16];
            while let Ok(len @ 1..) = answers.read(&mut bytes) {
                _ = back.write_all(&bytes[..len]);
            }
            _ = back.shutdown(Shutdown::Both);
        });
        let shared = self.shared.clone();
        spawn(move || {
            let mut bytes = vec![0; 1 << 16];
            while let Ok(len @ 1..) = client.read(&mut bytes) {
                let state = shared.0.lock().unwrap();
                drop(shared.1.wait_while(state, |state| state.held.contains(&number)));
                _ = node.write_all(&bytes[..len]);
            }
            _ = node.shutdown(Shutdown::Write);
            answering.join().unwrap();
            shared.0.lock().unwrap().drained += 1;
        });
    }
}
