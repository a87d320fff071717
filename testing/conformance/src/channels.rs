//! The rules of [channels](keelring_verbs::channel).

use std::time::{Duration, Instant};

use keelring_verbs::channel::Class::{Bulk, Small};
use keelring_verbs::channel::Direction::{Read, Write};
use keelring_verbs::channel::{
    Channel, ChannelError, Class, Direction, Extent, LIST_BYTES_MAX, LIST_EXTENTS_MAX, LISTS_MAX,
    TRAILER_LEN_MAX,
};
use keelring_verbs::event_loop::sleep;
use keelring_verbs::{KEEP_ALIVE, Session};

use super::{Fixture, KEY, REGION_LEN, connect, load, sleep_until};

const PAUSE: Duration = Duration::from_millis(100);

/// A channel of a session that works.
pub fn open(session: &dyn Session, class: Class) -> Box<dyn Channel> {
    session.channels().expect("a real transport has channels").open(class).unwrap()
}

/// Polls until so many lists have completed. The session's own task runs meanwhile.
pub async fn complete(channel: &mut dyn Channel, mut lists: usize) -> Result<(), ChannelError> {
    let began = Instant::now();
    while lists > 0 {
        let progress = channel.poll()?;
        lists -= progress.completed;
        if !progress.moved {
            // A device keeps repeating a verb that its peer ignores, so a caller needs a limit.
            if began.elapsed() > 2 * KEEP_ALIVE {
                return Err(ChannelError::Broken("no answer".into()));
            }
            sleep(Duration::from_millis(1)).await;
        }
    }
    Ok(())
}

/// Moves consecutive bytes. A channel that fails is dropped before the bytes are.
pub async fn transfer(
    mut channel: Box<dyn Channel>,
    direction: Direction,
    address: u64,
    bytes: &mut [u8],
) -> Result<Box<dyn Channel>, ChannelError> {
    // SAFETY: `bytes` is borrowed until the list has completed or the channel is dropped.
    unsafe { channel.post(direction, &[extent(address, bytes)]) };
    complete(&mut *channel, 1).await.map(|()| channel)
}

/// Writes one word.
pub async fn put(
    channel: Box<dyn Channel>,
    address: u64,
    value: u64,
) -> Result<Box<dyn Channel>, ChannelError> {
    transfer(channel, Write, address, &mut value.to_le_bytes()).await
}

fn extent(address: u64, bytes: &mut [u8]) -> Extent {
    Extent { address, local: bytes.as_mut_ptr(), len: bytes.len() }
}

/// On either class, at odd addresses and lengths, in the largest lists, and at the full depth.
pub async fn scattered_bytes_come_back<R: Fixture>() {
    let fixture = R::start(false);
    let session = connect(&fixture).await;
    let shapes = [(1, 1), (8, 1), (4093, LIST_EXTENTS_MAX), (4096, 256), (LIST_BYTES_MAX, 1)];
    for (round, (len, count)) in shapes.into_iter().enumerate() {
        let pattern = |at: usize| (at % 251 + round) as u8;
        let written: Vec<u8> = (0..LISTS_MAX * len * count).map(pattern).collect();
        let (mut from, mut into) = (written.clone(), vec![0; written.len()]);
        let classes = if round % 2 == 0 { [Small, Bulk] } else { [Bulk, Small] };
        for (class, (direction, bytes)) in
            classes.into_iter().zip([(Write, &mut from), (Read, &mut into)])
        {
            let mut channel = open(&*session, class);
            let place = |(at, bytes)| extent(REGION_LEN - ((at + 1) * (len + 5) - 5) as u64, bytes);
            let extents: Vec<_> = bytes.chunks_mut(len).enumerate().map(place).collect();
            for list in extents.chunks(count) {
                // SAFETY: the buffers outlive the channel.
                unsafe { channel.post(direction, list) };
            }
            complete(&mut *channel, LISTS_MAX).await.unwrap();
        }
        assert!(into == written, "{count} extents of {len} bytes");
    }
}

/// A full list has room for one more short extent.
pub async fn a_full_list_carries_a_trailer<R: Fixture>() {
    let fixture = R::start(false);
    let session = connect(&fixture).await;
    let mut from = Vec::from_iter((0..LIST_BYTES_MAX + TRAILER_LEN_MAX).map(|at| (at % 251) as u8));
    let mut into = vec![0; from.len()];
    for (direction, bytes) in [(Write, &mut from), (Read, &mut into)] {
        let pages = (0..).step_by(8192).zip(bytes.chunks_mut(LIST_BYTES_MAX / LIST_EXTENTS_MAX));
        let list = Vec::from_iter(pages.map(|(address, bytes)| extent(address, bytes)));
        let mut channel = open(&*session, Bulk);
        // SAFETY: the buffers outlive the channel.
        unsafe { channel.post(direction, &list) };
        complete(&mut *channel, 1).await.unwrap();
    }
    assert!(into == from);
}

