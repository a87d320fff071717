//! Strangers at a node that has few files left, and other users of the same machine.

use std::fs::{self, File, Permissions};
use std::io::Write;
use std::net::{Ipv6Addr, SocketAddr, TcpStream};
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown};
use std::path::PathBuf;
use std::rc::Rc;
use std::time::Duration;

use keelring::{Key, Pool};
use keelring_conformance::{load, run, work_list_of};
use keelring_harness::Process;
use keelring_node::local::free_address;
use keelring_verbs::handshake::{self, Hello, Purpose, ServerName, SessionId};
use keelring_verbs::link::Link;
use keelring_verbs::tcp::wire;
use keelring_verbs::{Dialer, KEEP_ALIVE, KeepAliveToken, Session};
use rustix::process::{Pid, Resource, Rlimit, getrlimit, prlimit};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{sleep, timeout};

use crate::fixture::{TIMEOUT, command, eventually, fails, start};

const PAUSE: Duration = Duration::from_millis(10);

/// A pool file whose one server is not running.
fn pool_file(name: &str) -> (TempDir, PathBuf, Pool) {
    let directory = TempDir::new_in("/dev/shm").unwrap();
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
        let mut node = command(&file, &format!("{line} --never-restored{flags}"));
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

    /// The node's end of a handshake that names no socket, and so seems to have passed a relay.
    async fn relayed(&self, purpose: Purpose, fabric: u128, attempt: u64) -> Relayed {
        let address = self.pool.servers[0].parse().unwrap();
        let server = ServerName { number: Some(0), machine: 0, address };
        let hello = Hello { purpose, session: SessionId { fabric, attempt }, server };
        let (mut stream, keyring) =
            (tokio::net::TcpStream::connect(address).await.unwrap(), self.pool.keyring());
        let welcome = timeout(TIMEOUT, handshake::introduce(&mut stream, &keyring, hello)).await;
        let (_, token, link) = welcome.unwrap().unwrap();
        Relayed { stream, token, link }
    }

    /// A relayed session in which one request has been answered.
    async fn used(&self, fabric: u128, attempt: u64) -> Relayed {
        let mut session = self.relayed(Purpose::TcpControl, fabric, attempt).await;
        assert!(session.is_served().await);
        session
    }

    fn assert_no_shortage(&self) {
        let log = fs::read_to_string(self.directory.path().join("log")).unwrap();
        assert!(!log.contains("cannot accept"), "{log}");
    }
}

struct Relayed {
    stream: tokio::net::TcpStream,
    token: KeepAliveToken,
    link: Link,
}

impl Relayed {
    /// Posts a request that acks the token of the last reply, and says whether it is answered.
    async fn is_served(&mut self) -> bool {
        let head = wire::request_head(&work_list_of(|work| work.faa(0, 0)), self.token).unwrap();
        let mut stream = self.link.over(&mut self.stream);
        _ = stream.write_all(&head).await;
        let mut reply = [0; wire::HEADER_LEN + 8];
        let is_served = timeout(TIMEOUT, stream.read_exact(&mut reply)).await.unwrap().is_ok();
        if is_served {
            self.token = wire::ReplyHeader::decode(reply.first_chunk().unwrap()).unwrap().token;
        }
        is_served
    }

    async fn assert_ends(&mut self) {
        let mut rest = Vec::new();
        _ = timeout(TIMEOUT, self.stream.read_to_end(&mut rest)).await.expect("it is still open");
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

/// Whoever has a relay's port gets fresh first messages, many times a second from each client.
#[test]
fn first_messages_that_a_relay_passes_on_do_not_take_a_nodes_last_files() {
    let mut node = LoneNode::start();
    let files = node.files();
    node.limit_files(files + 4);
    run(async {
        sleep(PAUSE).await;
        node.process.pause();
        let mut strangers = Vec::new();
        for _ in 0..120 {
            let mut stranger = TcpStream::connect(&node.pool.servers[0]).unwrap();
            stranger.write_all(&recorded_opening(&node.pool).await).unwrap();
            strangers.push(stranger);
        }
        node.process.resume();
        assert_eq!(load(&*node.session().await, 0).await, Ok(0));
    });
}

#[test]
fn a_relayed_session_ends_if_it_is_never_used_but_outlasts_its_clients_pause() {
    let node = LoneNode::start();
    run(async {
        let mut paused = node.used(1, 1).await;
        node.relayed(Purpose::TcpControl, 2, 1).await.assert_ends().await;
        // The node looks at its silent sessions when it admits another.
        let _other = node.used(3, 1).await;
        sleep(Duration::from_millis(1_200)).await;
        assert!(paused.is_served().await);
    });
}

/// The stranger passes a request on, hangs up on the client, and keeps the node's ends.
#[test]
fn a_relay_holds_no_file_of_a_session_that_its_client_has_given_up() {
    let mut node = LoneNode::start();
    run(async {
        let mut old = node.used(1, 1).await;
        let mut channel = node.relayed(Purpose::TcpSmallChannel, 1, 1).await;
        let mut kept = vec![node.used(1, 2).await];
        old.assert_ends().await;
        channel.assert_ends().await;
        // The node is now full, and has room for the next session only in place of the last.
        sleep(PAUSE * 10).await;
        let files = node.files();
        node.limit_files(files);
        for attempt in 3..40 {
            kept.push(node.used(1, attempt).await);
        }
    });
    node.assert_no_shortage();
}

#[test]
fn silent_relayed_sessions_give_way_to_a_client_that_has_no_file() {
    let mut node = LoneNode::start();
    run(async {
        let (mut busy, mut direct) = (node.used(1, 1).await, vec![node.session().await]);
        let mut silent = [node.used(2, 1).await, node.used(3, 1).await, node.used(4, 1).await];
        for _ in 0..10 {
            sleep(KEEP_ALIVE / 10).await;
            assert!(busy.is_served().await);
        }
        let files = node.files();
        node.limit_files(files);
        for _ in 0..silent.len() {
            direct.push(node.session().await);
        }
        silent[0].assert_ends().await;
        assert!(busy.is_served().await);
        for session in &direct {
            assert_eq!(load(&**session, 0).await, Ok(0));
        }
    });
    node.assert_no_shortage();
}

/// Each command is a new client, so a relay can have any number of sessions that are not silent yet.
#[test]
fn fresh_relayed_sessions_give_way_too_and_the_stalest_goes_first() {
    let mut node = LoneNode::start();
    node.limit_files(64);
    run(async {
        let (first, mut busy) = (node.session().await, node.used(0, 1).await);
        let mut hoarded = Vec::new();
        for fabric in 1..=4 * 64 {
            hoarded.push(node.relayed(Purpose::TcpControl, fabric, 1).await);
            assert!(busy.is_served().await);
            node.assert_no_shortage();
        }
        for session in [node.session().await, first] {
            assert_eq!(load(&*session, 0).await, Ok(0));
        }
    });
    node.assert_no_shortage();
}

#[test]
fn silent_relayed_sessions_get_at_most_an_eighth_of_a_nodes_files() {
    let mut node = LoneNode::start();
    node.limit_files(160);
    run(async {
        let mut kept = Vec::new();
        for fabric in 0..21 {
            kept.push(node.used(fabric, 1).await);
        }
        sleep(KEEP_ALIVE).await;
        let _direct = node.session().await;
        kept[0].assert_ends().await;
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
    let mut add = Process::spawn(command(&file, "key add --force")).unwrap();
    assert!(eventually(|| add.exited()).success());
    assert!(Pool::load(&file).unwrap().old_key.is_some());
}
