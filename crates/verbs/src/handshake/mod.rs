//! How a session begins, on any transport.
//!
//! ```text
//! client                                     node
//!   preamble, hello, nonce, tags    ->
//!                                   <-       preamble, which key, nonce, proof
//!   proof                           ->
//!                                   <-       verdict, server hello, token
//! ```
//!
//! A tag is an HMAC of the hello under one of the client's keys. It lets the node tell a client
//! from a stranger by the first packet, without waiting for a round trip, and it lets the two ends
//! find a key in common while the pool's key is being changed.
//!
//! A proof is an HMAC of the hello and both nonces, so each end shows that it has the key without
//! sending it, and a recording opens no second session. What follows is neither encrypted nor
//! signed, as on an RDMA fabric. Neither end reads past the handshake, so the stream can go on.

pub(crate) mod dial;
pub(crate) mod kept_socket;
pub(crate) mod key;
pub(crate) mod report;

use std::io;
use std::time::Duration;

use hmac::{Hmac, Mac};
use sha2::Sha256;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

pub use crate::keep_alive::SessionId;
use crate::{ConnectError, KeepAliveToken, Key, Keyring, KeyringId, Keys, ServerHello};

const MAGIC: [u8; 8] = *b"KEELWIRE";
const VERSION: u8 = 3;

/// The purpose, the session's name, the keyring's name and the client's nonce.
const OPENING_LEN: usize = 1 + 24 + 16 + 16;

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
}

/// What a client asks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Hello {
    /// What the stream is for.
    pub purpose: Purpose,
    /// The session to begin or to add to.
    pub session: SessionId,
}

/// A node's answer to a client that has proved the key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// The session runs, and its keep-alive counts from the token.
    Welcome(ServerHello, KeepAliveToken),
    /// The session has ended already, or its fabric has begun a newer one.
    Stale,
    /// The node serves the other transport.
    WrongTransport,
}

/// The client's side of a handshake whose first message has been sent. The caller bounds the time
/// of each step.
#[derive(Debug)]
pub(crate) struct Greeting {
    opening: Vec<u8>,
    offered: [Key; 2],
}

impl Greeting {
    pub(crate) async fn send(
        stream: &mut (impl AsyncWrite + Unpin),
        keyring: &Keyring,
        hello: Hello,
    ) -> io::Result<Greeting> {
        let opening = [
            &[hello.purpose as u8][..],
            &hello.session.fabric.to_le_bytes(),
            &hello.session.attempt.to_le_bytes(),
            &keyring.id().0.to_le_bytes(),
            &random::<16>(),
        ]
        .concat();
        let keys = keyring.keys();
        let offered = [&keys.newest, keys.old.as_ref().unwrap_or(&keys.newest)];
        let tags = offered.map(|key| proof(key, b"tag", &opening, &[]).finalize().into_bytes());
        stream.write_all(&[&MAGIC[..], &[VERSION], &opening, &tags[0], &tags[1]].concat()).await?;
        Ok(Greeting { offered: offered.map(Key::clone), opening })
    }

    /// Checks the node's proof, and sends ours. Returns the key that the node chose.
    pub(crate) async fn prove(
        self,
        stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    ) -> Result<Key, ConnectError> {
        let Greeting { opening, offered } = self;
        if receive(stream).await? != MAGIC {
            return Err(ConnectError::Unsuitable(
                "what answers there is not a memory node; check the address in the pool file"
                    .into(),
            ));
        }
        let version = stream.read_u8().await?;
        if version != VERSION {
            return Err(ConnectError::Unsuitable(format!(
                "the memory node speaks wire version {version} and this client version {VERSION}; \
             run the same release on both"
            )));
        }
        let key =
            offered.get(usize::from(stream.read_u8().await?)).ok_or(ConnectError::WrongKey)?;
        let nonce: [u8; 16] = receive(stream).await?;
        let theirs: [u8; 32] = receive(stream).await?;
        proof(key, b"node", &opening, &nonce)
            .verify_slice(&theirs)
            .map_err(|_| ConnectError::WrongKey)?;
        stream.write_all(&proof(key, b"client", &opening, &nonce).finalize().into_bytes()).await?;
        Ok(key.clone())
    }
}

/// The client's side, up to its proof of the key. Returns the key that the node chose. The caller
/// bounds its time.
///
/// # Errors
///
/// Fails if the peer is not a memory node of this release, or has none of the keys.
pub async fn prove(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    keyring: &Keyring,
    hello: Hello,
) -> Result<Key, ConnectError> {
    Greeting::send(stream, keyring, hello).await?.prove(stream).await
}

/// The client's side of the whole handshake. The caller bounds its time.
///
/// # Errors
///
/// Fails as [`prove`] does, or if the node declines the session.
pub async fn introduce(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    keyring: &Keyring,
    hello: Hello,
) -> Result<(ServerHello, KeepAliveToken), ConnectError> {
    prove(stream, keyring, hello).await?;
    receive_verdict(stream).await
}

