//! A run's part in Raft.

use std::io;
use std::sync::Arc;

use keelring_protocol::council::{PATIENCE, encode};
use keelring_protocol::planted;
use openraft::async_runtime::watch::WatchReceiver;
use openraft::raft::StreamAppendError;
use openraft::{Config, Instant, Raft, RaftMetrics};

use crate::peers::{Network, RaftMessage, Stage};
use crate::raft::{Membership, RunId, Snapshot, Types};
use crate::record::Tip;
use crate::store::Store;

#[derive(Clone)]
pub struct Member {
    pub raft: Raft<Types, Store>,
    pub store: Store,
}

impl Member {
    pub async fn start(run: RunId, config: Arc<Config>, store: Store) -> io::Result<Member> {
        let network = Network { era: store.era, disk: store.disk.clone() };
        let raft = Raft::new(run, config, network, store.clone(), store.clone()).await;
        Ok(Member { raft: raft.map_err(|why| io::Error::other(why.to_string()))?, store })
    }

    pub fn metric<T>(&self, read: impl FnOnce(&RaftMetrics<Types>) -> T) -> T {
        read(&self.raft.metrics().borrow_watched())
    }

    /// The newest in the log.
    pub fn membership(&self) -> Membership {
        self.metric(|now| now.membership_config.membership().clone())
    }

    pub fn tip(&self) -> Option<Tip> {
        Some(Tip { era: self.store.era, last: self.store.last()?, membership: self.membership() })
    }

    /// The term in which this member leads, if a majority has answered it lately.
    pub fn leads(&self) -> Option<u64> {
        self.metric(|now| {
            let is_heard = now.last_quorum_acked.is_some_and(|at| at.elapsed() < PATIENCE)
                || now.membership_config.voter_ids().all(|voter| voter == now.id);
            (now.state.is_leader() && is_heard).then_some(now.current_term)
        })
    }

    /// Whether a leader has called lately.
    pub fn follows(&self) -> bool {
        self.metric(|now| now.last_leader_contact.is_some_and(|at| at.elapsed() < PATIENCE / 2))
    }

    /// The address of the leader that has called lately.
    pub fn followed(&self) -> Option<String> {
        let leader = self.metric(|now| now.current_leader).filter(|_| self.follows())?;
        self.membership().get_node(&leader).cloned()
    }

    /// Whether this member leads or follows.
    pub fn has_leader(&self) -> bool {
        self.leads().is_some() || self.follows()
    }

    /// What a follower still lacks.
    pub fn lack(&self) -> Option<&'static str> {
        if !self.store.has_caught_up.get() && !planted!("heartbeat-makes-a-warden-ready") {
            return Some("it has yet to copy the leader's log");
        }
        let awaits_vote = self.store.awaits_vote() && !planted!("ready-before-it-votes");
        awaits_vote.then_some("it has yet to take its vote back")
    }

    pub fn stage(&self) -> Stage {
        match self.leads() {
            Some(_) => Stage::Leading,
            None if self.store.has_caught_up.get() => Stage::CaughtUp,
            None => Stage::CatchingUp,
        }
    }

    pub async fn receive(&self, message: RaftMessage) -> Option<Vec<u8>> {
        Some(match message {
            RaftMessage::Append(request) => {
                let reply = self.raft.append_entries(request).await.ok()?;
                encode(&reply.map_err(StreamAppendError::from))
            }
            RaftMessage::PreVote(request) => encode(&self.raft.pre_vote(request).await.ok()?),
            RaftMessage::Vote(request) => encode(&self.raft.vote(request).await.ok()?),
            RaftMessage::HandOver(request) => {
                encode(&self.raft.handle_transfer_leader(request).await.ok()?)
            }
            RaftMessage::Snapshot(vote, meta, snapshot) => {
                let installing = self.raft.install_full_snapshot(vote, Snapshot { meta, snapshot });
                encode(&installing.await.ok()?)
            }
        })
    }
}
