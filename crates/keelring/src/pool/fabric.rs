//! Chooses the transport that leads to a pool's servers.

mod queueing;

use keelring_verbs::Fabric;
#[cfg(feature = "rdma")]
use keelring_verbs::ibverbs::RdmaFabric;
use keelring_verbs::tcp::TcpFabric;
#[cfg(not(feature = "rdma"))]
use keelring_verbs::{ConnectError, Pending, RdmaDevice, Session};

use super::{Pool, Transport};

impl Pool {
    /// The transport to one server. It must be used inside an event loop of `keelring_verbs`.
    #[doc(hidden)]
    pub fn fabric(&self, server: usize) -> Box<dyn Fabric> {
        queueing::if_wanted(self.transport_to(server))
    }

    fn transport_to(&self, server: usize) -> Box<dyn Fabric> {
        let (address, key) = (self.servers[server].clone(), self.keyring());
        match &self.transport {
            Transport::Tcp => Box::new(
                TcpFabric::new(address, key).for_server(server).on_machine(self.machine(server)),
            ),
            #[cfg(feature = "rdma")]
            Transport::Rdma(device) => Box::new(
                RdmaFabric::new(address, key, device.clone())
                    .for_server(server)
                    .on_machine(self.machine(server)),
            ),
            #[cfg(not(feature = "rdma"))]
            Transport::Rdma(_) => Box::new(RdmaNotBuilt),
        }
    }
}

/// The way to an RDMA server in a build that has no RDMA transport. It says how to get one.
#[cfg(not(feature = "rdma"))]
struct RdmaNotBuilt;

#[cfg(not(feature = "rdma"))]
impl Fabric for RdmaNotBuilt {
    fn connect(&self) -> Pending<'_, Result<std::rc::Rc<dyn Session>, ConnectError>> {
        Box::pin(async { Err(ConnectError::Unsuitable(RdmaDevice::NOT_BUILT.into())) })
    }
}
