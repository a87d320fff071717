//! Strangers at a node that has few files left, and other users of the same machine.

use std::fs::{self, File, Permissions};
use std::io::Write;
use std::net::{Ipv6Addr, SocketAddr, TcpStream};
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown};
use std::path::PathBuf;
use std::rc::Rc;
use std::time::Duration;

use keelring::{Key, Pool};
use keelring_conformance::{load, run};
use keelring_harness::Process;
use keelring_node::local::free_address;
use keelring_verbs::handshake::{self, Hello, Purpose, ServerName, SessionId};
use keelring_verbs::{Dialer, Session};
use rustix::process::{Pid, Resource, Rlimit, getrlimit, prlimit};
use tempfile::TempDir;
use tokio::io::AsyncReadExt;
use tokio::time::{sleep, timeout};

use crate::fixture::{TIMEOUT, command, eventually, fails, start};

const PAUSE: Duration = Duration::from_millis(10);

/// A pool file whose one server is not running.
fn pool_file(name: &str) -> (TempDir, PathBuf, Pool) {
    let directory = TempDir::new().unwrap();
    let file = directory.path().join("pool.toml");
    let pool = Pool::new(name, vec![free_address(None).unwrap()]);
    pool.save(&file).unwrap();
    (directory, file, pool)
}

struct LoneNode {
    process: Process,
    pool: Pool,
    file: PathBuf,
    directory: TempDir,
}

impl LoneNode {
    /// It has no keep-alive, so no session ends merely because it is idle.
    fn start() -> Self {
        Self::start_on(pool_file("tide"), "")
    }

    fn start_on((directory, file, pool): (TempDir, PathBuf, Pool), flags: &str) -> Self {
        let line = "memnode --server 0 --region r --size 8 --threads 2 --no-keep-alive";
        let mut node = command(&file, &format!("{line}{flags}"));
        node.current_dir(&directory).stderr(File::create(directory.path().join("log")).unwrap());
        Self { process: start(node).0, pool, file, directory }
    }

    fn files(&mut self) -> u64 {
        fs::read_dir(format!("/proc/{}/fd", self.process.child().id())).unwrap().count() as u64
    }

    fn limit_files(&mut self, files: u64) {
        let limit = Rlimit { current: Some(files), ..getrlimit(Resource::Nofile) };
        prlimit(Some(Pid::from_child(self.process.child())), Resource::Nofile, limit).unwrap();
    }

    async fn session(&self) -> Rc<dyn Session> {
        let fabric = self.pool.fabric(0);
        persistently(async || fabric.connect().await.ok()).await
    }
}

async fn persistently<T>(attempt: impl AsyncFn() -> Option<T>) -> T {
    let attempts = async {
        loop {
            match attempt().await {
                Some(outcome) => return outcome,
                None => sleep(PAUSE).await,
            }
        }
    };
    timeout(TIMEOUT, attempts).await.expect("it did not happen in time")
}

async fn recorded_opening(pool: &Pool) -> Vec<u8> {
    let (mut ours, mut tap) = tokio::io::duplex(1024);
    let hello = Hello {
        purpose: Purpose::TcpControl,
        session: SessionId { fabric: 1, attempt: 1 },
        server: ServerName {
            number: Some(0),
            machine: 0,
            address: pool.servers[0].parse().unwrap(),
        },
    };
    _ = timeout(Duration::ZERO, handshake::prove(&mut ours, &pool.keyring(), hello)).await;
    drop(ours);
    let mut opening = Vec::new();
    tap.read_to_end(&mut opening).await.unwrap();
    opening
}

/// Half of the strangers are mute, and half replay a client's first message. If the node waited for
/// each to time out, the last would keep a client out for minutes.
#[test]
fn strangers_neither_take_a_nodes_last_files_nor_make_it_count_a_shortage() {
    let mut node = LoneNode::start();
    let files = node.files();
    node.limit_files(files + 4);
    let address = node.pool.servers[0].clone();
    run(async {
        let opening = recorded_opening(&node.pool).await;
        let flood = || {
            let mut strangers: Vec<_> =
                (0..120).map(|_| TcpStream::connect(&address).unwrap()).collect();
            strangers.iter_mut().step_by(2).for_each(|it| _ = it.write_all(&opening));
            strangers
        };
        let mut sessions = Vec::new();
        for _ in 0..4 {
            let _strangers = flood();
            sessions.push(node.session().await);
        }
        // The sessions now have every file.
        let (_strangers, dialer) = (flood(), Dialer::new(address.clone(), node.pool.keyring()));
        persistently(async || dialer.report().await.ok()).await;
        for session in &sessions {
            assert_eq!(load(&**session, 0).await, Ok(0));
        }
    });
    let log = fs::read_to_string(node.directory.path().join("log")).unwrap();
    assert!(!log.contains("cannot accept"), "{log}");
}

