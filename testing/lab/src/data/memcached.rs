//! Objects in memcached, through its text protocol. A value is received straight into the caller's
//! buffer, but for its first few kilobytes, so the client is as lean as the one for plain sockets.

use std::io::{BufRead, BufReader, Read};
use std::net::TcpStream;
use std::process::Command;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use keelring_harness::{Process, free_address};

use super::sockets::{Pipelined, Requests, connect, send};
use super::{Objects, Store};

/// Far more than a case holds, so that nothing is evicted although each size has its own slabs.
const MEMORY_MIB: &str = "4096";

pub(super) struct Memcached {
    servers: Vec<(String, Process)>,
    /// How many threads have objects. Each takes the next number for its keys.
    users: AtomicUsize,
}

impl Memcached {
    pub fn start(servers: usize) -> Result<Memcached> {
        let start = |_| {
            let (address, mut command) = (free_address(None)?, Command::new("memcached"));
            let (host, port) = address.rsplit_once(':').expect("an address has a port");
            command.args([
                "-l", host, "-p", port, "-U", "0", "-m", MEMORY_MIB, "-I", "16m", "-u", "root",
            ]);
            let server = Process::spawn_server(command, false)
                .context("install memcached, or leave it out with --systems")?;
            let began = Instant::now();
            while connect(&address).is_err() {
                ensure!(began.elapsed() < Duration::from_secs(10), "memcached did not start");
                std::thread::sleep(Duration::from_millis(10));
            }
            Ok((address, server))
        };
        Ok(Memcached { servers: (0..servers).map(start).collect::<Result<_>>()?, users: 0.into() })
    }
}

impl Store for Memcached {
    fn objects(&self, _: usize, _: usize) -> Result<Box<dyn Objects + '_>> {
        let open = |(address, _): &(String, _)| connect(address).map(BufReader::new);
        let sockets = self.servers.iter().map(open).collect::<std::io::Result<_>>()?;
        let user = self.users.fetch_add(1, Relaxed);
        Ok(Box::new(Pipelined(Keys { store: self, sockets, user, line: String::new() })))
    }
}

struct Keys<'a> {
    store: &'a Memcached,
    sockets: Vec<BufReader<TcpStream>>,
    user: usize,
    line: String,
}

impl Requests for Keys<'_> {
    fn send(&mut self, object: usize, from: Option<&[u8]>) -> Result<()> {
        let (socket, user) = (self.sockets[object % self.sockets.len()].get_ref(), self.user);
        Ok(match from {
            Some(from) => {
                let command = format!("set {user}:{object} 0 0 {}\r\n", from.len());
                send(socket, [command.as_bytes(), from, b"\r\n"])
            }
            None => send(socket, [format!("get {user}:{object}\r\n").as_bytes()]),
        }?)
    }

    fn receive(&mut self, object: usize, into: Option<&mut [u8]>) -> Result<()> {
        let socket = &mut self.sockets[object % self.store.servers.len()];
        self.line.clear();
        socket.read_line(&mut self.line)?;
        let expected = if into.is_some() { "VALUE " } else { "STORED" };
        ensure!(self.line.starts_with(expected), "memcached answered {:?}", self.line);
        if let Some(into) = into {
            socket.read_exact(into)?;
            socket.read_exact(&mut [0; b"\r\nEND\r\n".len()])?;
        }
        Ok(())
    }
}

impl Drop for Keys<'_> {
    /// The next case's threads then get the same keys, and replace these values.
    fn drop(&mut self) {
        self.store.users.fetch_sub(1, Relaxed);
    }
}
