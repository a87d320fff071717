//! Which user of this machine has the other end of a connection.
//!
//! A stranger's relay sends the same bytes as the operator's, but the kernel knows whose socket it
//! is. Root and the node's own user can read the region's file, so they are no strangers.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::os::fd::OwnedFd;

use keelring_verbs::handshake::ClientSocket;
use rustix::net::{
    AddressFamily, RecvFlags, SendFlags, SocketFlags, SocketType, netlink, recv, send, socket_with,
};
use rustix::process::geteuid;

const SOCK_DIAG_BY_FAMILY: u16 = 20;
const NLM_F_REQUEST: u16 = 1;
const IPPROTO_TCP: u8 = 6;
const TCP_LISTEN: u8 = 10;
/// The index of the device `lo`, in every network namespace.
const LOOPBACK: u32 = 1;

#[cfg(test)]
thread_local! {
    /// How often this thread has asked who owns a connection.
    pub(super) static QUESTIONS: std::cell::Cell<usize> = const { std::cell::Cell::new(0) };
}

/// Asks the kernel about sockets. It keeps its own socket, so that a full node can ask too.
pub(super) struct Owners(Option<OwnedFd>);

impl Owners {
    /// `listener` is the node's own address, on which the kernel's answers are tried out.
    pub fn new(listener: SocketAddr) -> Self {
        let (family, kind) = (AddressFamily::NETLINK, SocketType::DGRAM);
        let diag = socket_with(family, kind, SocketFlags::CLOEXEC, Some(netlink::SOCK_DIAG)).ok();
        let listener = canonical(listener);
        Self(diag.filter(|diag| ask(diag, listener, (listener.ip(), 0).into()).is_some()))
    }

    /// Whether the connection from `peer` to `local` is open in a process of root or of our own user.
    pub fn is_ours(&self, peer: SocketAddr, local: SocketAddr) -> bool {
        self.our_socket(peer, local).is_some()
    }

    /// Whether a client is on this machine, and a process of ours has accepted the connection that
    /// the client has made to an address on loopback.
    pub fn has_accepted(&self, dialled: SocketAddr, client: ClientSocket) -> bool {
        let ip = match dialled.ip().to_canonical() {
            IpAddr::V4(_) => Ipv4Addr::LOCALHOST.into(),
            ip => ip,
        };
        let source = SocketAddr::new(ip, client.port);
        self.our_socket(source, dialled).is_some_and(|it| it.inode == u64::from(client.inode))
            && self.is_ours(dialled, source)
    }

    fn our_socket(&self, peer: SocketAddr, local: SocketAddr) -> Option<Socket> {
        #[cfg(test)]
        QUESTIONS.set(QUESTIONS.get() + 1);
        let (peer, local) = (canonical(peer), canonical(local));
        let found = match &self.0 {
            Some(diag) => ask(diag, peer, local),
            // An IPv6 socket, such as Java's, is listed as one even if its connection is over IPv4.
            None => {
                look_in_proc(peer, local).or_else(|| look_in_proc(mapped(peer)?, mapped(local)?))
            }
        };
        // A socket that its process has closed has no inode, and may be shown as root's.
        found.filter(|&Socket { state, user, inode }| {
            state != TCP_LISTEN && inode != 0 && [0, geteuid().as_raw()].contains(&user)
        })
    }
}

struct Socket {
    state: u8,
    user: u32,
    inode: u64,
}

fn canonical(address: SocketAddr) -> SocketAddr {
    (address.ip().to_canonical(), address.port()).into()
}

fn mapped(address: SocketAddr) -> Option<SocketAddr> {
    let SocketAddr::V4(address) = address else { return None };
    Some((address.ip().to_ipv6_mapped(), address.port()).into())
}

fn octets(ip: IpAddr) -> Vec<u8> {
    match ip {
        IpAddr::V4(ip) => ip.octets().into(),
        IpAddr::V6(ip) => ip.octets().into(),
    }
}

/// Finds a socket as `sock_diag(7)` describes. The kernel has answered when `send` returns.
fn ask(diag: &OwnedFd, from: SocketAddr, to: SocketAddr) -> Option<Socket> {
    let family = if from.is_ipv4() { AddressFamily::INET } else { AddressFamily::INET6 };
    let mut request = [0; 72];
    let mut put = |at: usize, bytes: &[u8]| request[at..][..bytes.len()].copy_from_slice(bytes);
    put(0, &72_u32.to_ne_bytes());
    put(4, [SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST].map(u16::to_ne_bytes).as_flattened());
    put(16, &[family.as_raw() as u8, IPPROTO_TCP]);
    put(24, [from.port(), to.port()].map(u16::to_be_bytes).as_flattened());
    put(28, &octets(from.ip()));
    put(44, &octets(to.ip()));
    // The kernel then finds a socket that is bound to this device, as well as one that is bound to none.
    put(60, &LOOPBACK.to_ne_bytes());
    // This says that we have no cookie for the socket.
    put(64, &[u8::MAX; 8]);
    send(diag, &request, SendFlags::DONTWAIT).ok()?;

    let mut reply = [0; 88];
    let (len, _) = recv(diag, &mut reply, RecvFlags::DONTWAIT).ok()?;
    let word = |at: usize| u32::from_ne_bytes(reply.as_chunks().0[at / 4]);
    let is_found = len == reply.len() && reply[4..6] == SOCK_DIAG_BY_FAMILY.to_ne_bytes();
    is_found.then(|| Socket { state: reply[17], user: word(80), inode: word(84).into() })
}

