//! What the verbs do, and in which order.

use futures_util::future::{join, join_all, try_join_all};

use super::{REGION_LEN, Rig, batch_of, connect, load, store};
use crate::Queue::{Control, Data};
use crate::{BATCH_BYTES_MAX, BATCH_VERBS_MAX, Batch};

/// A WRITE changes its own bytes and no others, up to the region's last.
pub async fn bytes_come_back_at_any_alignment<R: Rig>() {
    let rig = R::start(true);
    let session = connect(&rig).await;
    assert_eq!(session.greeting().region_len, REGION_LEN);
    let base = REGION_LEN - 32;
    let mut model = [0; 32];
    for start in 0..=16 {
        let mut batch = Batch::new();
        let mut expected = Vec::new();
        for len in 0..=32 - start {
            let bytes: Vec<u8> = (0..len).map(|at| (start * 31 + len * 7 + at) as u8).collect();
            model[start..start + len].copy_from_slice(&bytes);
            batch.fence();
            batch.write(base + start as u64, &bytes);
            expected.push((batch.read(base + start as u64, len), bytes));
            expected.push((batch.read(base, 32), model.to_vec()));
        }
        let replies = session.post(Control, batch).await.unwrap();
        for (read, bytes) in expected {
            assert_eq!(replies.bytes(read), bytes);
        }
    }
}

/// Words are little-endian, and an FAA wraps.
pub async fn atomics_fetch_the_old_word<R: Rig>() {
    let rig = R::start(true);
    let mut batch = Batch::new();
    batch.write(8, &[1, 2, 0, 0, 0, 0, 0, 0]);
    let won = batch.cas(8, 0x0201, u64::MAX);
    batch.fence();
    let added = batch.faa(8, 0x0403);
    let left = batch.read(8, 8);
    let replies = connect(&rig).await.post(Control, batch).await.unwrap();
    assert_eq!((replies.word(won), replies.word(added)), (0x0201, u64::MAX));
    assert_eq!(replies.bytes(left), [2, 4, 0, 0, 0, 0, 0, 0]);
}

/// A lost CAS changes nothing and stops nothing.
pub async fn a_verb_runs_after_a_lost_cas<R: Rig>() {
    let rig = R::start(true);
    let mut batch = store(0, 5);
    let lost = batch.cas(0, 6, 7);
    batch.fence();
    batch.write(8, &[9]);
    let words = batch.read(0, 16);
    let replies = connect(&rig).await.post(Control, batch).await.unwrap();
    assert_eq!(replies.word(lost), 5);
    assert_eq!(replies.words(words).collect::<Vec<_>>(), [5, 9]);
}

/// Whoever sees the atomic that follows a WRITE also sees all of that WRITE.
pub async fn nothing_overtakes_a_write<R: Rig>() {
    let rig = R::start(false);
    let (writer, reader) = (connect(&rig).await, connect(&rig).await);
    let write = async {
        for round in 1..=200 {
            let mut batch = batch_of(|batch| batch.write(4096, &[round; 16 << 10]));
            batch.faa(0, 1);
            writer.post(Control, batch).await.unwrap();
        }
    };
    let read = async {
        let mut published = 0;
        while published < 200 {
            let mut batch = Batch::new();
            let (count, body) = (batch.read_word(0), batch.read(4096, 16 << 10));
            let replies = reader.post(Data, batch).await.unwrap();
            published = replies.word(count) as u8;
            assert!(replies.bytes(body).iter().all(|round| *round >= published));
        }
    };
    join(write, read).await;
}

/// A fenced WRITE disturbs neither a long READ nor an atomic before it.
pub async fn a_fence_waits_for_reads_and_atomics<R: Rig>() {
    const LEN: u64 = 256 << 10;
    let rig = R::start(false);
    let session = connect(&rig).await;
    for round in 0..20 {
        let mut batch = Batch::new();
        let (read, counted) = (batch.read(0, LEN as usize), batch.faa(LEN, 1000));
        batch.fence();
        batch.write(LEN - 8, [round + 1; 2].map(u64::to_le_bytes).as_flattened());
        let replies = session.post(Control, batch).await.unwrap();
        assert_eq!((replies.words(read).last(), replies.word(counted)), (Some(round), round));
    }
}

