//! How a session begins, on any transport.
//!
//! ```text
//! client                                     node
//!   preamble, hello, nonce, tags    ->
//!                                   <-       preamble, which key, nonce, age, proof
//!   mark, sealed secret, proof      ->
//!                                   <-       verdict, server hello, token, signature
//! ```
//!
//! A tag is an HMAC of the hello under one of the client's keys. It lets the node tell a client
//! from a stranger by the first packet, without waiting for a round trip, and it lets the two ends
//! find a key in common while the pool's key is being changed.
//!
//! A proof is an HMAC of the hello and both nonces, so each end shows that it has the key without
//! sending it, and a recording opens no second session. On a direct connection, what follows is
//! neither encrypted nor signed, as on an RDMA fabric. On any other, the node demands that requests
//! are signed; see [`Signer`]. Neither end reads past the handshake, so the stream can go on.
//!
//! A stranger who listens on a dead node's address could pass a handshake on to a live node. So the
//! hello names the server that it is for, and a node refuses another server's. A stranger could
//! also keep a client's connection until that very node is back. So the node says for how long it
//! has listened, and the client proves nothing on a connection that may be older than that.
//!
//! A node proves the key before it looks at the server's name, so a stranger can borrow any node's
//! proof. Only the node's last word shows that it is the right one, so that word is always signed.
//!
//! The mark and the sealed secret let a process move its connections to a new key; see [`Mark`].

pub(crate) mod dial;
pub(crate) mod kept_socket;
pub(crate) mod key;
pub(crate) mod keyring;
mod mark;
pub(crate) mod report;
mod signer;
mod socket;

use std::io;
use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use hmac::{Hmac, Mac};
use sha2::Sha256;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

pub use crate::keep_alive::SessionId;
use crate::{ConnectError, KeepAliveToken, Key, Keyring, KeyringId, RestoreGuard, ServerHello};
pub use mark::{Mark, MarkSecret};
pub use signer::Signer;
pub use socket::ClientSocket;

const MAGIC: [u8; 8] = *b"KEELWIRE";
const VERSION: u8 = 9;

/// The purpose, the session's name, the keyring's name, the client's nonce, the server's name and
/// the client's socket.
const OPENING_LEN: usize = 1 + 24 + 16 + 16 + ServerName::LEN + 2 + 4 + 8;

/// The node's nonce and its age.
const CHALLENGE_LEN: usize = 16 + 8;

/// The random bits of a client's nonce. The others are the client's time, in milliseconds since 1970.
const NONCE_RANDOM_BITS: u32 = 84;

/// The node's choice when it has none of the client's keys.
const NO_KEY: u8 = u8::MAX;

/// The first word of a [`Verdict::WelcomeSigned`]. Every welcome's first byte is zero.
const WELCOME_SIGNED: u64 = 1 << 8;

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
    /// The server's place in the pool file, if the client has one.
    pub number: Option<u8>,
    /// Tells apart the machines that have had this number. It is zero if the client cannot.
    pub machine: u32,
    /// The address to which the client has connected, which may be a relay's.
    pub address: SocketAddr,
}

impl ServerName {
    /// The length of a name on the wire.
    pub const LEN: usize = 1 + 2 + 16 + 4;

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
    /// The same on a connection that is not direct, so each request needs a signature.
    WelcomeSigned(ServerHello, KeepAliveToken),
    /// The connection is not direct, and the node's transport cannot sign requests.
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

/// The client's side of a handshake whose first message has been sent. The caller bounds the time
/// of each step.
#[derive(Debug)]
pub(crate) struct Greeting {
    opening: Vec<u8>,
    offered: [Key; 2],
    /// The secret of the marks, under each of the offered keys.
    secrets: [MarkSecret; 2],
    /// The secret under the key that the newest has replaced.
    former_secret: Option<MarkSecret>,
}

/// The client's side of a handshake in which the node has proved a key.
#[derive(Debug)]
pub(crate) struct Challenge {
    signer: Signer,
    /// For how long the node had listened when it answered.
    age: Duration,
    reply: Vec<u8>,
}

impl Challenge {
    /// Whether the node was certainly listening at that time. Two clocks may differ in their rates.
    pub(crate) fn node_listened_at(&self, time: Instant) -> bool {
        let elapsed = time.elapsed();
        self.age >= elapsed + elapsed / 1000
    }

