//! A session whose replies are late, on a link that makes no new connection either.

use std::cell::Cell;
use std::rc::Rc;
use std::time::{Duration, Instant};

use futures_util::future::select;
use keelring_conformance::{Fixture, KEY, connect, load, run};
use keelring_verbs::tcp::TcpFabric;
use keelring_verbs::{Fabric, SILENCE_MAX};
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy};
use tokio::net::{TcpSocket, TcpStream};
use tokio::task::spawn_local;
use tokio::time::sleep;

use crate::TcpFixture;

const LATE: Duration = Duration::from_millis(1_800);

/// Whether a session outlasts a late reply, after one that took `earlier`. The thread may have another session,
/// which is prompt, and the link may take new connections.
fn survives(earlier: Duration, has_other: bool, accepts: bool) -> bool {
    let fixture = TcpFixture::start(false);
    run(async {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let (address, listener) = (socket.local_addr().unwrap(), socket.listen(0).unwrap());
        let delay = Rc::new(Cell::new(Duration::ZERO));
        let relay = async || {
            let (mut requests, mut near) = listener.accept().await.unwrap().0.into_split();
            let far = TcpStream::connect(fixture.config.listen).await.unwrap();
            let ((mut replies, mut far), delay) = (far.into_split(), delay.clone());
            spawn_local(async move { copy(&mut requests, &mut far).await });
            spawn_local(async move {
                let mut bytes = [0; 4096];
                while let Ok(len @ 1..) = replies.read(&mut bytes).await {
                    sleep(delay.take()).await;
                    _ = near.write_all(&bytes[..len]).await;
                }
            });
        };
        let fabric = TcpFabric::new(address.to_string(), KEY);
        // A client hangs up on a node that has only just started, and dials again.
        let relaying = async {
            loop {
                relay().await;
            }
        };
        let session = select(fabric.connect(), Box::pin(relaying)).await.factor_first().0.unwrap();
        // The kernel drops every SYN while this fills the listener's queue.
        let _plug = (!accepts).then(|| std::net::TcpStream::connect(address).unwrap());
        delay.set(earlier);
        load(&*session, 0).await.unwrap();

        let (other, began) = (connect(&fixture).await, Instant::now());
        let chatting = async {
            loop {
                sleep(Duration::from_millis(100)).await;
                if has_other {
                    load(&*other, 0).await.unwrap();
                }
            }
        };
        delay.set(LATE);
        let outcome = select(Box::pin(load(&*session, 0)), Box::pin(chatting)).await;
        assert!(began.elapsed() >= SILENCE_MAX);
        outcome.factor_first().0.is_ok()
    })
}

#[test]
fn a_session_that_has_been_slow_is_not_traded_for_a_slower_handshake() {
    assert!(survives(Duration::from_millis(200), true, false));
}

#[test]
fn a_session_is_kept_while_no_node_answers() {
    assert!(survives(Duration::ZERO, false, false));
}

#[test]
fn a_slow_session_gives_way_to_a_quick_connection() {
    assert!(!survives(Duration::from_millis(200), false, true));
}

#[test]
fn a_node_that_falls_silent_beside_a_prompt_one_is_given_up() {
    assert!(!survives(Duration::ZERO, true, false));
}
