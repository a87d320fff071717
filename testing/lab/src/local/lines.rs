//! A line to each agent on this machine: orders go down it, and messages come up.
//!
//! Agents share nothing on the way. One log file for all was simpler, but thousands of starved
//! threads then queued for its lock, and stalled the load that they were measuring.

use std::collections::HashMap;
use std::io::{self, Write};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;

use keelring_check::ClientId;
use rustix::buffer::spare_capacity;
use rustix::event::Timespec;
use rustix::event::epoll::{self, CreateFlags, EventData, EventFlags};
use rustix::io::Errno;
use rustix::net::{RecvFlags, recv};
use serde::Serialize;

use crate::agent::Message;

pub(crate) struct Lines {
    epoll: OwnedFd,
    open: HashMap<ClientId, Line>,
}

struct Line {
    socket: UnixStream,
    /// The start of a message.
    partial: Vec<u8>,
}

impl Lines {
    pub(crate) fn new() -> io::Result<Self> {
        Ok(Self { epoll: epoll::create(CreateFlags::CLOEXEC)?, open: HashMap::new() })
    }

    /// Opens a line, and gives the agent's end. What the agent has sent can still be read after the
    /// agent has died.
    pub(crate) fn open(&mut self, client: ClientId) -> io::Result<OwnedFd> {
        let (socket, far_end) = UnixStream::pair()?;
        epoll::add(&self.epoll, &socket, EventData::new_u64(client.into()), EventFlags::IN)?;
        self.open.insert(client, Line { socket, partial: Vec::new() });
        Ok(far_end.into())
    }

    /// Sends to an agent, unless it has died.
    pub(crate) fn tell(&mut self, client: ClientId, what: &impl Serialize) {
        let text = serde_json::to_string(what).expect("orders are plain data") + "\n";
        if let Some(line) = self.open.get_mut(&client) {
            _ = line.socket.write_all(text.as_bytes());
        }
    }

    /// Every whole message that has been sent and not yet read.
    pub(crate) fn read(&mut self) -> io::Result<Vec<(ClientId, Message)>> {
        let (mut ready, mut messages) = (Vec::with_capacity(self.open.len() + 1), Vec::new());
        epoll::wait(&self.epoll, spare_capacity(&mut ready), Some(&Timespec::default()))?;
        for client in ready.iter().map(|event| event.data.u64() as ClientId) {
            let line = self.open.get_mut(&client).expect("only open lines are watched");
            let is_open = line.fill();
            let whole = line.partial.iter().rposition(|&byte| byte == b'\n').map_or(0, |at| at + 1);
            for message in serde_json::Deserializer::from_slice(&line.partial[..whole]).into_iter()
            {
                messages.push((client, message?));
            }
            line.partial.drain(..whole);
            // What is left then was cut short by a SIGKILL.
            if !is_open {
                epoll::delete(&self.epoll, &line.socket)?;
                self.open.remove(&client);
            }
        }
        Ok(messages)
    }
}

impl Line {
    /// Reads what there is, and says whether more may follow.
    fn fill(&mut self) -> bool {
        loop {
            self.partial.reserve(4096);
            match recv(&self.socket, spare_capacity(&mut self.partial), RecvFlags::DONTWAIT) {
                Ok((1.., _)) | Err(Errno::INTR) => {}
                Err(Errno::AGAIN) => return true,
                Ok(_) | Err(_) => return false,
            }
        }
    }
}
