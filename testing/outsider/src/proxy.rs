//! A TCP proxy that can cut either direction of the way to a server.
//!
//! A cut holds bytes back instead of dropping them, so that whatever was sent meanwhile arrives
//! late, even if its sender has long since hung up.

use std::net::TcpListener;
use std::ops::Range;
use std::sync::{Mutex, mpsc};
use std::time::Duration;
use std::{io, thread};

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::sync::watch;

use crate::process::Rank;
use crate::record::{SECOND, now};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Cut {
    Requests,
    Replies,
    Both,
}

pub struct Proxy {
    pub address: String,
    cut: watch::Sender<Option<Cut>>,
    stalls: Mutex<mpsc::Receiver<Range<i64>>>,
}

impl Proxy {
    pub fn start(server: String) -> io::Result<Proxy> {
        let listener = TcpListener::bind("127.0.0.1:0")?;
        listener.set_nonblocking(true)?;
        let address = listener.local_addr()?.to_string();
        let (cut, watcher) = watch::channel(None);
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let (sender, stalls) = mpsc::channel();
        runtime.spawn(watch_for_stalls(sender));
        thread::spawn(move || {
            Rank::First.take();
            runtime.block_on(serve(listener, server, watcher)).expect("the proxy cannot accept");
        });
        Ok(Proxy { address, cut, stalls: stalls.into() })
    }

    /// When it forwarded nothing, although nobody had cut it.
    pub fn stalls(&self) -> impl Iterator<Item = Range<i64>> {
        self.stalls.lock().unwrap().try_iter().collect::<Vec<_>>().into_iter()
    }

    pub fn set(&self, cut: Option<Cut>) {
        self.cut.send_replace(cut);
    }
}

async fn watch_for_stalls(stalls: mpsc::Sender<Range<i64>>) {
    let mut last = now();
    loop {
        tokio::time::sleep(Duration::from_millis(10)).await;
        let from = std::mem::replace(&mut last, now());
        if last - from > SECOND / 20 && stalls.send(from..last).is_err() {
            return;
        }
    }
}

type Watcher = watch::Receiver<Option<Cut>>;

async fn serve(listener: TcpListener, server: String, cut: Watcher) -> io::Result<()> {
    let listener = tokio::net::TcpListener::from_std(listener)?;
    loop {
        let (client, _) = listener.accept().await?;
        tokio::spawn(join(client, server.clone(), cut.clone()));
    }
}

async fn join(client: TcpStream, server: String, cut: Watcher) -> io::Result<()> {
    let server = TcpStream::connect(server).await?;
    client.set_nodelay(true)?;
    server.set_nodelay(true)?;
    let (from_client, to_client) = client.into_split();
    let (from_server, to_server) = server.into_split();
    tokio::spawn(forward(from_server, to_client, Cut::Replies, cut.clone()));
    forward(from_client, to_server, Cut::Requests, cut).await
}

async fn forward(
    mut from: OwnedReadHalf,
    mut to: OwnedWriteHalf,
    direction: Cut,
    mut cut: Watcher,
) -> io::Result<()> {
    let mut buffer = vec![0; 64 << 10];
    loop {
        let count = from.read(&mut buffer).await.unwrap_or(0);
        let is_open = |cut: &Option<Cut>| ![Some(direction), Some(Cut::Both)].contains(cut);
        if cut.wait_for(is_open).await.is_err() || count == 0 {
            return Ok(());
        }
        to.write_all(&buffer[..count]).await?;
    }
}
