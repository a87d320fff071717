//! One end of a session's two reliable connections.

use std::sync::Arc;

use sideway::ibverbs::AccessFlags;
use sideway::ibverbs::address::{AddressHandleAttribute, Gid};
use sideway::ibverbs::completion::BasicCompletionQueue;
use sideway::ibverbs::device_context::{LinkLayer, Mtu};
use sideway::ibverbs::queue_pair::{BasicQueuePair, QueuePair, QueuePairAttribute, QueuePairState};
use zerocopy::little_endian::{U16, U32};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::nic::{Nic, failed};
use crate::Error;

/// A try waits 4.096 us << 15 = 134 ms for its acknowledgement.
const ACK_TIMEOUT: u8 = 15;

/// Seven tries take 0.94 s, just inside [`keelring_verbs::SILENCE_MAX`]. Soft-RoCE reads a count
/// of 7 as "for ever".
const RETRIES: u8 = 6;

/// What the other end must know to connect to these queue pairs.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Endpoint {
    gid: [u8; 16],
    numbers: [U32; 2],
    /// Random, so that a dead session's packets mean nothing to a queue pair that reuses its number.
    first_packet: U32,
    lid: U16,
    mtu: u8,
    reads_max: u8,
}

/// A queue pair for each [`keelring_verbs::Queue`]. Once the drop has returned, the device
/// executes nothing more for them.
pub struct Pairs {
    pub pairs: [BasicQueuePair; 2],
    endpoint: Endpoint,
    path: AddressHandleAttribute,
    /// RoCE addresses by GID, InfiniBand within a subnet by LID alone.
    gid_index: Option<u8>,
}

impl Pairs {
    /// Creates queue pairs that hold `depth` verbs each, and grant the other end `access`.
    pub fn new(
        nic: &Nic,
        completions: &Arc<BasicCompletionQueue>,
        depth: u32,
        access: AccessFlags,
    ) -> Result<Self, Error> {
        let (port, gid) = (nic.active_port()?, nic.gid()?);
        let create = || {
            let mut pair = (nic.domain.create_qp_builder())
                .setup_send_cq(completions.clone())
                .setup_recv_cq(completions.clone())
                .setup_max_send_wr(depth)
                .setup_max_recv_wr(1)
                .build()
                .map_err(failed)?;
            let mut init = QueuePairAttribute::new();
            init.setup_state(QueuePairState::Init)
                .setup_pkey_index(0)
                .setup_port(nic.port)
                .setup_access_flags(access);
            pair.modify(&init).map_err(failed).map(|()| pair)
        };
        let pairs = [create()?, create()?];
        let endpoint = Endpoint {
            gid: gid.gid().raw,
            numbers: pairs.each_ref().map(|pair| pair.qp_number().into()),
            first_packet: fastrand::u32(..1 << 24).into(),
            lid: port.lid().into(),
            mtu: port.active_mtu() as u8,
            reads_max: nic.reads_max,
        };
        let mut path = AddressHandleAttribute::new();
        path.setup_port(nic.port);
        let by_gid = port.link_layer() == LinkLayer::Ethernet || nic.gid_index.is_some();
        Ok(Self { pairs, endpoint, path, gid_index: by_gid.then_some(gid.gid_index() as u8) })
    }

    /// What to tell the other end.
    pub fn endpoint(&self) -> Endpoint {
        self.endpoint
    }

    /// Connects to the other end. From here on the two devices need no help from either CPU.
    pub fn connect(&mut self, peer: &Endpoint) -> Result<(), Error> {
        self.path.setup_dest_lid(peer.lid.get());
        if let Some(index) = self.gid_index {
            let hops_max = 64;
            self.path.setup_grh(&Gid { raw: peer.gid }, 0, index, hops_max, 0);
        }
        let mtu = Mtu::from(u32::from(peer.mtu.clamp(Mtu::Mtu256 as u8, self.endpoint.mtu)));
        let reads_max = self.endpoint.reads_max.min(peer.reads_max);
        for (pair, number) in self.pairs.iter_mut().zip(peer.numbers) {
            let mut receiving = QueuePairAttribute::new();
            receiving
                .setup_state(QueuePairState::ReadyToReceive)
                .setup_address_vector(&self.path)
                .setup_path_mtu(mtu)
                .setup_dest_qp_num(number.get())
                .setup_rq_psn(peer.first_packet.get())
                .setup_max_dest_read_atomic(reads_max)
                .setup_min_rnr_timer(0);
            pair.modify(&receiving).map_err(failed)?;
            let mut sending = QueuePairAttribute::new();
            sending
                .setup_state(QueuePairState::ReadyToSend)
                .setup_sq_psn(self.endpoint.first_packet.get())
                .setup_timeout(ACK_TIMEOUT)
                .setup_retry_cnt(RETRIES)
                .setup_rnr_retry(0)
                .setup_max_read_atomic(reads_max);
            pair.modify(&sending).map_err(failed)?;
        }
        Ok(())
    }
}
