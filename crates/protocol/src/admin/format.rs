//! Formatting a server: every page free, in full batches.

use std::time::Duration;

use keelring_verbs::{BATCH_VERBS_MAX, Batch};

use crate::layout::{
    Geometry, Header, Root, SEAL, SEAL_CONDEMNED, SeatState, Slot, SlotState, Stamp,
};
use crate::remote::{CHUNK, read_header};
use crate::{Fault, Remote, Server, Unusable};

/// How to format a server.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Format {
    /// Its shape, which must pass [`Geometry::check`].
    pub geometry: Geometry,
    /// A seed with which to shuffle the ids, as long use would.
    pub shuffle: Option<u64>,
    /// Whether to destroy a pool that is in use, or something that is not this pool.
    pub force: bool,
}

/// Says whether [`format()`] would refuse, and changes nothing.
pub async fn check_format(server: &Server, format: &Format) -> Result<(), Fault> {
    prepare(server, format).await.map(drop)
}

/// Formats a server. If this is interrupted, the region is refused until it is formatted again.
pub async fn format(server: &Server, format: &Format) -> Result<(), Fault> {
    let (remote, header, grace) = prepare(server, format).await?;

    // From here until the last step the seal is zero, so every client refuses the region.
    let mut writer = Writer { remote: &remote, batch: Batch::new() };
    writer.write(SEAL, &[0; 8]).await?;
    writer.flush().await?;
    if let Some(grace) = grace {
        // Within a lease, every client has seen that or lost its session.
        let until = remote.now() + grace;
        while remote.now() < until {
            remote.sleep(crate::timing::RENEWAL).await;
            writer.write(SEAL, &[0; 8]).await?;
            writer.flush().await?;
        }
    }
    writer.write(0, &header.encode()).await?;
    writer.fill(format.shuffle).await?;
    writer.write(SEAL, &header.epoch.to_le_bytes()).await?;
    writer.flush().await
}

/// A session, the new header, and how long the old pool's clients may take to notice.
async fn prepare(
    server: &Server,
    format: &Format,
) -> Result<(Remote, Header, Option<Duration>), Fault> {
    let session = server.fabric.connect().await?;
    let header = Header {
        pool: server.pool.clone(),
        server: server.index,
        epoch: 1 + server.host.random(SEAL_CONDEMNED - 1),
        geometry: format.geometry,
    };
    let remote = Remote::new(session, server.host.clone(), &header)?;
    let grace = match occupancy(server, &remote).await {
        Err(Fault::Unusable(_)) if format.force => Some(format.geometry.lease),
        Ok(Some((seats @ 1.., _))) if !format.force => return Err(Unusable::InUse(seats).into()),
        outcome => outcome?.map(|(_, old)| old.lease),
    };
    Ok((remote, header, grace))
}

/// How many seats of this pool are in use on the server, and under what geometry; `None` if no
/// client can be using it.
async fn occupancy(server: &Server, new: &Remote) -> Result<Option<(usize, Geometry)>, Fault> {
    let (header, seal) = match read_header(&*new.session).await {
        Err(Fault::Unusable(Unusable::Blank)) => return Ok(None),
        outcome => outcome?,
    };
    // An interrupted format left nothing to protect, but maybe clients that are yet to notice.
    if seal == 0 {
        return Ok(Some((0, header.geometry)));
    }
    server.recognise(&header, seal)?;
    let old = Remote::new(new.session.clone(), server.host.clone(), &header)?;
    let roots = old.read_roots("format").await?;
    let in_use = |root: &&Root| !matches!(root.state, SeatState::Vacant | SeatState::Resting);
    let seats = roots.iter().filter(in_use).count();
    Ok((seats > 0).then_some((seats, header.geometry)))
}

/// Gathers WRITEs into batches.
struct Writer<'a> {
    remote: &'a Remote,
    batch: Batch,
}

impl Writer<'_> {
    async fn fill(&mut self, shuffle: Option<u64>) -> Result<(), Fault> {
        let layout = self.remote.layout;
        let Geometry { pages, batch, lanes, seats, .. } = layout.geometry;
        let mut ids: Vec<u32> = Vec::with_capacity(pages as usize);
        let mut random = shuffle.map(fastrand::Rng::with_seed);
        for id in 0..pages {
            ids.push(id);
            if let Some(random) = &mut random {
                ids.swap(id as usize, random.usize(..=id as usize));
            }
            // A session that says nothing for seconds is ended by the keep-alive.
            if id % (1 << 19) == (1 << 19) - 1 {
                self.write(SEAL, &[0; 8]).await?;
                self.flush().await?;
            }
        }

        let empty = Slot { state: SlotState::Empty, stamp: Stamp::of_lap(0).previous() };
        let mut slots = vec![empty.word(); layout.slots() as usize];
        let mut counters = vec![[0, 0]; lanes as usize];
        for (lane, ids) in (0..lanes).cycle().zip(ids.chunks(batch as usize)) {
            let [_, tail] = &mut counters[lane as usize];
            let (slot, stamp) = layout.locate(lane, *tail);
            *tail += 1;
            slots[slot as usize] = Slot { state: SlotState::Full, stamp }.word();
            self.write(layout.body(slot), &layout.encode_body(slot, stamp, ids)).await?;
        }
        self.write_words(layout.slot(0), &slots).await?;
        self.write_words(layout.head(0), counters.as_flattened()).await?;
        self.write_words(layout.root(0), &vec![Root::FORMATTED.word(); seats as usize]).await?;
        self.write_words(layout.owner(0), &vec![0; layout.segments as usize]).await
    }

    async fn write_words(&mut self, address: u64, words: &[u64]) -> Result<(), Fault> {
        for (address, words) in (address..).step_by(CHUNK).zip(words.chunks(CHUNK / 8)) {
            let bytes: Vec<u8> = words.iter().flat_map(|word| word.to_le_bytes()).collect();
            self.write(address, &bytes).await?;
        }
        Ok(())
    }

    async fn write(&mut self, address: u64, bytes: &[u8]) -> Result<(), Fault> {
        let batch = &self.batch;
        if batch.verbs().len() == BATCH_VERBS_MAX || batch.payload().len() + bytes.len() > CHUNK {
            self.flush().await?;
        }
        self.batch.write(address, bytes);
        Ok(())
    }

    async fn flush(&mut self) -> Result<(), Fault> {
        self.batch.label("format");
        self.remote.post(std::mem::take(&mut self.batch)).await.map(drop)
    }
}