/// The slow way, for a kernel that has no `sock_diag`.
fn look_in_proc(from: SocketAddr, to: SocketAddr) -> Option<Socket> {
    let text = |at: SocketAddr| {
        let bytes = octets(at.ip());
        let words = bytes.as_chunks().0.iter().map(|&it| format!("{:08X}", u32::from_ne_bytes(it)));
        format!("{}:{:04X}", String::from_iter(words), at.port())
    };
    let path = if from.is_ipv4() { "/proc/net/tcp" } else { "/proc/net/tcp6" };
    let (table, ends) =
        (std::fs::read_to_string(path).ok()?, format!(" {} {} ", text(from), text(to)));
    let line = table.lines().find(|line| line.contains(&ends))?;
    let field = |at| line.split_whitespace().nth(at);
    let state = u8::from_str_radix(field(3)?, 16).ok()?;
    Some(Socket { state, user: field(7)?.parse().ok()?, inode: field(9)?.parse().ok()? })
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, TcpStream};
    use std::os::fd::AsRawFd;
    use std::os::unix::fs::fchown;

    use super::*;

    #[test]
    fn a_connection_of_an_ipv6_socket_is_found() {
        for (listen, dial) in [("[::1]:0", "::1"), ("127.0.0.1:0", "::ffff:127.0.0.1")] {
            let connect = || {
                let listener = TcpListener::bind(listen)?;
                let stream = TcpStream::connect((dial, listener.local_addr()?.port()))?;
                std::io::Result::Ok((listener, stream))
            };
            let Ok((listener, _stream)) = connect() else {
                return eprintln!("skipped: this machine has no IPv6");
            };
            let (local, (_accepted, peer)) =
                (listener.local_addr().unwrap(), listener.accept().unwrap());
            assert!(Owners::new(local).is_ours(peer, local), "{dial}");
            assert!(Owners(None).is_ours(peer, local), "{dial}");
        }
    }

    #[test]
    fn a_socket_of_another_machine_does_not_pass_for_ours_with_the_same_port() {
        let listener = TcpListener::bind("127.0.0.7:0").unwrap();
        let local = listener.local_addr().unwrap();
        let stream = TcpStream::connect(local).unwrap();
        let (_accepted, peer) = listener.accept().unwrap();
        let (port, inode) = (peer.port(), rustix::fs::fstat(&stream).unwrap().st_ino as u32);
        for owners in [Owners::new(local), Owners(None)] {
            assert!(owners.has_accepted(local, ClientSocket { port, inode, host: 0 }));
            assert!(!owners.has_accepted(local, ClientSocket { port, inode: inode + 1, host: 0 }));
            assert!(!owners.has_accepted(local, ClientSocket::default()));
        }
    }

    #[test]
    fn a_tunnel_that_is_bound_to_the_loopback_device_is_found() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let (fd, device) = (listener.as_raw_fd(), c"lo".as_ptr().cast());
        // SAFETY: the socket is open, and the name has the two bytes that the call reads.
        if unsafe { libc::setsockopt(fd, libc::SOL_SOCKET, libc::SO_BINDTODEVICE, device, 2) } < 0 {
            return eprintln!("skipped: this user cannot bind a socket to a device");
        }
        let local = listener.local_addr().unwrap();
        let _stream = TcpStream::connect(local).unwrap();
        let (_accepted, peer) = listener.accept().unwrap();
        let node = TcpListener::bind("127.0.0.1:0").unwrap();
        assert!(Owners::new(node.local_addr().unwrap()).is_ours(local, peer));
        assert!(Owners(None).is_ours(local, peer));
    }

    #[test]
    fn only_an_open_connection_of_our_own_user_is_ours() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let local = listener.local_addr().unwrap();
        for owners in [Owners::new(local), Owners(None)] {
            let stream = TcpStream::connect(local).unwrap();
            let (_accepted, peer) = listener.accept().unwrap();
            assert!(owners.is_ours(peer, local));
            assert!(!owners.is_ours(local, "192.0.2.1:7".parse().unwrap()));
            // Only root can give a socket away.
            if fchown(&stream, Some(12_345), None).is_ok() {
                assert!(!owners.is_ours(peer, local));
            }
            drop(stream);
            assert!(!owners.is_ours(peer, local));
        }
    }
}
