//! How a session begins, on any transport.
//!
//! ```text
//! client                                     node
//!   preamble, hello, nonce, tags    ->
//!                                   <-       preamble, which key, nonce, age, TLS or not, proof
//!   mark, sealed secret, proof,     ->
//!   TLS's first message, if any
//!                                   <-       TLS's answer, if any
//!                                            verdict, server hello, token, proof
//! ```
//!
//! A tag is an HMAC of the hello under one of the client's keys. It lets the node tell a client
//! from a stranger by the first packet, without waiting for a round trip, and it lets the two ends
//! find a key in common while the pool's key is being changed.
//!
//! A proof is an HMAC of the hello and both nonces, so each end shows that it has the key without
//! sending it, and a recording opens no second session. Neither end reads past the handshake, so the
//! stream can go on.
//!
//! The verdict and all that follows pass through a [link](crate::link), which is TLS if either end wants that. A
//! node always does if the connection is not direct, since a stranger's relay could otherwise keep it, and so does a
//! warden. The proofs cover both ends' wishes, and the client's share of TLS's key exchange. The node's identity
//! in TLS comes from the pool's key and both nonces. So a stranger costs a node no public-key arithmetic, and
//! somebody who has the key but only listens learns nothing.
//!
//! A stranger who listens on a dead node's address could pass a handshake on to a live node. So the
//! hello names the server that it is for, and a node refuses another server's. A stranger could
//! also keep a client's connection until that very node is back. So the node says for how long it
//! has listened, and the client proves nothing on a connection that may be older than that.
//!
//! A node proves the key before it looks at the server's name, so a stranger can borrow any node's
//! proof. Only the node's last word shows that it is the right one, so that word has a proof too.
//!
//! The client's preamble has its highest [level](crate::Level), and the node's has the highest that both have. No
//! level may change the first message. The client's proof covers both bytes, so nobody in between can lower them.
//!
//! The mark and the sealed secret let a process move its connections to a new key; see [`Mark`].

mod answering;
pub(crate) mod dial;
mod greeting;
pub(crate) mod kept_socket;
pub(crate) mod key;
pub(crate) mod keyring;
mod mark;
pub(crate) mod report;
pub(crate) mod segments;
mod socket;
mod terms;

use std::io;
use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::time::UNIX_EPOCH;

use hmac::{Hmac, Mac};
use sha2::Sha256;
use tokio::io::{AsyncRead, AsyncReadExt};

pub use crate::keep_alive::SessionId;
use crate::link::Identity;
use crate::{KeepAliveToken, Key, Level, ServerHello};
pub use answering::{Opening, Proof, answer};
pub(crate) use greeting::{Greeting, receive_verdict};
pub use greeting::{Welcome, introduce, prove};
pub use mark::{Mark, MarkSecret};
pub use socket::ClientSocket;
pub use terms::Terms;

const MAGIC: [u8; 8] = *b"KEELWIRE";

/// The purpose, the session's name, the keyring's name, the client's nonce, the server's name and
/// the client's socket.
const OPENING_LEN: usize = 1 + 24 + 16 + 16 + ServerName::LEN + 2 + 4 + 8;

/// The node's nonce, its age, and whether it demands TLS.
const CHALLENGE_LEN: usize = 16 + 8 + 1;

/// The most bytes in TLS's first message.
const TLS_HELLO_LEN_MAX: usize = 2048;

/// The random bits of a client's nonce. The others are the client's time, in milliseconds since 1970.
const NONCE_RANDOM_BITS: u32 = 84;

/// The node's choice when it has none of the client's keys.
const NO_KEY: u8 = u8::MAX;

/// Why a client connects.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// To begin a TCP session, whose verbs this stream then carries.
    TcpControl = 0,
    /// To begin an RDMA session, whose queue pairs are then set up over this stream.
    Rdma = 2,
    /// To get a [`NodeReport`](crate::NodeReport), which comes in place of a verdict.
    Report = 3,
    /// To add a channel for small transfers to a TCP session.
    TcpSmallChannel = 4,
    /// To add a channel for bulk transfers to a TCP session.
    TcpBulkChannel = 5,
    /// To send [requests](crate::rpc) to a warden. A memory node refuses this.
    Warden = 32,
}

/// What a client asks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Hello {
    /// What the stream is for.
    pub purpose: Purpose,
    /// The session to begin or to add to.
    pub session: SessionId,
    /// The server that the client means to reach.
    pub server: ServerName,
}

/// How a client knows a server.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ServerName {
    /// The server's place in the pool file, if the client has one and that is below 255.
    pub number: Option<u8>,
    /// Tells apart the machines that have had this number. It is zero if the client cannot.
    /// A number from 255 on takes the place of its high bits.
    pub machine: u32,
    /// The address to which the client has connected, which may be a relay's.
    pub address: SocketAddr,
}

