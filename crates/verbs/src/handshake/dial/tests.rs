use std::io::Write;
use std::net::TcpListener;
use std::process::Command;

use super::*;
use crate::Key;

fn run(test: impl Future<Output = ()>) {
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(test);
}

/// Starts a lookup that the test answers.
async fn plant_lookup(dialer: &Dialer) -> oneshot::Sender<io::Result<Vec<SocketAddr>>> {
    let (sender, lookup) = oneshot::channel();
    *dialer.lookup.lock().await = Some(lookup);
    sender
}

#[test]
fn the_last_address_serves_until_a_lookup_gives_another() {
    run(async {
        let nodes = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        let [old, new] = nodes.each_ref().map(|node| node.local_addr().unwrap());
        let dialer = Dialer::new("no name".into(), Key::generate());
        let reached = async || dialer.connect().await.unwrap().peer_addr().unwrap();
        plant_lookup(&dialer).await.send(Ok(vec![old])).unwrap();
        assert_eq!(reached().await, old);
        plant_lookup(&dialer).await.send(Err(io::Error::other("no resolver"))).unwrap();
        assert_eq!(reached().await, old);
        let slow = plant_lookup(&dialer).await;
        assert_eq!(reached().await, old);
        slow.send(Ok(vec![new])).unwrap();
        assert_eq!(reached().await, new);
        let _silent = plant_lookup(&dialer).await;
        assert_eq!(reached().await, new);
    });
}

#[test]
fn a_dial_leaves_a_silent_address_as_soon_as_the_name_has_moved() {
    run(async {
        let old = tokio::net::TcpSocket::new_v4().unwrap();
        old.bind("127.0.0.1:0".parse().unwrap()).unwrap();
        let (old, new) = (old.listen(0).unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
        let dialer = Dialer::new("no name".into(), Key::generate());
        plant_lookup(&dialer).await.send(Ok(vec![old.local_addr().unwrap()])).unwrap();
        // This fills the backlog, so the old address answers no further dial.
        let _first = dialer.connect().await.unwrap();
        let slow = plant_lookup(&dialer).await;
        let answer = async {
            sleep(3 * LOOKUP_WAIT).await;
            slow.send(Ok(vec![new.local_addr().unwrap()])).unwrap();
        };
        let (stream, ()) = futures_util::future::join(dialer.connect(), answer).await;
        assert_eq!(stream.unwrap().peer_addr().unwrap(), new.local_addr().unwrap());
    });
}

#[test]
fn a_dialer_with_one_socket_waits_for_its_handshake_and_then_dials_again() {
    // The limit of files binds a whole process, so the test runs in one of its own.
    if std::env::var_os("IS_ALONE").is_none() {
        let mut alone = Command::new(std::env::current_exe().unwrap());
        alone.args(["--exact", std::thread::current().name().unwrap()]).env("IS_ALONE", "1");
        let said = String::from_utf8(alone.output().unwrap().stdout).unwrap();
        assert!(said.contains(" 1 passed"), "{said}");
        return;
    }
    run(async {
        use rustix::process::{Resource::Nofile, Rlimit, getrlimit, setrlimit};
        let node = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let dialer = Dialer::new(node.local_addr().unwrap().to_string(), Key::generate());
        let attempt = || dialer.first_answered(Purpose::TcpControl, dialer.next_session());
        assert!(attempt().await.is_err());
        let _lost = node.accept().await.unwrap();

        let plenty = getrlimit(Nofile);
        setrlimit(Nofile, Rlimit { current: Some(0), ..plenty }).unwrap();
        let failed = [attempt().await.is_err(), attempt().await.is_err()];
        let mut last = pin!(attempt());
        let waits = futures_util::FutureExt::now_or_never(&mut last).is_none();
        setrlimit(Nofile, plenty).unwrap();
        assert_eq!(failed, [true; 2]);
        assert!(waits, "the attempt gave up without waiting for the older handshake");

        let (redialled, _) = patiently(node.accept()).await.unwrap().unwrap();
        redialled.into_std().unwrap().write_all(&[0]).unwrap();
        assert_eq!(last.await.unwrap().session.attempt, 3);
    });
}

#[test]
fn a_slow_first_lookup_is_not_the_nodes_fault() {
    run(async {
        let node = TcpListener::bind("127.0.0.1:0").unwrap();
        let dialer = Dialer::new("no name".into(), Key::generate());
        let answer = plant_lookup(&dialer).await;
        let error = dialer.connect().await.err().unwrap().to_string();
        assert!(error.contains("the lookup of its name"), "{error}");
        let answering = async {
            sleep(2 * SILENCE_MAX).await;
            answer.send(Ok(vec![node.local_addr().unwrap()])).unwrap();
        };
        assert!(futures_util::future::join(dialer.connect(), answering).await.0.is_ok());
    });
}
