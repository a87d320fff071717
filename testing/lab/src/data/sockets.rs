//! The least that TCP allows: blocking sockets, a thread at each end, and no copy but the kernel's.
//!
//! A connection begins with the number of objects and their size. A request is an object's number,
//! doubled, plus one for a write, and then a write's bytes. The answer to a write is one byte.

use std::io::{self, BufRead, BufReader, IoSlice, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::path::Path;
use std::process::{Command, Stdio};

use anyhow::Result;
use keelring_harness::Process;
use keelring_verbs::tcp::unpace_loopback;
use rustix::net::{self, AddressFamily, SocketFlags, SocketType};

use super::{Objects, Store};

/// The hidden subcommand of `keelring-lab` that runs [`serve`].
pub const SUBCOMMAND: &str = "socket-server";

/// Prints an address, and serves there until the process is killed.
pub fn serve() -> Result<()> {
    let listener = TcpListener::bind("127.0.0.1:0")?;
    unpace_loopback(&listener, listener.local_addr()?);
    println!("{}", listener.local_addr()?);
    loop {
        let (socket, _) = listener.accept()?;
        std::thread::spawn(move || answer(socket));
    }
}

fn answer(mut socket: TcpStream) -> io::Result<()> {
    socket.set_nodelay(true)?;
    let next = |socket: &mut TcpStream| {
        let mut word = [0; 8];
        socket.read_exact(&mut word).map(|()| u64::from_le_bytes(word) as usize)
    };
    let (count, len) = (next(&mut socket)?, next(&mut socket)?);
    let mut memory = vec![0; count * len];
    loop {
        let request = next(&mut socket)?;
        let object = &mut memory[request / 2 * len..][..len];
        if request % 2 == 1 {
            socket.read_exact(object)?;
            socket.write_all(&[0])?;
        } else {
            socket.write_all(object)?;
        }
    }
}

pub(super) struct Sockets(Vec<(String, Process)>);

impl Sockets {
    pub fn start(program: &Path, servers: usize) -> Result<Sockets> {
        let start = |_| {
            let mut command = Command::new(program);
            command.arg(SUBCOMMAND).stdout(Stdio::piped());
            let (mut server, mut address) = (Process::spawn_server(command, false)?, String::new());
            BufReader::new(server.child().stdout.as_mut().expect("it is piped"))
                .read_line(&mut address)?;
            Ok((address.trim().to_owned(), server))
        };
        (0..servers).map(start).collect::<Result<_>>().map(Sockets)
    }
}

impl Store for Sockets {
    fn objects(&self, count: usize, len: usize) -> Result<Box<dyn Objects + '_>> {
        let sizes = [count.div_ceil(self.0.len()) as u64, len as u64].map(u64::to_le_bytes);
        let open = |(address, _): &(String, _)| {
            let mut socket = connect(address)?;
            socket.write_all(sizes.as_flattened()).map(|()| socket)
        };
        Ok(Box::new(Pipelined(SocketRequests(self.0.iter().map(open).collect::<io::Result<_>>()?))))
    }
}

struct SocketRequests(Vec<TcpStream>);

impl Requests for SocketRequests {
    fn send(&mut self, object: usize, from: Option<&[u8]>) -> Result<()> {
        let servers = self.0.len();
        let request = ((object / servers * 2) as u64 + u64::from(from.is_some())).to_le_bytes();
        Ok(send(&self.0[object % servers], [&request, from.unwrap_or_default()])?)
    }

    fn receive(&mut self, object: usize, into: Option<&mut [u8]>) -> Result<()> {
        Ok((&self.0[object % self.0.len()]).read_exact(into.unwrap_or(&mut [0]))?)
    }
}

/// A protocol whose servers answer each connection's requests in order.
pub(super) trait Requests {
    /// Sends a write of these bytes, or a read if there are none.
    fn send(&mut self, object: usize, from: Option<&[u8]>) -> Result<()>;

    /// Receives the answer to a read into this buffer, or to a write if there is none.
    fn receive(&mut self, object: usize, into: Option<&mut [u8]>) -> Result<()>;
}

/// Keeps several requests in flight by sending them all before it receives any answer.
pub(super) struct Pipelined<R>(pub R);

impl<R: Requests> Objects for Pipelined<R> {
    fn write(&mut self, object: usize, from: &[u8]) -> Result<()> {
        self.write_all(&[object], from)
    }

    fn read(&mut self, object: usize, into: &mut [u8]) -> Result<()> {
        self.read_all(&[object], into)
    }

    fn write_all(&mut self, objects: &[usize], from: &[u8]) -> Result<()> {
        let mut parts = objects.iter().zip(from.chunks(from.len() / objects.len()));
        parts.try_for_each(|(&object, from)| self.0.send(object, Some(from)))?;
        objects.iter().try_for_each(|&object| self.0.receive(object, None))
    }

    fn read_all(&mut self, objects: &[usize], into: &mut [u8]) -> Result<()> {
        objects.iter().try_for_each(|&object| self.0.send(object, None))?;
        let mut parts = objects.iter().zip(into.chunks_mut(into.len() / objects.len()));
        parts.try_for_each(|(&object, into)| self.0.receive(object, Some(into)))
    }
}

pub(super) fn connect(address: &str) -> io::Result<TcpStream> {
    let address: SocketAddr = address.parse().map_err(io::Error::other)?;
    let socket =
        net::socket_with(AddressFamily::INET, SocketType::STREAM, SocketFlags::CLOEXEC, None)?;
    unpace_loopback(&socket, address);
    net::connect(&socket, &address)?;
    let socket = TcpStream::from(socket);
    socket.set_nodelay(true).map(|()| socket)
}

/// Sends the parts in as few system calls as the socket allows.
pub(super) fn send<const N: usize>(mut socket: &TcpStream, parts: [&[u8]; N]) -> io::Result<()> {
    let mut parts = parts.map(IoSlice::new);
    let mut left = &mut parts[..];
    while !left.is_empty() {
        let sent = socket.write_vectored(left)?;
        IoSlice::advance_slices(&mut left, sent);
    }
    Ok(())
}
