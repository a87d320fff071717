//! What the verbs do, and in which order.

use futures_util::future::{join, join_all, try_join_all};
use keelring_verbs::{WORK_LIST_BYTES_MAX, WORK_LIST_VERBS_MAX, WorkList};

use super::{Fixture, REGION_LEN, connect, load, store, work_list_of};

/// A WRITE changes its own bytes and no others, up to the region's last.
pub async fn bytes_come_back_at_any_alignment<R: Fixture>() {
    let fixture = R::start(true);
    let session = connect(&fixture).await;
    assert_eq!(session.server_hello().region_len, REGION_LEN);
    let base = REGION_LEN - 32;
    let mut model = [0; 32];
    for start in 0..=16 {
        let mut work = WorkList::new();
        let mut expected = Vec::new();
        for len in 0..=32 - start {
            let bytes: Vec<u8> = (0..len).map(|at| (start * 31 + len * 7 + at) as u8).collect();
            model[start..start + len].copy_from_slice(&bytes);
            work.fence();
            work.write(base + start as u64, &bytes);
            expected.push((work.read(base + start as u64, len), bytes));
            expected.push((work.read(base, 32), model.to_vec()));
        }
        let replies = session.post(work).await.unwrap();
        for (read, bytes) in expected {
            assert_eq!(replies.bytes(read), bytes);
        }
    }
}

/// Words are little-endian, and an FAA wraps.
pub async fn atomics_fetch_the_old_word<R: Fixture>() {
    let fixture = R::start(true);
    let mut work = WorkList::new();
    work.write(8, &[1, 2, 0, 0, 0, 0, 0, 0]);
    let won = work.cas(8, 0x0201, u64::MAX);
    work.fence();
    let added = work.faa(8, 0x0403);
    work.fence();
    let left = work.read(8, 8);
    let replies = connect(&fixture).await.post(work).await.unwrap();
    assert_eq!((replies.word(won), replies.word(added)), (0x0201, u64::MAX));
    assert_eq!(replies.bytes(left), [2, 4, 0, 0, 0, 0, 0, 0]);
}

/// A lost CAS changes nothing and stops nothing.
pub async fn a_verb_runs_after_a_lost_cas<R: Fixture>() {
    let fixture = R::start(true);
    let mut work = store(0, 5);
    let lost = work.cas(0, 6, 7);
    work.fence();
    work.write(8, &[9]);
    let words = work.read(0, 16);
    let replies = connect(&fixture).await.post(work).await.unwrap();
    assert_eq!(replies.word(lost), 5);
    assert_eq!(replies.words(words).collect::<Vec<_>>(), [5, 9]);
}

/// Whoever sees the atomic that follows a WRITE also sees all of that WRITE.
pub async fn nothing_overtakes_a_write<R: Fixture>() {
    let fixture = R::start(false);
    let (writer, reader) = (connect(&fixture).await, connect(&fixture).await);
    let write = async {
        for round in 1..=200 {
            let mut work = work_list_of(|work| work.write(4096, &[round; 16 << 10]));
            work.faa(0, 1);
            writer.post(work).await.unwrap();
        }
    };
    let read = async {
        let mut published = 0;
        while published < 200 {
            let mut work = WorkList::new();
            let count = work.read_word(0);
            work.fence();
            let body = work.read(4096, 16 << 10);
            let replies = reader.post(work).await.unwrap();
            published = replies.word(count) as u8;
            assert!(replies.bytes(body).iter().all(|round| *round >= published));
        }
    };
    join(write, read).await;
}

/// A fenced WRITE disturbs neither a long READ nor an atomic before it.
pub async fn a_fence_waits_for_reads_and_atomics<R: Fixture>() {
    const LEN: u64 = 256 << 10;
    let fixture = R::start(false);
    let session = connect(&fixture).await;
    for round in 0..20 {
        let mut work = WorkList::new();
        let (read, counted) = (work.read(0, LEN as usize), work.faa(LEN, 1000));
        work.fence();
        work.write(LEN - 8, [round + 1; 2].map(u64::to_le_bytes).as_flattened());
        let replies = session.post(work).await.unwrap();
        assert_eq!((replies.words(read).last(), replies.word(counted)), (Some(round), round));
    }
}