    /// Sends our proof. The verdict will say whether the signer is needed.
    pub(crate) async fn prove(self, stream: &mut (impl AsyncWrite + Unpin)) -> io::Result<Signer> {
        stream.write_all(&self.reply).await.map(|()| self.signer)
    }
}

impl Greeting {
    pub(crate) async fn send(
        stream: &mut (impl AsyncWrite + Unpin),
        keyring: &Keyring,
        hello: Hello,
        socket: ClientSocket,
    ) -> io::Result<Greeting> {
        let opening = [
            &[hello.purpose as u8][..],
            &hello.session.fabric.to_le_bytes(),
            &hello.session.attempt.to_le_bytes(),
            &keyring.id().0.to_le_bytes(),
            &dated_nonce().to_le_bytes(),
            &hello.server.encode(),
            &socket.port.to_le_bytes(),
            &socket.inode.to_le_bytes(),
            &socket.host.to_le_bytes(),
        ]
        .concat();
        let (keys, former) = keyring.keys_and_former();
        let offered = [&keys.newest, keys.old.as_ref().unwrap_or(&keys.newest)];
        let tags = offered.map(|key| proof(key, b"tag", &opening, &[]).finalize().into_bytes());
        stream.write_all(&[&MAGIC[..], &[VERSION], &opening, &tags[0], &tags[1]].concat()).await?;
        let secrets = offered.map(|key| keyring.mark_secret(key));
        let former_secret = former.map(|key| keyring.mark_secret(&key));
        Ok(Greeting { offered: offered.map(Key::clone), opening, secrets, former_secret })
    }

    /// Checks the node's proof.
    pub(crate) async fn challenge(
        self,
        stream: &mut (impl AsyncRead + Unpin),
    ) -> Result<Challenge, ConnectError> {
        let Greeting { opening, offered, secrets, former_secret } = self;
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
             run the same release on both, as `keelring help upgrade` describes"
            )));
        }
        let choice = usize::from(stream.read_u8().await?);
        let key = offered.get(choice).ok_or(ConnectError::WrongKey)?;
        let challenge: [u8; CHALLENGE_LEN] = receive(stream).await?;
        let theirs: [u8; 32] = receive(stream).await?;
        proof(key, b"node", &opening, &challenge)
            .verify_slice(&theirs)
            .map_err(|_| ConnectError::WrongKey)?;

        let mark = secrets[choice].sign(&digest(key, b"mark", &opening, &challenge));
        // Whoever has only an older key must not learn the secret.
        let disclosed =
            former_secret.filter(|_| *key == offered[0]).unwrap_or_else(MarkSecret::unused);
        let sealed = disclosed.xor(digest(key, b"seal", &opening, &challenge)).0;
        let ours = digest(key, b"client", &opening, &[&challenge[..], &mark, &sealed].concat());
        let age = Duration::from_nanos(u64::from_le_bytes(challenge.as_chunks().0[2]));
        let signer = Signer::new(digest(key, b"sign", &opening, &challenge));
        Ok(Challenge { signer, age, reply: [mark, sealed, ours].concat() })
    }
}

/// The client's side, up to its proof of the key. It names no socket, so the connection will not
/// count as direct. The caller bounds its time.
///
/// # Errors
///
/// Fails if the peer is not a memory node of this release, or has none of the keys.
pub async fn prove(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    keyring: &Keyring,
    hello: Hello,
) -> Result<Signer, ConnectError> {
    Greeting::send(stream, keyring, hello, ClientSocket::default())
        .await?
        .challenge(stream)
        .await?
        .prove(stream)
        .await
        .map_err(Into::into)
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
) -> Result<Welcome, ConnectError> {
    let signer = prove(stream, keyring, hello).await?;
    receive_verdict(stream, signer).await
}