/// Whoever held the node's port while the node was down has many first messages that the node has
/// never seen. If the node waited for each to time out, they would keep a client out for 50 s.
#[test]
fn first_messages_from_before_a_nodes_start_do_not_take_its_last_files() {
    run(async {
        let (site, mut openings) = (pool_file("tide"), Vec::new());
        for _ in 0..120 {
            openings.push(recorded_opening(&site.2).await);
        }
        sleep(PAUSE).await;
        let mut node = LoneNode::start_on(site, "");
        let files = node.files();
        node.limit_files(files + 4);
        // The node is stopped meanwhile, so that it finds each connection with its message.
        node.process.pause();
        let replay = |opening: &Vec<u8>| {
            let mut stranger = TcpStream::connect(&node.pool.servers[0]).unwrap();
            stranger.write_all(opening).map(|()| stranger).unwrap()
        };
        let _strangers: Vec<_> = openings.iter().map(replay).collect();
        node.process.resume();
        assert_eq!(load(&*node.session().await, 0).await, Ok(0));
    });
}

/// The limit is so low that the node cannot find out who is waiting. That may be a client.
#[test]
fn a_node_that_cannot_even_shake_hands_tells_its_sessions_that_it_is_behind() {
    let mut node = LoneNode::start();
    run(async {
        let session = node.session().await;
        node.limit_files(3);
        let _newcomer = TcpStream::connect(&node.pool.servers[0]).unwrap();
        let log = node.directory.path().join("log");
        persistently(async || {
            load(&*session, 0).await.unwrap();
            let has_noticed = fs::read_to_string(&log).unwrap().contains("cannot accept");
            (has_noticed && session.is_node_behind()).then_some(())
        })
        .await;
    });
}

/// A stranger holds another address by which clients know server 0, and passes their handshakes on.
/// That address is a removed server's in an old pool file, or the other address of `localhost`.
#[test]
fn only_a_node_that_is_told_of_a_relay_admits_a_handshake_for_another_address() {
    for is_relayed in [false, true] {
        let node =
            LoneNode::start_on(pool_file("tide"), if is_relayed { " --relayed" } else { "" });
        let own: SocketAddr = node.pool.servers[0].parse().unwrap();
        let others = ["192.0.2.7:7400".parse().unwrap(), (Ipv6Addr::LOCALHOST, own.port()).into()];
        for (fabric, address) in (1..).zip(others) {
            let server = ServerName { number: Some(0), machine: 0, address };
            let session = SessionId { fabric, attempt: 1 };
            let hello = Hello { purpose: Purpose::TcpControl, session, server };
            let outcome = run(async {
                let mut stream = tokio::net::TcpStream::connect(own).await.unwrap();
                let keyring = node.pool.keyring();
                timeout(TIMEOUT, handshake::introduce(&mut stream, &keyring, hello)).await.unwrap()
            });
            assert_eq!(outcome.is_ok(), is_relayed, "{address}: {outcome:?}");
        }
    }
}

#[test]
fn a_node_that_has_no_free_file_still_ends_the_sessions_of_a_retired_key() {
    let mut node = LoneNode::start();
    run(async {
        let session = node.session().await;
        node.limit_files(8);
        node.pool.key = Key::generate();
        node.pool.save(&node.file).unwrap();
        persistently(async || load(&*session, 0).await.err()).await;
    });
}

#[test]
fn up_gives_its_key_to_no_reader_of_an_earlier_file() {
    let (_directory, file, planted) = pool_file("local");
    let (up, user) = ("up --servers 1 --pages 1024", file.metadata().unwrap().uid());
    fs::set_permissions(&file, Permissions::from_mode(0o644)).unwrap();
    let started = start(command(&file, up));
    assert_ne!(Pool::load(&file).unwrap().key, planted.key);
    assert_eq!(file.metadata().unwrap().mode() & 0o777, 0o600);
    drop(started);

    // Only root can give a file away.
    let (_directory, file, planted) = pool_file("local");
    if chown(&file, Some(user + 1), None).is_ok() {
        fails(&file, up, "belongs to another user");
        assert_eq!(Pool::load(&file).unwrap(), planted);
    }
}

#[test]
fn a_lock_on_the_folder_does_not_hold_up_a_change_of_the_key() {
    let (directory, file, _) = pool_file("tide");
    let folder = File::open(&directory).unwrap();
    folder.lock().unwrap();
    let mut add = Process::spawn(command(&file, "key add")).unwrap();
    assert!(eventually(|| add.exited()).success());
    assert!(Pool::load(&file).unwrap().old_key.is_some());
}
