//! What a socket's segments show of the way to its peer.
//!
//! A proxy can keep a client's address and port. But it makes a TCP connection of its own, which has its own largest
//! segment. So a client *signs* a connection by announcing an odd size in its SYN. The size is so small that no router lowers it.

use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsFd, AsRawFd};
use std::time::Duration;

use tokio::net::{TcpSocket, TcpStream};

const SIGNED_LEN: u32 = 777;

/// What a SYN cookie makes of that size, over IPv4 and IPv6.
const COOKIE_LENS: [u32; 2] = [536, 1220];

/// TCP's options take up to so many bytes of a segment.
const OPTIONS_LEN_MAX: u32 = 40;

/// Makes a connection, which it `signs` or not.
pub(crate) async fn connect(address: SocketAddr, signs: bool) -> io::Result<TcpStream> {
    if !signs {
        return TcpStream::connect(address).await;
    }
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    let (fd, len) = (socket.as_raw_fd(), SIGNED_LEN);
    // If the kernel refuses this, the connection merely passes for a relayed one.
    // SAFETY: the kernel only reads the four bytes of `len`.
    unsafe {
        libc::setsockopt(fd, libc::IPPROTO_TCP, libc::TCP_MAXSEG, (&raw const len).cast(), 4)
    };
    socket.connect(address).await
}

/// Whether the peer has signed this connection.
pub(crate) fn is_signed(socket: impl AsFd) -> bool {
    let found = info(socket).tcpi_snd_mss;
    let is_about = |len: u32| (len - OPTIONS_LEN_MAX..=len).contains(&found);
    is_about(SIGNED_LEN) || COOKIE_LENS.into_iter().any(is_about) && always_sends_cookies()
}

/// A proxy on a narrow path has a cookie's size too. So that counts only where no signature could ever arrive whole.
fn always_sends_cookies() -> bool {
    std::fs::read("/proc/sys/net/ipv4/tcp_syncookies").is_ok_and(|it| it.starts_with(b"2"))
}

/// For how long the peer has acknowledged nothing, if any segment is waiting for that.
pub(crate) fn unacknowledged(socket: impl AsFd) -> Option<Duration> {
    let info = info(socket);
    (info.tcpi_unacked > 0 || info.tcpi_notsent_bytes > 0)
        .then(|| Duration::from_millis(info.tcpi_last_ack_recv.into()))
}

/// What the kernel does not tell is zero.
fn info(socket: impl AsFd) -> libc::tcp_info {
    let mut len = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: the struct has only integers, and the kernel writes no more than `len` bytes of it.
    unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        let (fd, into) = (socket.as_fd().as_raw_fd(), (&raw mut info).cast());
        libc::getsockopt(fd, libc::IPPROTO_TCP, libc::TCP_INFO, into, &mut len);
        info
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;

    use super::*;

    #[test]
    fn only_a_signed_connection_arrives_signed() {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        runtime.block_on(async {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let address = listener.local_addr().unwrap();
            let _signed = connect(address, true).await.unwrap();
            assert!(is_signed(listener.accept().await.unwrap().0));
            let plain = connect(address, false).await.unwrap();
            assert!(!is_signed(listener.accept().await.unwrap().0));
            assert_eq!(unacknowledged(&plain), None);
        });
    }
}