/// What the node says about itself, the token from which the keep-alive counts, and the signer of
/// the connection's requests, if the node demands signatures.
pub type Welcome = (ServerHello, KeepAliveToken, Option<Signer>);

/// The client's last step.
pub(crate) async fn receive_verdict(
    stream: &mut (impl AsyncRead + Unpin),
    signer: Signer,
) -> Result<Welcome, ConnectError> {
    let verdict: [u8; 64] = receive(stream).await?;
    signer.check_answer(&verdict, receive(stream).await?)?;
    let word = |index: usize| u64::from_le_bytes(verdict.as_chunks().0[index]);
    match word(0) {
        kind @ (0 | WELCOME_SIGNED) => {
            let server_hello = ServerHello {
                region_len: word(1),
                incarnation: word(2),
                doubted_stop: word(6),
                place: word(7),
                uptime: Duration::from_micros(word(3)),
                started_at: Duration::from_micros(word(4) >> 1),
 keep_alive: word(4) & 1 != 0,
            };
            Ok((server_hello, KeepAliveToken(word(5)), (kind == WELCOME_SIGNED).then_some(signer)))
        }
        1 => Err(ConnectError::Unreachable("the memory node has ended this session".into())),
        3 => Err(ConnectError::Unsuitable(
            "this address leads to a memory node that does not know itself as this server; check \
             the address, and start a node that is behind a relay or NAT with `--server N --relayed`"
                .into(),
        )),
        4 => Err(ConnectError::Unsuitable(
            "RDMA needs a direct connection to the memory node; reach it without a relay, a tunnel \
             or NAT"
                .into(),
        )),
        5 => Err(ConnectError::Unsuitable(RestoreGuard::REFUSAL.into())),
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
    hello: Hello,
    socket: ClientSocket,
    keyring: KeyringId,
    nonce: u128,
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
    /// The mark of this connection.
    pub mark: Mark,
    /// The secret of the marks that the client has made under its former key. It is of no use if
    /// the client has no such key, or has not proved its newest.
    pub former_secret: MarkSecret,
    /// Checks the signatures of the connection's requests.
    pub signer: Signer,
}

impl Opening {
    /// The node's side of the first message. The caller bounds its time.
    ///
    /// # Errors
    ///
    /// Says why the peer is refused.
    pub async fn receive(
        stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
        keyring: &Keyring,
    ) -> io::Result<Opening> {
        if receive(stream).await? != MAGIC {
            return Err(refusal("it is not a Keelring client"));
        }
        if stream.read_u8().await? != VERSION {
            stream.write_all(&[&MAGIC[..], &[VERSION]].concat()).await?;
            return Err(refusal("it speaks another wire version; give it this release"));
        }
        let bytes: [u8; OPENING_LEN] = receive(stream).await?;
        let tags: [u8; 64] = receive(stream).await?;
        for key in keyring.keys().iter() {
            let expected = proof(key, b"tag", &bytes, &[]);
            let is_match = |tag| expected.clone().verify_slice(tag).is_ok();
            if let Some(choice) = tags.chunks(32).position(is_match) {
                return Opening::decode(bytes, key.clone(), choice as u8).await;
            }
        }
        stream.write_all(&[&MAGIC[..], &[VERSION, NO_KEY]].concat()).await?;
        Err(refusal("it has another key"))
    }

    async fn decode(bytes: [u8; OPENING_LEN], key: Key, choice: u8) -> io::Result<Opening> {
        let mut fields = &bytes[..];
        let purpose = match fields.read_u8().await? {
            0 => Purpose::TcpControl,
            2 => Purpose::Rdma,
            3 => Purpose::Report,
            4 => Purpose::TcpSmallChannel,
            5 => Purpose::TcpBulkChannel,
            32 => Purpose::Warden,
            _ => return Err(refusal("it asks for something unknown")),
        };
        let (fabric, attempt) = (fields.read_u128_le().await?, fields.read_u64_le().await?);
        let keyring = KeyringId(fields.read_u128_le().await?);
        let nonce = fields.read_u128_le().await?;
        let server = ServerName::decode(receive(&mut fields).await?);
        let hello = Hello { purpose, session: SessionId { fabric, attempt }, server };
        let (port, inode) = (fields.read_u16_le().await?, fields.read_u32_le().await?);
        let socket = ClientSocket { port, inode, host: fields.read_u64_le().await? };
        Ok(Opening { bytes, hello, socket, keyring, nonce, key, choice })
    }

    /// The server that the message is for.
    pub fn server(&self) -> ServerName {
        self.hello.server
    }

    /// The socket from which the client has sent the message.
    pub fn socket(&self) -> ClientSocket {
        self.socket
    }

    /// The client's nonce, which only a recording repeats.
    pub fn nonce(&self) -> u128 {
        self.nonce
    }

    /// When the message was made, by the client's clock, which may be far off.
    pub fn made_at(&self) -> SystemTime {
        UNIX_EPOCH + Duration::from_millis((self.nonce >> NONCE_RANDOM_BITS) as u64)
    }

    /// Exchanges the proofs. `age` is for how long the node has listened. The caller bounds the time,
    /// and goes on with [`answer`].
    ///
    /// # Errors
    ///
    /// Says why the peer is refused.
    pub async fn verify(
        self,
        stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
        age: Duration,
    ) -> io::Result<Proof> {
        let Opening { bytes, hello, keyring, key, choice, .. } = self;
        let age = u64::try_from(age.as_nanos()).unwrap_or(u64::MAX);
        let challenge = [&random::<16>()[..], &age.to_le_bytes()].concat();
        let ours = digest(&key, b"node", &bytes, &challenge);
        stream.write_all(&[&MAGIC[..], &[VERSION, choice], &challenge, &ours].concat()).await?;

        let reply: [u8; 3 * 32] = receive(stream).await?;
        let [signature, sealed, theirs] = [0, 1, 2].map(|at| reply.as_chunks::<32>().0[at]);
        proof(&key, b"client", &bytes, &[&challenge[..], &signature, &sealed].concat())
            .verify_slice(&theirs)
            .map_err(|_| refusal("it replayed another client's first message"))?;
        let mark = Mark { handshake: digest(&key, b"mark", &bytes, &challenge), signature };
        let former_secret = MarkSecret(sealed).xor(digest(&key, b"seal", &bytes, &challenge));
        let signer = Signer::new(digest(&key, b"sign", &bytes, &challenge));
        Ok(Proof { hello, keyring, key, mark, former_secret, signer })
    }
}

fn refusal(why: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, why)
}

