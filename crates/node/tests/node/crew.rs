//! Sessions that move from one of the node's threads to another.

use std::time::Duration;

use futures_util::future::join_all;
use keelring_conformance::{connect, load, run, work_list_of};

use crate::TcpFixture;

/// The latency is so long that each session has a request waiting when its quiet worker lends it.
#[test]
fn a_request_that_is_waiting_when_its_session_moves_runs_once() {
    let fixture = TcpFixture::with(|it| (it.threads, it.latency) = (2, Duration::from_millis(100)));
    run(async {
        join_all((0..40).map(async |_| {
            let session = connect(&fixture).await;
            for _ in 0..25 {
                session.post(work_list_of(|work| work.faa(0, 1))).await.unwrap();
                session.ack(session.token());
            }
        }))
        .await;
        assert_eq!(load(&*connect(&fixture).await, 0).await, Ok(40 * 25));
    });
}
