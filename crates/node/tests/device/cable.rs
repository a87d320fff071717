//! What a bad link does to real verbs. These tamper with the guest's first cable (see
//! `scripts/guest/cables`), so they run only there, one at a time.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::process::Command;
use std::time::{Duration, Instant};

use keelring_conformance::{Fixture, KEY, connect, load, run, store, work_list_of};
use keelring_verbs::{ConnectError, SILENCE_MAX, Session, WorkList};

use super::RdmaFixture;

/// A region's file begins with a label of this length.
const LABEL_LEN: u64 = 64 << 10;

/// What leaves one end of the cable suffers as `netem` is told, until this is dropped.
struct Damage(&'static str);

impl Damage {
    fn at(end: &'static str, netem: &str) -> Self {
        let damage = Self(end);
        damage.set(netem);
        damage
    }

    fn set(&self, netem: &str) {
        let arguments = format!("qdisc replace dev {} root netem {netem}", self.0);
        assert!(Command::new("tc").args(arguments.split(' ')).status().unwrap().success());
    }
}

impl Drop for Damage {
    fn drop(&mut self) {
        self.set("delay 200us");
    }
}

/// In how many of 100 tries a READ saw the WRITE that was posted after it.
async fn overtaken(session: &dyn Session, read_len: usize, fenced: bool) -> usize {
    let last = read_len as u64 - 8;
    let mut count = 0;
    for _ in 0..100 {
        let mut work = store(last, 0);
        let read = work.read(0, read_len);
        if fenced {
            work.fence();
        }
        work.write(last, &[1]);
        let replies = session.post(work).await.unwrap();
        count += usize::from(replies.words(read).last() != Some(0));
    }
    count
}

/// A READ whose reply is lost reads the memory again, after whatever was posted behind it.
#[test]
fn only_a_fence_keeps_a_write_behind_a_read() {
    run(async {
        let fixture = RdmaFixture::start(false);
        let session = connect(&fixture).await;
        let clean = overtaken(&*session, 4096, false).await;
        let _lossy = Damage::at("memnode0", "delay 200us loss 10%");
        let unfenced = overtaken(&*session, 4096, false).await;
        let fenced = overtaken(&*session, 4096, true).await;
        println!("overtaken: {clean} without loss, {unfenced} unfenced, {fenced} fenced");
        assert!(unfenced > 0, "this cable would hide a missing fence");
        assert_eq!(fenced, 0);
    });
}

#[test]
fn an_atomic_runs_once_however_often_it_is_sent() {
    run(async {
        let fixture = RdmaFixture::start(false);
        let session = connect(&fixture).await;
        let _lossy = Damage::at("memnode0", "delay 200us loss 2%");
        let _acking = Damage::at("client0", "delay 200us duplicate 5%");
        let mut work = WorkList::new();
        let tickets: Vec<_> = (0..2000).map(|_| work.faa(0, 1)).collect();
        let replies = session.post(work).await.unwrap();
        assert!(tickets.into_iter().map(|ticket| replies.word(ticket)).eq(0..2000));
        assert_eq!(load(&*session, 0).await, Ok(2000));
    });
}

/// When both acknowledgements are lost, Soft-RoCE takes that of the resent WRITE for the atomic's.
#[test]
fn an_atomic_behind_a_write_is_answered_truly_or_not_at_all() {
    run(async {
        let fixture = RdmaFixture::start(false);
        for _ in 0..3 {
            let session = connect(&fixture).await;
            let first = load(&*session, 0).await.unwrap();
            let _lossy = Damage::at("memnode0", "delay 200us loss 25%");
            for count in first..first + 100 {
                let mut work = store(8, count);
                let ticket = work.faa(0, 1);
                match session.post(work).await {
                    Ok(replies) => assert_eq!(replies.word(ticket), count),
                    Err(why) => {
                        println!("after {} tries: {why}", count - first);
                        break;
                    }
                }
            }
        }
    });
}

/// The error is the same, whether the verb was lost on its way there or ran and lost its reply.
#[test]
fn a_cut_link_is_in_doubt_within_the_silence() {
    run(async {
        for (end, ran) in [("client0", 0), ("memnode0", 1)] {
            let fixture = RdmaFixture::start(true);
            let fabric = fixture.fabric(KEY);
            let session = fabric.connect().await.unwrap();
            let (cut, posted) = (Damage::at(end, "loss 100%"), Instant::now());
            let why = session.post(work_list_of(|work| work.faa(0, 1))).await.unwrap_err();
            println!("cut at {end}, after {:?}: {why}", posted.elapsed());
            assert!(posted.elapsed() < SILENCE_MAX + Duration::from_millis(200));
            assert!(session.post(store(0, 9)).await.is_err());
            assert!(matches!(fabric.connect().await, Err(ConnectError::Unreachable(_))));
            drop(cut);
            assert_eq!(load(&*fabric.connect().await.unwrap(), 0).await, Ok(ran));
        }
    });
}

#[test]
fn a_short_cut_only_delays() {
    run(async {
        let fixture = RdmaFixture::start(true);
        let session = connect(&fixture).await;
        let cut = Damage::at("memnode0", "loss 100%");
        let added = session.post(work_list_of(|work| work.faa(0, 1)));
        tokio::time::sleep(SILENCE_MAX / 3).await;
        drop(cut);
        added.await.unwrap();
        assert_eq!(load(&*session, 0).await, Ok(1));
    });
}

/// A WRITE that the network holds back outlives its sender's queue pair. Only the node can stop it.
#[test]
fn the_keep_alive_stops_a_write_that_the_network_held_back() {
    for (keep_alive, landed) in [(false, 1), (true, 0)] {
        let outcome = (0..30).find_map(|_| run(hold_a_write_back(keep_alive)));
        assert_eq!(outcome, Some(landed));
    }
}

/// Gives the word that the WRITE aims at, long after the next session has begun. There is no outcome if
/// the WRITE was not held back for that long, since the earlier session's next beat had it sent again.
async fn hold_a_write_back(keep_alive: bool) -> Option<u64> {
    let fixture = RdmaFixture::start(keep_alive);
    let fabric = fixture.fabric(KEY);
    // A READ would come a round trip after the next session has begun.
    let region = File::open(&fixture.config.region_path).unwrap();
    let word = || {
        let mut bytes = [0; 8];
        region.read_exact_at(&mut bytes, LABEL_LEN).unwrap();
        u64::from_le_bytes(bytes)
    };
    let earlier = fabric.connect().await.unwrap();
    let slow = Damage::at("client0", "delay 600ms");
    drop(earlier.post(store(0, 1)));
    drop(slow);
    let later = fabric.connect().await.unwrap();
    let was_held_back = !keep_alive || word() == 0;
    println!("keep-alive {keep_alive}, held back {was_held_back}");
    tokio::time::sleep(SILENCE_MAX).await;
    assert_eq!(load(&*later, 0).await, Ok(word()));
    was_held_back.then(word)
}