/// The node's last word. Before a welcome, the sessions that this one replaces must have ended.
pub async fn answer(
    stream: &mut (impl AsyncWrite + Unpin),
    signer: &Signer,
    verdict: Verdict,
) -> io::Result<()> {
    let words = match verdict {
        Verdict::Welcome(server_hello, token) | Verdict::WelcomeSigned(server_hello, token) => [
            if matches!(verdict, Verdict::Welcome(..)) { 0 } else { WELCOME_SIGNED },
            server_hello.region_len,
            server_hello.incarnation,
            server_hello.uptime.as_micros() as u64,
            ((server_hello.started_at.as_micros() as u64) << 1)
                | u64::from(server_hello.keep_alive),
            token.0,
            server_hello.doubted_stop,
            server_hello.place,
        ],
        Verdict::Stale => [1, 0, 0, 0, 0, 0, 0, 0],
        Verdict::WrongTransport => [2, 0, 0, 0, 0, 0, 0, 0],
        Verdict::WrongServer => [3, 0, 0, 0, 0, 0, 0, 0],
        Verdict::NotDirect => [4, 0, 0, 0, 0, 0, 0, 0],
        Verdict::OwnMachineOnly => [5, 0, 0, 0, 0, 0, 0, 0],
    };
    stream.write_all(&signer.signed_answer(words.map(u64::to_le_bytes).as_flattened())).await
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
