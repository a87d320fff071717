//! The crate without libibverbs: every attempt says how to get it.

use std::net::IpAddr;
use std::rc::Rc;

use keelring_node::{Config, Node};
use keelring_verbs::{ConnectError, Fabric, Keyring, Pending, Session};

use crate::{Device, Error};

/// The way to one memory node over RDMA. In this build it leads nowhere.
#[derive(Debug)]
pub struct RdmaFabric(());

impl RdmaFabric {
    /// A fabric that refuses to connect.
    pub fn new(_address: String, _keyring: impl Into<Keyring>, _device: Device) -> Self {
        Self(())
    }
}

impl Fabric for RdmaFabric {
    fn connect(&self) -> Pending<'_, Result<Rc<dyn Session>, ConnectError>> {
        Box::pin(async { Err(Error::NotBuilt.into()) })
    }
}

/// Starts a memory node on RDMA. In this build it fails, and touches nothing.
pub fn start_node(_config: Config, _device: Device, _address: IpAddr) -> Result<Node, Error> {
    Err(Error::NotBuilt)
}