/// Posting fixes the order, whichever result is awaited first.
pub async fn batches_run_in_the_order_of_posting<R: Rig>() {
    let rig = R::start(false);
    let session = connect(&rig).await;
    for (queue, address) in [(Control, 0), (Data, 8)] {
        let mut batch = Batch::new();
        batch.fence();
        let ticket = batch.faa(address, 1);
        let posted: Vec<_> = (0..3000).map(|_| session.post(queue, batch.clone())).collect();
        for (position, result) in posted.into_iter().enumerate().rev() {
            assert_eq!(result.await.unwrap().word(ticket), position as u64);
        }
    }
}

/// Its reply is not mistaken for the next batch's either.
pub async fn a_dropped_result_recalls_nothing<R: Rig>() {
    let rig = R::start(true);
    let session = connect(&rig).await;
    drop(session.post(Control, batch_of(|batch| batch.faa(0, 41))));
    assert!(session.post(Control, Batch::new()).await.unwrap().0.is_empty());
    assert_eq!(load(&*session, Control, 0).await, Ok(41));
}

/// Several of them at once, far more than any buffer on the way holds.
pub async fn the_largest_batches_fit<R: Rig>() {
    let rig = R::start(false);
    let session = connect(&rig).await;
    let piece = BATCH_BYTES_MAX / (BATCH_VERBS_MAX / 2);
    let rounds = (0..8).map(|round| {
        let bytes: Vec<u8> = (0..BATCH_BYTES_MAX).map(|at| ((at + round) % 251) as u8).collect();
        let mut batch = Batch::new();
        batch.fence();
        for (index, bytes) in bytes.chunks(piece).enumerate() {
            batch.write((index * piece) as u64, bytes);
            batch.read((index * piece) as u64, piece);
        }
        (bytes, batch)
    });
    let (expected, batches): (Vec<_>, Vec<_>) = rounds.unzip();
    let replies = try_join_all(batches.into_iter().map(|batch| session.post(Data, batch))).await;
    assert!(replies.unwrap().into_iter().map(|replies| replies.0).eq(expected));
}

/// Every ticket is drawn exactly once.
pub async fn atomics_of_many_sessions_are_atomic<R: Rig>() {
    let rig = R::start(false);
    let clients = (0..4).map(async |_| {
        let session = connect(&rig).await;
        let mut drawn = Vec::new();
        for _ in 0..10 {
            let mut batch = Batch::new();
            let tickets: Vec<_> = (0..500).map(|_| batch.faa(0, 1)).collect();
            let replies = session.post(Control, batch).await.unwrap();
            drawn.extend(tickets.into_iter().map(|ticket| replies.word(ticket)));
        }
        drawn
    });
    let mut drawn = join_all(clients).await.concat();
    drawn.sort_unstable();
    assert!(drawn.into_iter().eq(0..20_000));
}

/// A READ of a word sees one WRITE or another, never a part of each.
pub async fn an_aligned_word_never_tears<R: Rig>() {
    let rig = R::start(false);
    let (writer, reader) = (connect(&rig).await, connect(&rig).await);
    let (mut writes, mut reads) = (Batch::new(), Batch::new());
    let words: Vec<_> = (0..1000)
        .map(|round| {
            writes.write(64, &[round as u8; 8]);
            reads.read(64, 8)
        })
        .collect();
    for _ in 0..20 {
        let (written, read) =
            join(writer.post(Control, writes.clone()), reader.post(Control, reads.clone())).await;
        let (_, replies) = (written.unwrap(), read.unwrap());
        for word in words.iter().map(|word| replies.bytes(*word)) {
            assert_eq!(word, [word[0]; 8]);
        }
    }
}
