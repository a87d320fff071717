//! What a node tells an operator about itself, apart from any session.

use std::io;
use std::net::{IpAddr, Ipv6Addr};

use tokio::io::{AsyncRead, AsyncReadExt};

use super::Signer;

/// What a node tells an operator about its storage and its keys.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct NodeReport {
    /// How many bytes of its region have memory behind them. The rest is sparse.
    pub allocated: u64,
    /// How many more bytes the region's file system can provide.
    pub available: u64,
    /// Whether the node accepts an old key beside its newest.
    pub has_old_key: bool,
    /// Whether the asker has the node's newest key.
    pub shares_newest_key: bool,
    /// How many processes with a session have proved only the old key.
    pub old_key_users: u64,
    /// The addresses of the first [`PEERS_MAX`](Self::PEERS_MAX) of those processes.
    pub old_key_peers: Vec<IpAddr>,
}

impl NodeReport {
    /// The most addresses in a report, which must fit a socket's send buffer.
    pub const PEERS_MAX: usize = 64;

    /// The report's bytes on the wire.
    #[doc(hidden)]
    pub fn encode(&self) -> Vec<u8> {
        let peers = &self.old_key_peers[..self.old_key_peers.len().min(Self::PEERS_MAX)];
        let mut bytes =
            [self.allocated, self.available, self.old_key_users].map(u64::to_le_bytes).concat();
        bytes.extend([self.has_old_key.into(), self.shares_newest_key.into(), peers.len() as u8]);
        for peer in peers {
            bytes.extend(match peer {
                IpAddr::V4(address) => address.to_ipv6_mapped().octets(),
                IpAddr::V6(address) => address.octets(),
            });
        }
        bytes
    }

    pub(crate) async fn receive(
        stream: &mut (impl AsyncRead + Unpin),
        signer: &Signer,
    ) -> io::Result<Self> {
        let mut report = NodeReport {
            allocated: stream.read_u64_le().await?,
            available: stream.read_u64_le().await?,
            old_key_users: stream.read_u64_le().await?,
            has_old_key: stream.read_u8().await? != 0,
            shares_newest_key: stream.read_u8().await? != 0,
            old_key_peers: Vec::new(),
        };
        for _ in 0..stream.read_u8().await? {
            report.old_key_peers.push(Ipv6Addr::from(stream.read_u128().await?).to_canonical());
        }
        signer.check_answer(&report.encode(), super::receive(stream).await?)?;
        Ok(report)
    }
}
