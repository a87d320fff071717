//! How a client opens a session.

use std::cell::RefCell;
use std::net::IpAddr;
use std::rc::Rc;

use keelring_verbs::handshake::Purpose;
use keelring_verbs::{
    ConnectError, Dialer, Fabric, Keyring, Pending, Queue, Session, WorkList, patiently,
};
use tokio::io::AsyncWriteExt;
use zerocopy::IntoBytes;

use super::nic::{Nic, list};
use super::requester::Requester;
use super::session::RdmaSession;
use super::wire::{Offer, receive};
use crate::{Device, Error};

/// The way to one memory node over RDMA. It must be used inside a [`tokio::task::LocalSet`], and
/// starts no thread.
pub struct RdmaFabric {
    dialer: Dialer,
    device: Device,
    /// Kept between sessions, since opening a device holds up the thread.
    nic: RefCell<Option<Nic>>,
}

impl RdmaFabric {
    /// For the node that listens at `host:port`. Nothing is opened yet.
    pub fn new(address: String, keyring: impl Into<Keyring>, device: Device) -> Self {
        Self { dialer: Dialer::new(address, keyring), device, nic: RefCell::default() }
    }

    async fn open(&self) -> Result<RdmaSession, ConnectError> {
        // A missing device matters more than a node that is down.
        if self.nic.borrow().is_none() {
            list(&self.device)?;
        }
        let id = self.dialer.next_session();
        let (mut stream, server_hello, token) = self.dialer.dial(Purpose::Rdma, id).await?;
        let mut requester = self.requester(stream.local_addr()?.ip())?;
        stream.write_all(requester.pairs.endpoint().as_bytes()).await?;
        let offer: Offer = patiently(receive(&mut stream)).await??;
        requester.pairs.connect(&offer.endpoint)?;

        let session = RdmaSession::start(requester, stream, server_hello, token)?;
        session.aim(offer.probe);
        probe(&session).await?;
        session.aim(offer.region);
        Ok(session)
    }

    /// Fresh queue pairs on the device for this local address.
    fn requester(&self, address: IpAddr) -> Result<Requester, Error> {
        let nic = match self.nic.take() {
            Some(nic) if nic.address == address => nic,
            _ => Nic::open(&self.device, address)?,
        };
        let requester = Requester::new(&nic);
        // A device that fails for no known reason may have been reset, so it is opened afresh.
        if !matches!(requester, Err(Error::Verbs(_))) {
            self.nic.replace(Some(nic));
        }
        requester
    }
}

impl Fabric for RdmaFabric {
    fn connect(&self) -> Pending<'_, Result<Rc<dyn Session>, ConnectError>> {
        Box::pin(async { Ok(Rc::new(self.open().await?) as _) })
    }
}

/// Shows that verbs get through, which a working TCP stream does not, and that atomics add and
/// answer in the byte order in which READs see the word.
async fn probe(session: &RdmaSession) -> Result<(), ConnectError> {
    let mut work = WorkList::new();
    let before = work.read_word(0);
    work.fence();
    let fetched = work.faa(0, 1);
    work.fence();
    let after = work.read_word(0);
    let replies = session.post(Queue::Control, work).await.map_err(|why| {
        ConnectError::Unreachable(format!(
            "the memory node answers over TCP but not over RDMA ({why}); try `ib_atomic_lat` with \
             the same devices and GID indexes"
        ))
    })?;
    let counts = [before, fetched, after].map(|word| replies.word(word));
    if counts_up(counts) { Ok(()) } else { Err(Error::ByteOrder.into()) }
}

/// Other clients add to the word meanwhile, but only a few.
fn counts_up([before, fetched, after]: [u64; 3]) -> bool {
    before <= fetched && fetched < after && after - before < 1 << 24
}

#[cfg(test)]
mod tests {
    use super::super::responder::PROBE_START as START;
    use super::*;

    #[test]
    fn the_probe_tells_byte_orders_apart() {
        assert!(counts_up([START, START, START + 1]));
        assert!(counts_up([START, START + 3, START + 9]), "with other clients connecting");
        assert!(!counts_up([START, START.swap_bytes(), START + 1]), "a big-endian reply");
        let added_at_the_wrong_end = (START.swap_bytes() + 1).swap_bytes();
        assert!(!counts_up([START, START, added_at_the_wrong_end]));
    }
}