/// The client's last step.
pub(crate) async fn receive_verdict(
    stream: &mut (impl AsyncRead + Unpin),
) -> Result<(ServerHello, KeepAliveToken), ConnectError> {
    let verdict: [u8; 64] = receive(stream).await?;
    let word = |index: usize| u64::from_le_bytes(verdict.as_chunks().0[index]);
    match word(0) {
        0 => {
            let server_hello = ServerHello {
                region_len: word(1),
                incarnation: word(2),
                boot: word(6),
                place: word(7),
                uptime: Duration::from_micros(word(3)),
                keep_alive: word(4) != 0,
            };
            Ok((server_hello, KeepAliveToken(word(5))))
        }
        1 => Err(ConnectError::Unreachable("the memory node has ended this session".into())),
        _ => Err(ConnectError::Unsuitable(
            "the memory node serves another transport; use the pool file that it was started with"
                .into(),
        )),
    }
}

/// A client's first message, which a holder of one of the node's keys has made. It could still be
/// a recording, so the node goes on with [`Opening::verify`].
#[derive(Debug)]
pub struct Opening {
    bytes: [u8; OPENING_LEN],
    key: Key,
    /// The place of that key among the client's.
    choice: u8,
}

/// A client that has proved a key.
#[derive(Debug)]
pub struct Proof {
    /// What the client asks for.
    pub hello: Hello,
    /// The name of the client's keyring.
    pub keyring: KeyringId,
    /// The newest of the node's keys that it has.
    pub key: Key,
}

impl Opening {
    /// The node's side of the first message. The caller bounds its time.
    ///
    /// # Errors
    ///
    /// Says why the peer is refused.
    pub async fn receive(
        stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
        keys: &Keys,
    ) -> io::Result<Opening> {
        if receive(stream).await? != MAGIC {
            return Err(refusal("it is not a Keelring client"));
        }
        if stream.read_u8().await? != VERSION {
            stream.write_all(&[&MAGIC[..], &[VERSION]].concat()).await?;
            return Err(refusal("it speaks another wire version"));
        }
        let bytes: [u8; OPENING_LEN] = receive(stream).await?;
        let tags: [u8; 64] = receive(stream).await?;
        for key in keys.iter() {
            let expected = proof(key, b"tag", &bytes, &[]);
            let is_match = |tag| expected.clone().verify_slice(tag).is_ok();
            if let Some(choice) = tags.chunks(32).position(is_match) {
                return Ok(Opening { bytes, key: key.clone(), choice: choice as u8 });
            }
        }
        stream.write_all(&[&MAGIC[..], &[VERSION, NO_KEY]].concat()).await?;
        Err(refusal("it has another key"))
    }

    /// Exchanges the proofs. The caller bounds its time, and goes on with [`answer`].
    ///
    /// # Errors
    ///
    /// Says why the peer is refused.
    pub async fn verify(
        self,
        stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    ) -> io::Result<Proof> {
        let Opening { bytes, key, choice } = self;
        let nonce = random::<16>();
        let ours = proof(&key, b"node", &bytes, &nonce).finalize().into_bytes();
        stream.write_all(&[&MAGIC[..], &[VERSION, choice], &nonce, &ours].concat()).await?;

        let theirs: [u8; 32] = receive(stream).await?;
        proof(&key, b"client", &bytes, &nonce)
            .verify_slice(&theirs)
            .map_err(|_| refusal("it replayed another client's first message"))?;

        let mut fields = &bytes[..];
        let purpose = match fields.read_u8().await? {
            0 => Purpose::TcpControl,
            2 => Purpose::Rdma,
            3 => Purpose::Report,
            4 => Purpose::TcpSmallChannel,
            5 => Purpose::TcpBulkChannel,
            _ => return Err(refusal("it asks for something unknown")),
        };
        let (fabric, attempt) = (fields.read_u128_le().await?, fields.read_u64_le().await?);
        let hello = Hello { purpose, session: SessionId { fabric, attempt } };
        Ok(Proof { hello, keyring: KeyringId(fields.read_u128_le().await?), key })
    }
}

fn refusal(why: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, why)
}

/// The node's last word. Before a welcome, the sessions that this one replaces must have ended.
pub async fn answer(stream: &mut (impl AsyncWrite + Unpin), verdict: Verdict) -> io::Result<()> {
    let words = match verdict {
        Verdict::Welcome(server_hello, token) => [
            0,
            server_hello.region_len,
            server_hello.incarnation,
            server_hello.uptime.as_micros() as u64,
            server_hello.keep_alive.into(),
            token.0,
            server_hello.boot,
            server_hello.place,
        ],
        Verdict::Stale => [1, 0, 0, 0, 0, 0, 0, 0],
        Verdict::WrongTransport => [2, 0, 0, 0, 0, 0, 0, 0],
    };
    stream.write_all(words.map(u64::to_le_bytes).as_flattened()).await
}

/// The role keeps one end's proof from being played back as the other's.
fn proof(key: &Key, role: &[u8], opening: &[u8], nonce: &[u8]) -> Hmac<Sha256> {
    Hmac::<Sha256>::new_from_slice(&key.0)
        .expect("HMAC takes a key of any length")
        .chain_update(role)
        .chain_update(opening)
        .chain_update(nonce)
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
