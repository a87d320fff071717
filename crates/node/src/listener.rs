//! Accepts connections, and lets through those that prove the key.

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use keelring_verbs::handshake::{self, Hello};
use keelring_verbs::{Key, SILENCE_MAX};
use rustix::net::sockopt;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::mpsc;
use tokio::task::AbortHandle;
use tokio::time::{sleep, timeout};

use crate::{Error, retry_while};

/// A whole fleet may connect at once. The kernel cuts this down to `net.core.somaxconn`.
const BACKLOG: u32 = 65_535;
const STRANGERS_MAX: u64 = 4096;
const HANDSHAKE_MAX: Duration = SILENCE_MAX.saturating_mul(3);

/// A listening socket. Peers without the key can hold at most a quarter of the process's
/// descriptors, for a few seconds, and the oldest makes way for a newcomer.
#[derive(Debug)]
pub struct Listener {
    address: SocketAddr,
    proven: mpsc::UnboundedReceiver<(TcpStream, Hello)>,
    acceptor: AbortHandle,
}

impl Listener {
    /// Listens, inside a tokio runtime, and raises the limit on open files as far as is allowed.
    pub fn open(address: SocketAddr, key: Key) -> Result<Self, Error> {
        let listen = || {
            let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
            socket.set_reuseaddr(true)?;
            socket.bind(address)?;
            Ok((socket.local_addr()?, socket.listen(BACKLOG)?))
        };
        let (address, listener) = retry_while(io::ErrorKind::AddrInUse, listen)
            .map_err(|error| Error::Listen(address, error))?;
        let limit = getrlimit(Resource::Nofile).maximum;
        setrlimit(Resource::Nofile, Rlimit { current: limit, maximum: limit })
            .map_err(io::Error::from)?;
        let strangers_max = limit.map_or(STRANGERS_MAX, |files| STRANGERS_MAX.min(files / 4));
        let (sender, proven) = mpsc::unbounded_channel();
        let acceptor = tokio::spawn(accept(listener, key, strangers_max as usize, sender));
        Ok(Self { address, proven, acceptor: acceptor.abort_handle() })
    }

    /// Where it listens.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// The next client that has proved the key. It is waiting for [`handshake::answer`].
    pub async fn next(&mut self) -> (TcpStream, Hello) {
        self.proven.recv().await.expect("the acceptor lives as long as the door")
    }
}

impl Drop for Listener {
    fn drop(&mut self) {
        self.acceptor.abort();
    }
}

async fn accept(
    listener: TcpListener,
    key: Key,
    strangers_max: usize,
    proven: mpsc::UnboundedSender<(TcpStream, Hello)>,
) {
    let mut strangers = VecDeque::<AbortHandle>::new();
    loop {
        let (mut stream, peer) = match listener.accept().await {
            Ok(accepted) => accepted,
            Err(error) => {
                log::warn!("cannot accept a connection: {error}");
                sleep(Duration::from_millis(100)).await;
                continue;
            }
        };
        if strangers.len() >= strangers_max {
            strangers.retain(|stranger| !stranger.is_finished());
        }
        if strangers.len() >= strangers_max
            && let Some(oldest) = strangers.pop_front()
        {
            oldest.abort();
            // Its socket closes only when its task next runs.
            tokio::task::yield_now().await;
        }
        let (key, proven) = (key.clone(), proven.clone());
        let examination = tokio::spawn(async move {
            let examine = async {
                tune(&stream)?;
                timeout(HANDSHAKE_MAX, handshake::examine(&mut stream, &key)).await?
            };
            match examine.await {
                Ok(hello) => drop(proven.send((stream, hello))),
                Err(error) => log::debug!("turned {peer} away: {error}"),
            }
        });
        strangers.push_back(examination.abort_handle());
    }
}

/// TCP's own probes free the sockets of vanished machines when the keep-alive is off.
fn tune(stream: &TcpStream) -> io::Result<()> {
    stream.set_nodelay(true)?;
    sockopt::set_socket_keepalive(stream, true)?;
    Ok(sockopt::set_tcp_keepidle(stream, Duration::from_secs(60))?)
}
