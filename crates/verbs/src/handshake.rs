//! How a session begins, on any transport.
//!
//! ```text
//! client                                     node
//!   preamble, hello, nonce          ->
//!                                   <-       preamble, nonce, proof
//!   proof                           ->
//!                                   <-       verdict, server_hello, token
//! ```
//!
//! A proof is an HMAC of the hello and both nonces, so each end shows that it has the key without
//! sending it, and a recording opens no second session. What follows is neither encrypted nor
//! signed, as on an RDMA fabric. Neither end reads past the handshake, so the stream can go on.

use std::io;
use std::time::Duration;

use hmac::{Hmac, Mac};
use sha2::Sha256;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::{ConnectError, KeepAliveToken, Key, ServerHello};

const MAGIC: [u8; 8] = *b"KEELWIRE";
const VERSION: u8 = 1;

/// Why a client connects.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// To begin a TCP session, whose control queue this stream becomes.
    TcpControl = 0,
    /// To add the data queue to a TCP session.
    TcpData = 1,
    /// To begin an RDMA session, whose queue pairs are then set up over this stream.
    Rdma = 2,
}

/// Names a session. Those of one fabric sort together, oldest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SessionId {
    /// Drawn at random for each fabric.
    pub fabric: u128,
    /// Rises with each of the fabric's calls to connect.
    pub attempt: u64,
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

/// Bytes from the operating system's random source.
pub fn random<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    getrandom::fill(&mut bytes).expect("Linux always has random bytes");
    bytes
}

/// The client's side of the whole handshake. The caller bounds its time.
pub async fn introduce(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    key: &Key,
    hello: Hello,
) -> Result<(ServerHello, KeepAliveToken), ConnectError> {
    let opening = [
        &[hello.purpose as u8][..],
        &hello.session.fabric.to_le_bytes(),
        &hello.session.attempt.to_le_bytes(),
        &random::<16>(),
    ]
    .concat();
    stream.write_all(&[&MAGIC[..], &[VERSION], &opening].concat()).await?;

    if receive(stream).await? != MAGIC {
        return Err(ConnectError::Unsuitable(
            "what answers there is not a memory node; check the address in the pool file".into(),
        ));
    }
    let version = stream.read_u8().await?;
    if version != VERSION {
        return Err(ConnectError::Unsuitable(format!(
            "the memory node speaks wire version {version} and this client version {VERSION}; \
             run the same release on both"
        )));
    }
    let nonce: [u8; 16] = receive(stream).await?;
    let theirs: [u8; 32] = receive(stream).await?;
    proof(key, b"node", &opening, &nonce)
        .verify_slice(&theirs)
        .map_err(|_| ConnectError::WrongKey)?;
    stream.write_all(&proof(key, b"client", &opening, &nonce).finalize().into_bytes()).await?;

    let verdict: [u8; 48] = receive(stream).await?;
    let word = |index: usize| u64::from_le_bytes(verdict.as_chunks().0[index]);
    match word(0) {
        0 => {
            let server_hello = ServerHello {
                region_len: word(1),
                incarnation: word(2),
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

/// The node's side, up to the client's proof of the key. The caller bounds its time, and goes on
/// with [`answer`].
pub async fn examine(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    key: &Key,
) -> io::Result<Hello> {
    let refusal = |why: &str| io::Error::new(io::ErrorKind::InvalidData, why);
    if receive(stream).await? != MAGIC {
        return Err(refusal("not a client"));
    }
    if stream.read_u8().await? != VERSION {
        stream.write_all(&[&MAGIC[..], &[VERSION]].concat()).await?;
        return Err(refusal("another wire version"));
    }
    let opening: [u8; 41] = receive(stream).await?;
    let nonce = random::<16>();
    let ours = proof(key, b"node", &opening, &nonce).finalize().into_bytes();
    stream.write_all(&[&MAGIC[..], &[VERSION], &nonce, &ours].concat()).await?;

    let theirs: [u8; 32] = receive(stream).await?;
    proof(key, b"client", &opening, &nonce)
        .verify_slice(&theirs)
        .map_err(|_| refusal("another key"))?;

    let mut fields = &opening[..];
    let purpose = match fields.read_u8().await? {
        0 => Purpose::TcpControl,
        1 => Purpose::TcpData,
        2 => Purpose::Rdma,
        _ => return Err(refusal("an unknown purpose")),
    };
    let session =
        SessionId { fabric: fields.read_u128_le().await?, attempt: fields.read_u64_le().await? };
    Ok(Hello { purpose, session })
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
        ],
        Verdict::Stale => [1, 0, 0, 0, 0, 0],
        Verdict::WrongTransport => [2, 0, 0, 0, 0, 0],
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