/// A writer raises a flag and then its data. A reader of the data and then the flag must never find
/// the flag behind, if its channel claims to be ordered.
pub async fn an_ordered_channel_reads_its_lists_in_turn<R: Fixture>() {
    let fixture = R::start(false);
    let session = connect(&fixture).await;
    let (mut data, mut flag, last) = (vec![0; LIST_BYTES_MAX], [0; 8], LIST_BYTES_MAX as u64 - 8);
    let mut channel = put(open(&*session, Bulk), last, 0).await.unwrap();
    let rounds = if channel.is_ordered() { 50 } else { 0 };
    for round in 1..=rounds {
        // SAFETY: the buffers outlive the channel, and are left alone until the lists are complete.
        unsafe {
            channel.post(Read, &[extent(0, &mut data)]);
            channel.post(Read, &[extent(last + 8, &mut flag)]);
        }
        let completed = channel.poll().unwrap().completed;
        session.post(super::store(last + 8, round)).await.unwrap();
        session.post(super::store(last, round)).await.unwrap();
        complete(&mut *channel, 2 - completed).await.unwrap();
        assert!(u64::from_le_bytes(flag) >= u64::from_le_bytes(*data.last_chunk().unwrap()));
    }
}

/// A bad address breaks a channel, and its session and its sibling go on.
pub async fn a_channel_fails_alone<R: Fixture>() {
    let fixture = R::start(false);
    let session = connect(&fixture).await;
    let mut sibling = put(open(&*session, Small), 0, 1).await.unwrap();
    for address in [REGION_LEN - 7, u64::MAX - 3] {
        assert!(transfer(open(&*session, Bulk), Read, address, &mut [0; 8]).await.is_err());
        drop(open(&*session, Small));
        sibling = put(sibling, 0, address).await.unwrap();
        assert_eq!(load(&*session, 0).await, Ok(address));
    }
}

/// Whatever is written afterwards stays, on the session or on another channel. The session goes on.
pub async fn dropping_a_channel_revokes_its_writes<R: Fixture>() {
    let fixture = R::start(true);
    let fabric = fixture.fabric(KEY);
    let (mut stale, last) = (vec![0xee; LIST_BYTES_MAX], LIST_BYTES_MAX as u64 - 8);
    for round in 1..=20 {
        let session = fabric.connect().await.unwrap();
        let sibling = put(open(&*session, Small), 0, 0).await.unwrap();
        let mut doomed = put(open(&*session, Bulk), last, 0).await.unwrap();
        for _ in 0..LISTS_MAX {
            // SAFETY: `stale` outlives the channel.
            unsafe { doomed.post(Write, &[extent(0, &mut stale)]) };
        }
        doomed.poll().unwrap();
        drop(doomed);
        match round % 2 {
            0 => drop(put(sibling, last, round).await.unwrap()),
            _ => drop(session.post(super::store(last, round)).await.unwrap()),
        }
        sleep(PAUSE / 10).await;
        assert_eq!(load(&*session, last).await, Ok(round));
    }
}

/// A newer session of the same fabric fences the channels of its predecessor.
pub async fn a_new_session_fences_the_old_channels<R: Fixture>() {
    let fixture = R::start(true);
    let fabric = fixture.fabric(KEY);
    let earlier = fabric.connect().await.unwrap();
    let channel = put(open(&*earlier, Small), 0, 1).await.unwrap();
    let later = fabric.connect().await.unwrap();
    assert!(put(channel, 0, 2).await.is_err());
    assert_eq!(load(&*later, 0).await, Ok(1));
}

/// The session's acks keep an idle channel alive.
pub async fn acks_keep_a_channel_alive<R: Fixture>() {
    let fixture = R::start(true);
    let session = connect(&fixture).await;
    let channel = put(open(&*session, Bulk), 0, 1).await.unwrap();
    let began = Instant::now();
    while began.elapsed() < KEEP_ALIVE + 5 * PAUSE {
        load(&*session, 0).await.unwrap();
        sleep(PAUSE).await;
    }
    put(channel, 0, 2).await.unwrap();
}

/// Without acks a channel dies with its session, however busy it is.
pub async fn a_busy_channel_keeps_nothing_alive<R: Fixture>() {
    let fixture = R::start(true);
    let session = connect(&fixture).await;
    let (deadline, mut channel) = (Instant::now() + KEEP_ALIVE, Ok(open(&*session, Small)));
    while Instant::now() + 2 * PAUSE < deadline
        && let Ok(working) = channel
    {
        channel = put(working, 8, 1).await;
        sleep(PAUSE).await;
    }
    sleep_until(deadline).await;
    if let Ok(channel) = channel {
        assert!(put(channel, 0, 1).await.is_err());
    }
    let bystander = connect(&fixture).await;
    assert_eq!(load(&*bystander, 8).await, Ok(1));
    assert_eq!(load(&*bystander, 0).await, Ok(0));
}
