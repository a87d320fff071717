//! Whether a handshake is meant for this node.
//!
//! A stranger on a dead server's address can pass a client's handshake on to any other node. The
//! handshake names the dead server, so the node must know its own name. It answers to:
//!
//! - the address at which the connection has arrived, which needs no configuration;
//! - its number in the pool, if it was told that, which serves clients behind a relay or NAT.
//!
//! A node on loopback that was told no number may be behind a tunnel that it knows nothing of. It
//! takes its name from its first client, and keeps that in its region's label. A client that reaches
//! the node directly corrects the name, which ends the connections that rested on the wrong one.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex, PoisonError, Weak};

use keelring_verbs::handshake::ServerName;

/// A node's place in the pool file, which can change while the node runs. Clones share it.
#[derive(Clone, Debug, Default)]
pub struct ServerNumber(Arc<Mutex<Option<Arc<usize>>>>);

impl ServerNumber {
    /// Sets the number. The sessions that were admitted by another number end.
    pub fn set(&self, number: Option<usize>) {
        let mut held = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        if held.as_deref() != number.as_ref() {
            *held = number.map(Arc::new);
        }
    }

    fn get(&self) -> Option<Arc<usize>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner).clone()
    }
}

/// Why the node took a handshake to be meant for it.
pub(crate) enum Recognition {
    Address,
    Number(Weak<usize>),
    Learned(Weak<ServerName>),
}

impl Recognition {
    pub(crate) fn is_withdrawn(&self) -> bool {
        match self {
            Self::Address => false,
            Self::Number(number) => number.strong_count() == 0,
            Self::Learned(name) => name.strong_count() == 0,
        }
    }
}

/// What a node knows of its name.
pub(crate) struct Naming {
    number: ServerNumber,
    may_learn: bool,
    learned: Option<Arc<ServerName>>,
}

impl Naming {
    pub(crate) fn new(listen: SocketAddr, number: ServerNumber) -> Self {
        Self { number, may_learn: listen.ip().to_canonical().is_loopback(), learned: None }
    }

    /// Takes up the name that an earlier node on the same region has learned.
    pub(crate) fn recall(&mut self, name: Option<ServerName>) {
        if self.may_learn && self.learned.is_none() {
            self.learned = name.map(Arc::new);
        }
    }

    /// Learns from a handshake that is proved. Says whether the node's name has changed.
    pub(crate) fn learn(&mut self, name: ServerName, local: SocketAddr) -> bool {
        let is_direct = is_same(name.address, local);
        let is_news = self.may_learn
            && match &self.learned {
                None => is_direct || self.number.get().is_none(),
                Some(learned) => {
                    is_direct && name.number.is_some() && name.number != learned.number
                }
            };
        if is_news {
            self.learned = Some(Arc::new(name));
        }
        is_news
    }

    /// Whether the node would recognise the name, once it is proved.
    pub(crate) fn may_recognise(&self, name: ServerName, local: SocketAddr) -> bool {
        self.recognise(name, local).is_some()
            || self.may_learn && self.learned.is_none() && self.number.get().is_none()
    }

    /// `local` is the address at which the connection has arrived.
    pub(crate) fn recognise(&self, name: ServerName, local: SocketAddr) -> Option<Recognition> {
        if is_same(name.address, local) {
            return Some(Recognition::Address);
        }
        if let Some(number) = self.number.get() {
            let is_ours = name.number.map(usize::from) == Some(*number);
            return is_ours.then(|| Recognition::Number(Arc::downgrade(&number)));
        }
        // A server that is removed and added again may get another number at the same address.
        let learned = self.learned.as_ref()?;
        let is_ours = name.number.is_some() && name.number == learned.number
            || is_same(name.address, learned.address);
        is_ours.then(|| Recognition::Learned(Arc::downgrade(learned)))
    }
}

fn is_same(one: SocketAddr, other: SocketAddr) -> bool {
    (one.ip().to_canonical(), one.port()) == (other.ip().to_canonical(), other.port())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_on_the_network_answers_only_to_its_address_and_to_the_number_that_it_was_told() {
        let name = |number, at: &str| ServerName { number, address: at.parse().unwrap() };
        let (number, local) = (ServerNumber::default(), "[::ffff:10.0.0.1]:7400".parse().unwrap());
        let mut naming = Naming::new("[::]:7400".parse().unwrap(), number.clone());
        let mut admit = |name| {
            naming.learn(name, local);
            naming.recognise(name, local)
        };
        assert!(admit(name(Some(1), "10.0.0.2:7400")).is_none());
        assert!(admit(name(Some(1), "10.0.0.1:7400")).is_some());
        assert!(admit(name(Some(1), "10.0.0.1:7401")).is_none());
        number.set(Some(0));
        assert!(admit(name(Some(1), "10.0.0.2:7400")).is_none());
        assert!(admit(name(None, "10.0.0.2:7400")).is_none());
        let relayed = admit(name(Some(0), "10.0.0.2:7400")).unwrap();
        number.set(Some(0));
        assert!(!relayed.is_withdrawn());
        number.set(Some(2));
        assert!(relayed.is_withdrawn());
    }
}
