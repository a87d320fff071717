//! What wardens say to each other.

use std::collections::BTreeSet;
use std::rc::Rc;

use futures_util::future::join_all;
use keelring_protocol::council::{PATIENCE, Request, WardenList, decode, encode};
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendResult, SnapshotResponse, StreamAppendError, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::{AnyError, RaftNetworkFactory, RaftNetworkV2};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::disk::Disk;
use crate::host::{host, within};
use crate::lists::Lists;
use crate::raft::{Era, RunId, SNAPSHOT_PATIENCE, Snapshot, SnapshotMeta, Types, Vote};
use crate::record::Tip;

/// A message gets [`PATIENCE`] once more for each so many bytes.
const BYTES_PER_PATIENCE: usize = 256 << 10;

#[derive(Serialize, Deserialize)]
pub enum Message {
    /// Asks for a [`Status`].
    Status(Lists),
    /// A candidate for a cold start asks for a promise of an era with this list and number, and then for a [`Status`].
    Promise(WardenList, u32),
    /// Asks the leader to admit this run as a learner, which then catches up.
    Enrol(String, RunId),
    /// Only this run may take the message, and only if it belongs to no other era.
    Raft(RunId, Era, RaftMessage),
    /// Asks for a [`Pace`](crate::pace::Pace), of the servers from this one on.
    Pace(usize),
}

#[derive(Serialize, Deserialize)]
pub enum RaftMessage {
    Append(AppendEntriesRequest<Types>),
    PreVote(VoteRequest<Types>),
    Vote(VoteRequest<Types>),
    Snapshot(Vote, SnapshotMeta, Vec<u8>),
    HandOver(TransferLeaderRequest<Types>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Stage {
    /// The run belongs to no era, so its log cannot change.
    Waiting,
    CatchingUp,
    CaughtUp,
    /// A majority of the voters has answered it lately.
    Leading,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    pub address: String,
    pub run: RunId,
    pub stage: Stage,
    /// The better of the run's log and its legacy.
    pub tip: Option<Tip>,
    pub promised: u32,
    pub lists: Lists,
    /// How many servers it reaches.
    pub reached: usize,
    /// Whether its disk may lack something that it has acknowledged.
    pub is_doubted: bool,
}

/// Gives nothing if the warden is silent or refuses.
pub async fn ask<T: DeserializeOwned>(address: &str, message: &Message) -> Option<T> {
    let request = encode(&Request::Peer(&encode(message)));
    let patience = match message {
        Message::Pace(_) => SNAPSHOT_PATIENCE,
        _ => PATIENCE * (1 + request.len() / BYTES_PER_PATIENCE) as u32,
    };
    let host = host();
    let reply = within(patience.min(SNAPSHOT_PATIENCE), host.reach().send(address, &request)).await;
    decode(decode::<Option<&[u8]>>(&reply?.ok()?)??)
}

/// The answers of the wardens at these addresses. One that knows itself by another address has been
/// reached by mistake, and says nothing about the warden that was meant.
pub async fn survey(addresses: &BTreeSet<String>, message: &Message) -> Vec<Status> {
    let answers = addresses.iter().map(async |address| {
        ask(address, message).await.filter(|status: &Status| status.address == *address)
    });
    join_all(answers).await.into_iter().flatten().collect()
}

/// The library's network, within one era.
#[derive(Clone)]
pub struct Network {
    pub era: Era,
    /// Nothing is sent while this hangs.
    pub disk: Rc<Disk>,
}

pub struct Peer {
    network: Network,
    run: RunId,
    address: String,
}

type Sent<T> = Result<T, RPCError<Types>>;

impl Peer {
    async fn send<T: DeserializeOwned>(&self, message: RaftMessage) -> Sent<T> {
        let message = Message::Raft(self.run, self.network.era, message);
        let reply =
            if self.network.disk.hangs() { None } else { ask(&self.address, &message).await };
        reply.ok_or_else(|| Unreachable::new(&AnyError::error("no answer")).into())
    }
}

impl RaftNetworkFactory<Types> for Network {
    type Network = Peer;

    async fn new_client(&mut self, run: RunId, address: &String) -> Peer {
        Peer { network: self.clone(), run, address: address.clone() }
    }
}

impl RaftNetworkV2<Types> for Peer {
    type SnapshotData = Vec<u8>;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Sent<AppendResult<Types>> {
        let reply: Result<_, StreamAppendError<Types>> =
            self.send(RaftMessage::Append(request)).await?;
        Ok(reply.map_err(Into::into))
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Sent<VoteResponse<Types>> {
        self.send(RaftMessage::PreVote(request)).await
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Sent<VoteResponse<Types>> {
        self.send(RaftMessage::Vote(request)).await
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Sent<TransferLeaderResponse<Types>> {
        self.send(RaftMessage::HandOver(request)).await
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: Snapshot,
        _: impl Future<Output = ReplicationClosed> + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        Ok(self.send(RaftMessage::Snapshot(vote, snapshot.meta, snapshot.snapshot)).await?)
    }
}
