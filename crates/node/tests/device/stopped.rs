//! A node whose process stands still while its device goes on.

use std::time::{Duration, Instant};

use keelring_conformance::channels::{open, put};
use keelring_conformance::{load, run, store};
use keelring_verbs::channel::Class;
use keelring_verbs::{ConnectError, Fabric, KEEP_ALIVE};
use tokio::time::sleep;

use super::process::NodeProcess;

#[test]
fn without_the_keep_alive_only_new_sessions_need_the_node() {
    let node = NodeProcess::start(false);
    run(async {
        let session = node.fabric().connect().await.unwrap();
        node.process.stop();
        assert!(matches!(node.fabric().connect().await, Err(ConnectError::Unreachable(_))));
        for round in 1..=10 {
            sleep(KEEP_ALIVE / 6).await;
            session.post(store(0, round)).await.unwrap();
            assert_eq!(load(&*session, 0).await, Ok(round));
        }
        for class in [Class::Small, Class::Bulk] {
            let count = session.channels().unwrap().suggested(class);
            // One more is for submitted transfers, and all are in use at once.
            let mut in_use = Vec::new();
            for channel in (0..=count).map(|_| open(&*session, class)) {
                in_use.push(put(channel, 8, 1).await.unwrap());
            }
        }
    });
}

/// For how long no TCP socket of this process has sent anything to that address.
fn quiet_time(address: &str) -> Duration {
    let peer = rustix::net::SocketAddrAny::from(address.parse::<std::net::SocketAddr>().unwrap());
    let times = std::fs::read_dir("/proc/self/fd").unwrap().filter_map(|entry| {
        let fd = entry.ok()?.file_name().to_str()?.parse().ok()?;
        // SAFETY: a descriptor that has been closed only makes these calls fail, and the report is plain numbers.
        unsafe {
            let found = rustix::net::getpeername(std::os::fd::BorrowedFd::borrow_raw(fd));
            let (mut info, mut len): (libc::tcp_info, _) =
                (std::mem::zeroed(), size_of::<libc::tcp_info>() as u32);
            libc::getsockopt(
                fd,
                libc::IPPROTO_TCP,
                libc::TCP_INFO,
                (&raw mut info).cast(),
                &raw mut len,
            );
            (found.ok()?? == peer).then_some(info.tcpi_last_data_sent)
        }
    });
    Duration::from_millis(times.min().expect("the session has a socket").into())
}

#[test]
fn the_keep_alive_seldom_needs_a_message_to_the_nodes_processor() {
    let node = NodeProcess::start(true);
    run(async {
        let session = node.fabric().connect().await.unwrap();
        let (began, mut longest) = (Instant::now(), Duration::ZERO);
        while began.elapsed() < 2 * KEEP_ALIVE {
            load(&*session, 0).await.unwrap();
            sleep(Duration::from_millis(50)).await;
            longest = longest.max(quiet_time(&node.address));
        }
        assert!(longest > KEEP_ALIVE / 4, "there were pings every {longest:?}");
    });
}

/// The node cannot end the session of a client that froze, so no other client may get as far as
/// reclaiming that one's seat. That would be a second after the session fell due, at the earliest.
#[test]
fn with_the_keep_alive_nobody_gets_past_an_overdue_session() {
    let node = NodeProcess::start(true);
    run(async {
        let frozen = node.fabric().connect().await.unwrap();
        let due = Instant::now() + KEEP_ALIVE;
        let reclaimer = node.fabric().connect().await.unwrap();
        while Instant::now() + Duration::from_millis(300) < due {
            load(&*reclaimer, 0).await.unwrap();
            sleep(Duration::from_millis(50)).await;
        }
        node.process.stop();
        sleep(due + Duration::from_millis(500) - Instant::now()).await;
        assert!(reclaimer.post(store(0, 1)).await.is_err());

        node.process.resume();
        let later = node.fabric().connect().await.unwrap();
        assert!(frozen.post(store(0, 2)).await.is_err());
        assert_eq!(load(&*later, 0).await, Ok(0));
    });
}
