//! A node whose queue of new connections is longer than a client waits in one attempt.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use keelring_conformance::{Fixture, KEY, load, run};
use keelring_verbs::tcp::TcpFabric;
use keelring_verbs::{Fabric, SILENCE_MAX};
use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::spawn_local;
use tokio::time::sleep;

use crate::TcpFixture;

const TIMEOUT: Duration = Duration::from_secs(30);

/// Passes connections on to the node, each after the wait that its number calls for.
async fn relay(listener: TcpListener, node: SocketAddr, wait: fn(usize) -> Duration) {
    for number in 0.. {
        let (mut near, _) = listener.accept().await.unwrap();
        spawn_local(async move {
            sleep(wait(number)).await;
            let mut far = TcpStream::connect(node).await.unwrap();
            _ = copy_bidirectional(&mut near, &mut far).await;
        });
    }
}

fn gets_in_behind(wait: fn(usize) -> Duration) {
    let fixture = TcpFixture::start(true);
    run(async {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let fabric = TcpFabric::new(listener.local_addr().unwrap().to_string(), KEY);
        spawn_local(relay(listener, fixture.config.listen, wait));
        let began = Instant::now();
        loop {
            if let Ok(session) = fabric.connect().await
                && load(&*session, 0).await == Ok(0)
            {
                return;
            }
            assert!(began.elapsed() < TIMEOUT, "the client never got in");
        }
    });
}

#[test]
fn a_client_keeps_its_place_in_a_long_queue() {
    gets_in_behind(|_| SILENCE_MAX * 5 / 2);
}

#[test]
fn a_place_that_is_never_served_keeps_no_client_out() {
    gets_in_behind(|number| if number == 0 { 2 * TIMEOUT } else { Duration::ZERO });
}