impl ServerName {
    /// The length of a name on the wire.
    pub const LEN: usize = 1 + 2 + 16 + 4;

    /// The bits of [`machine`](Self::machine) that a high number leaves. The others hold any number below 1,024.
    const MACHINE_BITS: u32 = 22;

    /// The name of the machine that has this number, if the client knows one.
    pub fn new(number: Option<usize>, machine: u32, address: SocketAddr) -> Self {
        match number {
            Some(high @ 255..) => {
                let rest = machine % (1 << Self::MACHINE_BITS);
                Self { number: None, machine: (high as u32) << Self::MACHINE_BITS | rest, address }
            }
            _ => Self { number: number.map(|low| low as u8), machine, address },
        }
    }

    /// Whether this names the machine that has this number. A pool file that was written by hand has no machines, so
    /// the number must do.
    pub fn means(self, number: usize, machine: u32) -> bool {
        let [ours, theirs, bare] = [
            self,
            Self::new(Some(number), machine, self.address),
            Self::new(Some(number), 0, self.address),
        ];
        let is_high = bare.number.is_none();
        ours.number == bare.number
            && (!is_high || (ours.machine ^ bare.machine) >> Self::MACHINE_BITS == 0)
            && (ours == theirs || ours == bare || theirs == bare)
    }

    /// The name's bytes. They hold no scope of an IPv6 address, since that differs by machine.
    pub fn encode(&self) -> [u8; Self::LEN] {
        let ip = match self.address.ip() {
            IpAddr::V4(ip) => ip.to_ipv6_mapped(),
            IpAddr::V6(ip) => ip,
        };
        let mut bytes = [self.number.unwrap_or(u8::MAX); Self::LEN];
        bytes[1..3].copy_from_slice(&self.address.port().to_le_bytes());
        bytes[3..19].copy_from_slice(&ip.octets());
        bytes[19..].copy_from_slice(&self.machine.to_le_bytes());
        bytes
    }

    /// The name that has these bytes.
    pub fn decode([number, low, high, ip @ .., a, b, c, d]: [u8; Self::LEN]) -> Self {
        let address = (Ipv6Addr::from(ip).to_canonical(), u16::from_le_bytes([low, high])).into();
        let machine = u32::from_le_bytes([a, b, c, d]);
        Self { number: (number != u8::MAX).then_some(number), machine, address }
    }
}

/// A node's answer to a client that has proved the key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// The session runs, and its keep-alive counts from the token.
    Welcome(ServerHello, KeepAliveToken),
    /// The connection is not direct, which the node's transport needs.
    NotDirect,
    /// The session has ended already, or its fabric has begun a newer one.
    Stale,
    /// The node serves the other transport.
    WrongTransport,
    /// The node is not the server that the hello names, or cannot tell that it is.
    WrongServer,
    /// The client is remote or relayed, and the node would not notice a restore of its machine.
    OwnMachineOnly,
}

fn dated_nonce() -> u128 {
    let time = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis();
    time << NONCE_RANDOM_BITS | u128::from_le_bytes(random()) >> (u128::BITS - NONCE_RANDOM_BITS)
}

/// The role keeps one end's proof from being played back as the other's.
fn proof(key: &Key, role: &[u8], opening: &[u8], rest: &[u8]) -> Hmac<Sha256> {
    Hmac::<Sha256>::new_from_slice(&key.0)
        .expect("HMAC takes a key of any length")
        .chain_update(role)
        .chain_update(opening)
        .chain_update(rest)
}

fn digest(key: &Key, role: &[u8], opening: &[u8], rest: &[u8]) -> [u8; 32] {
    proof(key, role, opening, rest).finalize().into_bytes().into()
}

/// The client's proof, on a connection on which it has offered the first level and the node has agreed to the second.
fn client_proof(key: &Key, opening: &[u8], levels: [Level; 2], said: [&[u8]; 3]) -> Hmac<Sha256> {
    let levels =
        if crate::planted!("levels-are-not-signed") { [0; 2] } else { levels.map(|it| it.0) };
    let said = if crate::planted!("tls-hello-is-not-proved") { &said[..2] } else { &said };
    proof(key, b"client", opening, &levels).chain_update(said.concat())
}

/// The node's identity in TLS, and the key that proves its last word.
fn derive(key: &Key, opening: &[u8], challenge: &[u8]) -> (impl FnOnce() -> Identity + use<>, Key) {
    let secret = digest(key, b"identity", opening, challenge);
    (move || Identity::from_secret(secret), Key(digest(key, b"last word", opening, challenge)))
}

async fn receive<const N: usize>(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    stream.read_exact(&mut bytes).await?;
    Ok(bytes)
}

/// Bytes from the operating system's random source.
pub fn random<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    getrandom::fill(&mut bytes).expect("Linux always has random bytes");
    bytes
}
