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
//! A node on loopback that was told no number may be behind a tunnel that it knows nothing of. A stranger
//! can pass a handshake into that tunnel, so the kernel must show that no stranger was the first hop.
//! The hops between are hidden, but only the client can sign a request, and it reads the region before
//! it writes there. So the node takes its name from the first client that *writes*, and keeps that in
//! its region's label. A client that reaches the node directly sets or corrects the name, which ends the connections that rested on the wrong one. But
//! once the region is in use through a tunnel, a direct client that gives another number is refused.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex, OnceLock, PoisonError, Weak};

use keelring_verbs::handshake::ServerName;

use crate::region::Region;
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
    /// has dialled.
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

    pub(crate) fn is_relayed(&self) -> bool {
        self.is_relayed
    }

    pub(crate) fn get(&self) -> Option<Arc<Place>> {
        self.held.lock().unwrap_or_else(PoisonError::into_inner).clone()
    }
}

/// Why the node took a handshake to be meant for it.
pub(crate) enum Recognition {
    Address,
    Number(Weak<Place>),
    Learned(Weak<Learned>),
    /// The node had no name. The cell gets its first one, which may be this.
    Candidate(ServerName, Weak<OnceLock<ServerName>>),
}

impl Recognition {
    pub(crate) fn is_withdrawn(&self) -> bool {
        match self {
            Self::Address => false,
            Self::Number(number) => number.strong_count() == 0,
            Self::Learned(name) => name.strong_count() == 0,
            Self::Candidate(name, first) => {
                first.upgrade().is_none_or(|it| it.get().is_some_and(|it| !is_like(*name, *it)))
            }
        }
    }

    /// Says whether the client may write. The first candidate that asks gives the node its name.
    pub(crate) fn may_write(&self, region: &Region) -> bool {
        let Self::Candidate(name, first) = self else { return true };
        let Some(first) = first.upgrade() else { return false };
        first.get_or_init(|| {
            region.set_server_name(Learned { name: *name, is_direct: false });
            *name
        });
        !self.is_withdrawn()
    }
}

/// What a node knows of its name.
pub(crate) struct Naming {
    number: ServerNumber,
    may_learn: bool,
    learned: Option<Arc<Learned>>,
    /// The first name, which a worker may set. The cell is replaced when the name is corrected.
    first: Arc<OnceLock<ServerName>>,
}

impl Naming {
    pub(crate) fn new(listen: SocketAddr, number: ServerNumber) -> Self {
        let may_learn = listen.ip().to_canonical().is_loopback();
        Self { number, may_learn, learned: None, first: Arc::default() }
    }

    /// Whether the next client may give the node its name.
    pub(crate) fn is_nameless(&self) -> bool {
        self.may_learn && self.learned.is_none() && self.number.get().is_none()
    }

    /// Takes up the name that an earlier node on the same region has learned.
    pub(crate) fn recall(&mut self, name: Option<Learned>) {
        if self.may_learn && self.learned.is_none() && Arc::weak_count(&self.first) == 0 {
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
        if self.may_learn && self.learned.is_none() {
            let is_first = is_direct && self.first.set(name).is_ok();
            let is_direct = is_first && Arc::weak_count(&self.first) == 0;
            let learned = Learned { name: *self.first.get()?, is_direct };
            self.learned = Some(Arc::new(learned));
            if is_first {
                return Some(learned);
            }
        }
        // From now on a client relies on the name, as if that had come through a tunnel.
        if let Some(Recognition::Learned(_)) = self.recognise(name, arrival)
            && let Some(learned) = self.learned.as_mut().filter(|it| it.is_direct)
        {
            *learned = Arc::new(Learned { is_direct: false, ..**learned });
            return Some(**learned);
        }
        let is_news = is_direct
            && name.number.is_some()
            && !place_of(self.learned.as_ref()?.name).is_some_and(|place| means(name, place))
            && (!self.contradicts_tunnel(name) || is_blank());
        is_news.then(|| {
            self.first = Arc::new(name.into());
            **self.learned.insert(Arc::new(Learned { name, is_direct }))
        })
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
        let Some(learned) = &self.learned else {
            let may_name =
                self.may_learn && self.may_guess(name, arrival) && arrival.began_with_ours;
            return may_name.then(|| Recognition::Candidate(name, Arc::downgrade(&self.first)));
        };
        is_like(name, learned.name).then(|| Recognition::Learned(Arc::downgrade(learned)))
    }
}

/// A server that is removed and added again may get another number at the same address.
fn is_like(name: ServerName, learned: ServerName) -> bool {
    place_of(learned).is_some_and(|place| means(name, place))
        || is_same(name.address, learned.address)
}

fn place_of(name: ServerName) -> Option<Place> {
    Some((name.number?.into(), name.machine))
}

fn means(name: ServerName, (number, machine): Place) -> bool {
    name.means(number, machine)
}

/// Whether a client has dialled a relay of ours on its own machine, and not merely the other address
/// of `localhost`.
fn is_tunnel(dialled: SocketAddr, Arrival { local, is_ours, .. }: Arrival) -> bool {
    let (ip, ours) = (dialled.ip().to_canonical(), local.ip().to_canonical());
    is_ours
        && ip.is_loopback()
        && (dialled.port() != local.port() || ip.is_ipv4() == ours.is_ipv4())
}

pub(super) fn is_same(one: SocketAddr, other: SocketAddr) -> bool {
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
    fn a_relayed_node_of_any_number_answers_only_to_that_number_and_to_its_machine() {
        let (ours, relay) = ("10.0.0.1:7400".parse().unwrap(), "10.0.0.2:7400".parse().unwrap());
        let arrival = Arrival { local: ours, is_ours: false, began_with_ours: false };
        let numbers = [0, 254, 255, 256, 511, 1023];
        for (own, machine) in numbers.into_iter().zip([0xdead_beef, 0].into_iter().cycle()) {
            let number = ServerNumber::new(true);
            number.set_with_machine(Some((own, machine)));
            let naming = Naming::new(ours, number);
            let admits = |number, machine| {
                let name = ServerName::decode(ServerName::new(number, machine, relay).encode());
                naming.recognise(name, arrival).is_some()
            };
            for meant in numbers {
                assert_eq!([machine, 0].map(|it| admits(Some(meant), it)), [meant == own; 2]);
            }
            assert_eq!(admits(Some(own), 7), machine == 0);
            assert!(!admits(None, 0));
        }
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
            assert!(naming.learn(name, local, || true).is_none());
            assert_eq!(naming.recognise(name, local).is_some(), is_tunnel);
        }
    }
}
