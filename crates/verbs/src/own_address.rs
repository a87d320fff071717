//! Whether an IP address is one of this machine's.

use std::net::{SocketAddr, UdpSocket};

/// Whether this machine has the address, be it a secondary one. Binding alone proves nothing, since some machines let a
/// socket bind any address. Connecting a UDP socket sends nothing.
pub fn is_own_address(mut address: SocketAddr) -> bool {
    address.set_ip(address.ip().to_canonical());
    // Any port will do, except zero.
    address.set_port(9);
    let source = || {
        let socket = match address {
            // IPv4 has no route from a foreign source, and by itself would choose the subnet's primary address.
            SocketAddr::V4(own) => UdpSocket::bind((*own.ip(), 0))?,
            // IPv6 has such routes, but chooses the destination as the source if that is ours.
            SocketAddr::V6(_) => UdpSocket::bind("[::]:0")?,
        };
        socket.connect(address).and_then(|()| socket.local_addr())
    };
    address.ip().is_loopback() || source().is_ok_and(|it| it.ip() == address.ip())
}
