//! Which of the listed wardens a process is, and where it listens.

use std::io::ErrorKind::AddrInUse;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, TcpListener, ToSocketAddrs};
use std::time::{Duration, Instant};

use keelring::Pool;
use keelring::parts::{PoolReach, run_event_loop};
use keelring_protocol::council::{WardenList, all_lists, stored_lists};
use keelring_protocol::planted;
use keelring_verbs::is_own_address;

use super::place::{Error, Place, TAKEOVER_WAIT};

/// For how long a start waits for the servers' lists, if its pool file lists it.
const GLANCE: Duration = Duration::from_millis(250);

/// A list of one warden, for a pool whose clients are all on this machine. Its loopback address is drawn at random, so
/// that no other pool has it, and no other socket takes its port while the warden is down.
///
/// # Errors
///
/// Fails if this machine has no port to spare.
pub fn local_list() -> std::io::Result<WardenList> {
    Ok(WardenList::new([keelring_node::local::free_address(None)?]))
}

/// Listens as one of the pool's wardens. Gives the list that has it, and its address there.
pub fn listen(pool: &Pool, place: &Place) -> Result<(WardenList, String, TcpListener), Error> {
    WardenList::new(place.advertise.clone()).check().map_err(Error::Advertise)?;
    let list = latest_list(pool, false)?;
    if let Ok((address, socket)) = claim(&list, place) {
        return Ok((list, address, socket));
    }
    // Only the other wardens may know of a change, and our predecessor may be stopping.
    let (list, began) = (latest_list(pool, true)?, Instant::now());
    loop {
        let may_wait = began.elapsed() < TAKEOVER_WAIT && !planted!("warden-awaits-no-directory");
        match claim(&list, place) {
            Err(Error::Listen(_, why)) if why.kind() == AddrInUse && may_wait => {
                std::thread::sleep(TAKEOVER_WAIT / 200);
            }
            outcome => return outcome.map(|(address, socket)| (list, address, socket)),
        }
    }
}

/// This has a thread of its own, since the caller may be inside an event loop.
fn latest_list(pool: &Pool, is_thorough: bool) -> std::io::Result<WardenList> {
    let pool = pool.clone();
    let look = move || {
        run_event_loop(async {
            let reach = PoolReach::new(move || pool.clone());
            if is_thorough { all_lists(&reach).await } else { stored_lists(&reach, GLANCE).await }
        })
    };
    let lists = keelring_verbs::threads::builder().spawn(look)?.join();
    Ok(WardenList::latest(&lists.unwrap_or_else(|panic| std::panic::resume_unwind(panic))?))
}

/// Binds the first listed address that fits the place, and is free.
fn claim(list: &WardenList, place: &Place) -> Result<(String, TcpListener), Error> {
    let mut failure = None;
    for address in &list.addresses {
        let Some(local) = socket_for(address, place) else { continue };
        match TcpListener::bind(local) {
            Ok(socket) => return Ok((address.clone(), socket)),
            Err(why) => failure = Some(Error::Listen(local, why)),
        }
    }
    Err(failure.unwrap_or_else(|| match list.addresses.is_empty() {
        true => Error::NoList,
        false => Error::Unlisted(list.addresses.clone()),
    }))
}

/// Where a warden in this place would listen, if it can be the one that others reach at `address`.
fn socket_for(address: &str, place: &Place) -> Option<SocketAddr> {
    let (host, port) = address.rsplit_once(':')?;
    let (port, fixed) = (port.parse().ok()?, place.listen.filter(|it| it.port() != 0));
    let own = || address.to_socket_addrs().into_iter().flatten().filter(|it| is_own_address(*it));
    let everywhere = |is_v6| match is_v6 {
        true => SocketAddr::from((Ipv6Addr::UNSPECIFIED, port)),
        false => SocketAddr::from((Ipv4Addr::UNSPECIFIED, port)),
    };
    // Debian gives a machine's own name a loopback address, although others know it by another.
    let is_name = host.trim_matches(['[', ']']).parse::<IpAddr>().is_err() && host != "localhost";
    let default = || {
        let best = own().min_by_key(|it| (it.ip().is_loopback(), it.is_ipv6()))?;
        Some(if is_name && best.ip().is_loopback() { everywhere(false) } else { best })
    };
    match (&place.advertise, fixed) {
        (Some(advertised), _) if advertised != address => None,
        (Some(_), _) => fixed.or_else(default).or(Some(everywhere(host.starts_with('[')))),
        (None, Some(fixed)) => {
            let fits = |it: SocketAddr| {
                it.ip() == fixed.ip()
                    || fixed.ip().is_unspecified()
                    || is_name && it.ip().is_loopback()
            };
            (fixed.port() == port && own().any(fits)).then_some(fixed)
        }
        (None, None) => default(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_flags_choose_among_the_listed_addresses() {
        let socket = |listen: &str, advertise: &str| {
            let advertise = Some(advertise.to_owned()).filter(|it| !it.is_empty());
            let place = Place { listen: listen.parse().ok(), advertise, ..Place::default() };
            socket_for("127.0.0.9:7420", &place).map_or(String::new(), |it| it.to_string())
        };
        for listen in ["", "127.0.0.1:0", "127.0.0.9:7420"] {
            assert_eq!(socket(listen, ""), "127.0.0.9:7420");
        }
        assert_eq!(socket("0.0.0.0:7420", ""), "0.0.0.0:7420");
        assert_eq!(socket("127.0.0.1:1", "127.0.0.9:7420"), "127.0.0.1:1");
        for (listen, advertise) in
            [("127.0.0.1:7420", ""), ("127.0.0.9:1", ""), ("", "127.0.0.9:1")]
        {
            assert_eq!(socket(listen, advertise), "");
        }
    }
}
