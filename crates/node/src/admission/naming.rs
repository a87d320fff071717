//! Whether a handshake is meant for this node.
//!
//! A stranger on a dead server's address can pass a client's handshake on to any other node. The
//! handshake names the dead server, so the node must know its own name. It answers to:
//!
//! - the address at which the connection has arrived, which needs no configuration;
//! - its number in the pool, if it was told that, and also that clients come through a relay or NAT;
//! - its number, if the client has dialled a tunnel on this machine that is no other user's.
//!
//! A number alone is not enough. A removed server's number goes to another while older pool files
//! still list the dead address, so a number comes with the machine that the client means. And a host
//! name may have an address on which the node does not listen.
//!
//! A node on loopback that was told no number may be behind a tunnel that it knows nothing of. It
//! takes its name from its first client, and keeps that in its region's label. A stranger can pass a
//! handshake into that tunnel, so the kernel must show that no stranger was the first hop. A client that reaches
//! the node directly corrects the name, which ends the connections that rested on the wrong one. But
//! once the region is in use through a tunnel, a direct client that gives another number is refused.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex, PoisonError, Weak};

use keelring_verbs::handshake::ServerName;

use crate::region::name::Learned;

/// A server's number and its [`machine`](ServerName::machine).
type Place = (usize, u32);

/// How a connection has reached the node.
#[derive(Clone, Copy)]
pub(crate) struct Arrival {
    /// The address at which it has arrived.
    pub(crate) local: SocketAddr,
    /// Whether its other end is a process of the node's own user, or of root.
    pub(crate) is_ours: bool,
    /// Whether the client itself has connected to such a process. Only a node without a name finds out.
    pub(crate) began_with_ours: bool,
}

/// A node's place in the pool file, which can change while the node runs. Clones share it.
#[derive(Clone, Debug, Default)]
pub struct ServerNumber {
    held: Arc<Mutex<Option<Arc<Place>>>>,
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
        self.set_with_machine(number.map(|number| (number, 0)));
    }

    /// Sets the number, and says which of the machines that have had that number this is.
    pub fn set_with_machine(&self, number: Option<(usize, u32)>) {
        let mut held = self.held.lock().unwrap_or_else(PoisonError::into_inner);
        if held.as_deref() != number.as_ref() {
            *held = number.map(Arc::new);
        }
    }

    fn get(&self) -> Option<Arc<Place>> {
        self.held.lock().unwrap_or_else(PoisonError::into_inner).clone()
    }
}

/// Why the node took a handshake to be meant for it.
pub(crate) enum Recognition {
    Address,
    Number(Weak<Place>),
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

    /// Whether the next client may give the node its name.
    pub(crate) fn is_nameless(&self) -> bool {
        self.may_learn && self.learned.is_none() && self.number.get().is_none()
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
        arrival: Arrival,
        is_blank: impl FnOnce() -> bool,
    ) -> Option<Learned> {
        let is_direct = is_same(name.address, arrival.local);
        // From now on a client relies on the name, as if that had come through a tunnel.
        if let Some(Recognition::Learned(_)) = self.recognise(name, arrival)
            && let Some(learned) = self.learned.as_mut().filter(|it| it.is_direct)
        {
            *learned = Arc::new(Learned { is_direct: false, ..**learned });
            return Some(**learned);
        }
        let is_news = self.may_learn
            && match &self.learned {
                None => is_direct || self.may_guess(name, arrival) && arrival.began_with_ours,
                Some(learned) => {
                    is_direct
                        && name.number.is_some()
                        && !place_of(learned.name).is_some_and(|place| means(name, place))
                        && (!self.contradicts_tunnel(name) || is_blank())
                }
            };
        is_news.then(|| **self.learned.insert(Arc::new(Learned { name, is_direct })))
    }

    /// Whether the node's only number has come through a tunnel, and this name has another.
    fn contradicts_tunnel(&self, name: ServerName) -> bool {
        let learned =
            self.learned.as_ref().filter(|it| !it.is_direct && self.number.get().is_none());
        let place = learned.and_then(|it| place_of(it.name));
        place.is_some_and(|place| name.number.is_some() && !means(name, place))
    }

    /// Whether the node would recognise the name, once it is proved.
    pub(crate) fn may_recognise(&self, name: ServerName, arrival: Arrival) -> bool {
        self.recognise(name, arrival).is_some()
            || self.may_learn && self.learned.is_none() && self.may_guess(name, arrival)
    }

    fn may_guess(&self, name: ServerName, arrival: Arrival) -> bool {
        self.number.get().is_none() && is_tunnel(name.address, arrival)
    }

    pub(crate) fn recognise(&self, name: ServerName, arrival: Arrival) -> Option<Recognition> {
        if is_same(name.address, arrival.local) {
            return (!self.contradicts_tunnel(name)).then_some(Recognition::Address);
        } else if !self.number.is_relayed && !is_tunnel(name.address, arrival) {
            return None;
        }
        if let Some(number) = self.number.get() {
            return means(name, *number).then(|| Recognition::Number(Arc::downgrade(&number)));
        }
        // A server that is removed and added again may get another number at the same address.
        let learned = self.learned.as_ref()?;
        let is_ours = place_of(learned.name).is_some_and(|place| means(name, place))
            || is_same(name.address, learned.name.address);
        is_ours.then(|| Recognition::Learned(Arc::downgrade(learned)))
    }
}

fn place_of(name: ServerName) -> Option<Place> {
    Some((name.number?.into(), name.machine))
}

/// A pool file that was written by hand has no machines, so the number must do.
fn means(name: ServerName, (number, machine): Place) -> bool {
    name.number.map(usize::from) == Some(number)
        && (name.machine == machine || name.machine == 0 || machine == 0)
}

/// Whether a client has dialled a relay of ours on its own machine, and not merely the other address
/// of `localhost`.
fn is_tunnel(dialled: SocketAddr, Arrival { local, is_ours, .. }: Arrival) -> bool {
    let (ip, ours) = (dialled.ip().to_canonical(), local.ip().to_canonical());
    is_ours
        && ip.is_loopback()
        && (dialled.port() != local.port() || ip.is_ipv4() == ours.is_ipv4())
}

fn is_same(one: SocketAddr, other: SocketAddr) -> bool {
    (one.ip().to_canonical(), one.port()) == (other.ip().to_canonical(), other.port())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_on_the_network_answers_only_to_its_address_and_to_the_number_that_it_was_told() {
        let name =
            |number, at: &str| ServerName { number, machine: 0, address: at.parse().unwrap() };
        let (number, local) = (ServerNumber::new(true), "[::ffff:10.0.0.1]:7400".parse().unwrap());
        let local = Arrival { local, is_ours: false, began_with_ours: false };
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
        let local = Arrival { local, is_ours: true, began_with_ours: true };
        for (at, is_tunnel) in [("10.0.0.2:7400", false), ("[::1]:7400", false), ("[::1]:7", true)]
        {
            let name = ServerName { number: Some(1), machine: 0, address: at.parse().unwrap() };
            assert_eq!(naming.may_recognise(name, local), is_tunnel);
            assert_eq!(naming.learn(name, local, || true).is_some(), is_tunnel);
            assert_eq!(naming.recognise(name, local).is_some(), is_tunnel);
        }
    }
}