/// Posting fixes the order, whichever result is awaited first.
pub async fn work_lists_run_in_the_order_of_posting<R: Fixture>() {
    let fixture = R::start(false);
    let session = connect(&fixture).await;
    let mut work = WorkList::new();
    work.fence();
    let ticket = work.faa(0, 1);
    let posted: Vec<_> = (0..3000).map(|_| session.post(work.clone())).collect();
    for (position, result) in posted.into_iter().enumerate().rev() {
        assert_eq!(result.await.unwrap().word(ticket), position as u64);
    }
}

/// The dropped work list's reply must not be mistaken for the next work list's reply either.
pub async fn a_dropped_result_recalls_nothing<R: Fixture>() {
    let fixture = R::start(true);
    let session = connect(&fixture).await;
    drop(session.post(work_list_of(|work| work.faa(0, 41))));
    assert!(session.post(WorkList::new()).await.unwrap().0.is_empty());
    assert_eq!(load(&*session, 0).await, Ok(41));
}

/// Several of the largest work lists are posted at once, which is far more than any buffer on the
/// way holds.
pub async fn the_largest_work_lists_fit<R: Fixture>() {
    let fixture = R::start(false);
    let session = connect(&fixture).await;
    let piece = WORK_LIST_BYTES_MAX / (WORK_LIST_VERBS_MAX / 2);
    let rounds = (0..8).map(|round| {
        let bytes: Vec<u8> =
            (0..WORK_LIST_BYTES_MAX).map(|at| ((at + round) % 251) as u8).collect();
        let mut work = WorkList::new();
        work.fence();
        for (index, bytes) in bytes.chunks(piece).enumerate() {
            work.write((index * piece) as u64, bytes);
            work.read((index * piece) as u64, piece);
        }
        (bytes, work)
    });
    let (expected, lists): (Vec<_>, Vec<_>) = rounds.unzip();
    let replies = try_join_all(lists.into_iter().map(|work| session.post(work))).await;
    assert!(replies.unwrap().into_iter().map(|replies| replies.0).eq(expected));
}

/// Every ticket is drawn exactly once.
pub async fn atomics_of_many_sessions_are_atomic<R: Fixture>() {
    let fixture = R::start(false);
    let clients = (0..4).map(async |_| {
        let session = connect(&fixture).await;
        let mut drawn = Vec::new();
        for _ in 0..10 {
            let mut work = WorkList::new();
            let tickets: Vec<_> = (0..500).map(|_| work.faa(0, 1)).collect();
            let replies = session.post(work).await.unwrap();
            drawn.extend(tickets.into_iter().map(|ticket| replies.word(ticket)));
        }
        drawn
    });
    let mut drawn = join_all(clients).await.concat();
    drawn.sort_unstable();
    assert!(drawn.into_iter().eq(0..20_000));
}

/// A READ of a word sees one WRITE or another, never a part of each.
pub async fn an_aligned_word_never_tears<R: Fixture>() {
    let fixture = R::start(false);
    let (writer, reader) = (connect(&fixture).await, connect(&fixture).await);
    let (mut writes, mut reads) = (WorkList::new(), WorkList::new());
    let words: Vec<_> = (0..1000)
        .map(|round| {
            writes.write(64, &[round as u8; 8]);
            reads.read(64, 8)
        })
        .collect();
    for _ in 0..20 {
        let (written, read) = join(writer.post(writes.clone()), reader.post(reads.clone())).await;
        let (_, replies) = (written.unwrap(), read.unwrap());
        for word in words.iter().map(|word| replies.bytes(*word)) {
            assert_eq!(word, [word[0]; 8]);
        }
    }
}
