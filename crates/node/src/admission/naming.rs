//! Whether a handshake is meant for this node.
//!
//! A stranger on a dead server's address can pass a client's handshake on to any other node. The
//! handshake names the dead server, so the node must know its own name. It answers to:
//!
//! - the address at which the connection has arrived, which needs no configuration;
//! - its number in the pool, if it was told that, and also that clients come through a relay or NAT;
//! - its number, if the client has dialled a tunnel on the client's own machine.
//!
//! A number alone is not enough. A removed server's number goes to another while older pool files
//! still list the dead address, and a host name may have an address on which the node does not listen.
//!
//! A node on loopback that was told no number may be behind a tunnel that it knows nothing of. It
//! takes its name from its first client, and keeps that in its region's label. A client that reaches
//! the node directly corrects the name, which ends the connections that rested on the wrong one. But
//! once the region is in use through a tunnel, a direct client that gives another number is refused.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex, PoisonError, Weak};

use keelring_verbs::handshake::ServerName;

use crate::region::name::Learned;

/// A node's place in the pool file, which can change while the node runs. Clones share it.
#[derive(Clone, Debug, Default)]
pub struct ServerNumber {
    held: Arc<Mutex<Option<Arc<usize>>>>,
    is_relayed: bool,
}

impl ServerNumber {
    /// No number yet. If `is_relayed`, the node will answer to its number whatever address a client
    /// has dialled, so whoever answers at such an address can get a session.
    pub fn new(is_relayed: bool) -> Self {
        Self { is_relayed, ..Self::default() }
    }

    /// Sets the number. The sessions that were admitted by another number end.
    pub fn set(&self, number: Option<usize>) {
        let mut held = self.held.lock().unwrap_or_else(PoisonError::into_inner);
        if held.as_deref() != number.as_ref() {
            *held = number.map(Arc::new);
        }
    }

    fn get(&self) -> Option<Arc<usize>> {
        self.held.lock().unwrap_or_else(PoisonError::into_inner).clone()
    }
}

/// Why the node took a handshake to be meant for it.
pub(crate) enum Recognition {
    Address,
    Number(Weak<usize>),
    Learned(Weak<Learned>),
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
    learned: Option<Arc<Learned>>,
}

impl Naming {
    pub(crate) fn new(listen: SocketAddr, number: ServerNumber) -> Self {
        Self { number, may_learn: listen.ip().to_canonical().is_loopback(), learned: None }
    }

    /// Takes up the name that an earlier node on the same region has learned.
    pub(crate) fn recall(&mut self, name: Option<Learned>) {
        if self.may_learn && self.learned.is_none() {
            self.learned = name.map(Arc::new);
        }
    }

    /// Learns from a handshake that is proved. Gives the node's name, if that has changed.
    pub(crate) fn learn(
        &mut self,
        name: ServerName,
        local: SocketAddr,
        is_blank: impl FnOnce() -> bool,
    ) -> Option<Learned> {
        let is_direct = is_same(name.address, local);
        let is_news = self.may_learn
            && match &self.learned {
                None => is_direct || self.may_guess(name, local),
                Some(learned) => {
                    is_direct
                        && name.number.is_some()
                        && name.number != learned.name.number
                        && (!self.contradicts_tunnel(name) || is_blank())
                }
            };
        is_news.then(|| **self.learned.insert(Arc::new(Learned { name, is_direct })))
    }

    /// Whether the node's only number has come through a tunnel, and this name has another.
    fn contradicts_tunnel(&self, name: ServerName) -> bool {
        let learned =
            self.learned.as_ref().filter(|it| !it.is_direct && self.number.get().is_none());
        learned
            .and_then(|it| it.name.number.zip(name.number))
            .is_some_and(|(one, other)| one != other)
    }

    /// Whether the node would recognise the name, once it is proved.
    pub(crate) fn may_recognise(&self, name: ServerName, local: SocketAddr) -> bool {
        self.recognise(name, local).is_some()
            || self.may_learn && self.learned.is_none() && self.may_guess(name, local)
    }

    fn may_guess(&self, name: ServerName, local: SocketAddr) -> bool {
        self.number.get().is_none() && is_tunnel(name.address, local)
    }

    /// `local` is the address at which the connection has arrived.
    pub(crate) fn recognise(&self, name: ServerName, local: SocketAddr) -> Option<Recognition> {
        if is_same(name.address, local) {
            return (!self.contradicts_tunnel(name)).then_some(Recognition::Address);
        } else if !self.number.is_relayed && !is_tunnel(name.address, local) {
            return None;
        }
        if let Some(number) = self.number.get() {
            let is_ours = name.number.map(usize::from) == Some(*number);
            return is_ours.then(|| Recognition::Number(Arc::downgrade(&number)));
        }
        // A server that is removed and added again may get another number at the same address.
        let learned = self.learned.as_ref()?;
        let is_ours = name.number.is_some() && name.number == learned.name.number
            || is_same(name.address, learned.name.address);
        is_ours.then(|| Recognition::Learned(Arc::downgrade(learned)))
    }
}

/// Whether a client has dialled its own machine, but not merely the other address of `localhost`.
fn is_tunnel(dialled: SocketAddr, local: SocketAddr) -> bool {
    let (ip, ours) = (dialled.ip().to_canonical(), local.ip().to_canonical());
    ip.is_loopback() && (dialled.port() != local.port() || ip.is_ipv4() == ours.is_ipv4())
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
        let (number, local) = (ServerNumber::new(true), "[::ffff:10.0.0.1]:7400".parse().unwrap());
        let mut naming = Naming::new("[::]:7400".parse().unwrap(), number.clone());
        let mut admit = |name| {
            naming.learn(name, local, || true);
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

    #[test]
    fn a_new_node_on_loopback_takes_no_name_from_another_machine_or_from_its_own_other_address() {
        let local = "127.0.0.1:7400".parse().unwrap();
        let mut naming = Naming::new(local, ServerNumber::default());
        for (at, is_tunnel) in [("10.0.0.2:7400", false), ("[::1]:7400", false), ("[::1]:7", true)]
        {
            let name = ServerName { number: Some(1), address: at.parse().unwrap() };
            assert_eq!(naming.may_recognise(name, local), is_tunnel);
            assert_eq!(naming.learn(name, local, || true).is_some(), is_tunnel);
            assert_eq!(naming.recognise(name, local).is_some(), is_tunnel);
        }
    }
}
