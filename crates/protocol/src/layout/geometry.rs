//! The sizes and periods that are fixed when a server is formatted.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{ByteReader, Layout, put_ids};
use crate::base::timing::{DEFAULT_LEASE, LEASE, QUARANTINE};

/// The size of a page in bytes.
pub const PAGE_SIZE: usize = 4096;

/// The number of slots in an extension of the parcel table.
pub(crate) const EXTENSION_LEN: u32 = 160;

/// The most extensions that a table can have.
pub(super) const EXTENSIONS_MAX: u32 = (1 << 20) - 1;

/// The shape of one server.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Geometry {
    /// The number of pages that the server lends.
    pub pages: u32,
    /// The most page ids in one slot.
    pub batch: u32,
    /// The number of lanes. Each lane is an independent ring with a head and a tail.
    pub lanes: u32,
    /// The most clients, counting dead ones that are still in quarantine, and one more. That last seat is kept for
    /// the wardens, so that they can always move parcels and restore copies.
    pub seats: u32,
    /// The size in bytes of a segment, which is the unit in which ledger space is claimed.
    pub segment_len: u32,
    /// Slots in the parcel table. A parcel takes one for each 512 KiB or part of that, on each server.
    pub parcel_slots: u32,
    /// How far the parcel table can grow. An extension takes the place of two slots, and has 160 slots
    /// whose parts each need one more page.
    #[serde(rename = "extensions")]
    pub extensions: u32,
    /// How long a client keeps its pages when it neither renews nor pleads, and is not known to have ended.
    pub lease: Duration,
    /// For how long memory is left unused while a fenced client's WRITE could still hit it.
    pub quarantine: Duration,
    /// What the server keeps of its layout from before an upgrade, if it has had one.
    pub frame: Option<Frame>,
}

/// What an upgraded server keeps of its earlier layout, because references and parts depend on it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Frame {
    /// The number of slots in the ring, which is also the number of the parcel table's first slot.
    pub slots: u32,
    /// For how many groups clients can open shares.
    pub client_groups: u32,
    /// The address of the first part.
    pub parts: u64,
    /// The address of the first page.
    pub pages: u64,
}

impl Geometry {
    /// The most pages on one server: 2 TiB.
    pub const PAGES_MAX: u32 = 1 << 29;
    /// The most seats on one server, the wardens' included.
    pub const SEATS_MAX: u32 = (1 << 14) - 1;

    /// The default geometry. A small server gets smaller batches, so that it still has many
    /// batches.
    pub fn new(pages: u32) -> Geometry {
        Geometry {
            pages,
            batch: (pages / 256).clamp(1, 1024),
            lanes: 8,
            seats: 4096 + 1,
            segment_len: 8192,
            // A slot for each MiB, and many for small parcels. Extensions supply the rest.
            parcel_slots: pages / 256 + (pages / 16).clamp(16, 1 << 15),
            extensions: 0,
            lease: DEFAULT_LEASE,
            quarantine: QUARANTINE,
            frame: None,
        }
        .with_usual_extensions()
    }

    /// The textbook ring: one lane, and one page id a slot.
    pub fn plain(pages: u32) -> Geometry {
        Geometry::new(pages).with_batch(1).with_lanes(1)
    }

    /// This geometry with another batch size.
    pub fn with_batch(self, batch: u32) -> Geometry {
        Geometry { batch, ..self }
    }

    /// This geometry with another number of lanes.
    pub fn with_lanes(self, lanes: u32) -> Geometry {
        Geometry { lanes, ..self }
    }

    /// This geometry with another number of seats for clients. That can be up to 16,384, but clients get at most 16,382.
    pub fn with_seats(self, seats: u32) -> Geometry {
        let most = if seats <= 1 << 14 { Self::SEATS_MAX } else { u32::MAX };
        Geometry { seats: seats.saturating_add(1).min(most), ..self }
    }

    /// How many of the seats clients can take.
    pub fn client_seats(&self) -> u32 {
        self.seats.saturating_sub(1)
    }

    /// This geometry with a parcel table of a fixed size.
    pub fn with_parcel_slots(self, parcel_slots: u32) -> Geometry {
        Geometry { parcel_slots, extensions: 0, ..self }
    }

    /// This geometry with a parcel table that can grow to a slot for about every six pages.
    pub fn with_usual_extensions(self) -> Geometry {
        Geometry {
            extensions: self.pages.div_ceil(6 * EXTENSION_LEN).min(self.parcel_slots / 4),
            ..self
        }
    }

    /// The most parts that the parcel table has room for, once it has grown.
    pub fn parts_max(&self) -> u32 {
        self.parcel_slots + (EXTENSION_LEN - 2) * self.extensions
    }

    /// This geometry with another length of lease.
    pub fn with_lease(self, lease: Duration) -> Geometry {
        Geometry { lease, ..self }
    }

    /// This geometry with another length of quarantine.
    pub fn with_quarantine(self, quarantine: Duration) -> Geometry {
        Geometry { quarantine, ..self }
    }

    /// Says which field is out of range, if one is.
    pub fn check(&self) -> Result<(), String> {
        let millis = |span: Duration| u32::try_from(span.as_millis()).unwrap_or(u32::MAX);
        let day = 86_400_000;
        let ranges = [
            ("pages", self.pages, 1, Self::PAGES_MAX),
            ("batch", self.batch, 1, 4096),
            ("lanes", self.lanes, 1, 64),
            ("seats", self.client_seats(), 1, Self::SEATS_MAX - 1),
            ("segment length", self.segment_len, 256, 1 << 16),
            ("parcel slots", self.parcel_slots, 0, 1 << 24),
            (
                "extensions",
                self.extensions,
                0,
                EXTENSIONS_MAX.min(self.parcel_slots.saturating_sub(1) / 2),
            ),
            ("lease in ms", millis(self.lease), millis(LEASE), day),
            ("quarantine in ms", millis(self.quarantine), millis(LEASE), day),
        ];
        for (name, value, min, max) in ranges {
            if !(min..=max).contains(&value) {
                return Err(format!("{name} is {value}; choose from {min} to {max}"));
            }
        }
        if !self.segment_len.is_power_of_two() {
            return Err(format!("segment length is {}; choose a power of two", self.segment_len));
        }
        match self.frame.is_some_and(|frame| Layout::within(*self, frame).is_none()) {
            true => Err("the layout from before the upgrade has no room for this geometry".into()),
            false => Ok(()),
        }
    }

    /// Appends the geometry to a header.
    pub fn encode(&self, out: &mut Vec<u8>) {
        let [lease, quarantine] = [self.lease, self.quarantine].map(|it| it.as_millis() as u32);
        put_ids(out, &[self.pages, self.batch, self.lanes, self.seats, self.segment_len]);
        put_ids(out, &[self.parcel_slots, self.extensions, lease, quarantine]);
        let Frame { slots, client_groups, parts, pages } = self.frame.unwrap_or_default();
        put_ids(out, &[slots, client_groups]);
        out.extend([parts, pages].map(u64::to_le_bytes).as_flattened());
    }

    /// Reads what [`encode`](Self::encode) has written. The result has yet to be [checked](Self::check).
    pub fn decode(reader: &mut ByteReader) -> Option<Geometry> {
        Some(Geometry {
            pages: reader.u32()?,
            batch: reader.u32()?,
            lanes: reader.u32()?,
            seats: reader.u32()?,
            segment_len: reader.u32()?,
            parcel_slots: reader.u32()?,
            extensions: reader.u32()?,
            lease: Duration::from_millis(reader.u32()?.into()),
            quarantine: Duration::from_millis(reader.u32()?.into()),
            frame: Some(Frame {
                slots: reader.u32()?,
                client_groups: reader.u32()?,
                parts: reader.u64()?,
                pages: reader.u64()?,
            })
            .filter(|frame| *frame != Frame::default()),
        })
    }

    /// The bytes that the allocator itself uses. The geometry must pass [`check`](Self::check).
    pub fn metadata_len(&self) -> u64 {
        Layout::new(*self, 0).page(0)
    }

    /// The bytes that a memory node must offer. The geometry must pass [`check`](Self::check).
    pub fn region_len(&self) -> u64 {
        Layout::new(*self, 0).page(self.pages)
    }

    /// The default geometry for `pages`, if that fits in a region. Otherwise this has as many pages
    /// as fit, which may be none, and a seat for each MiB of them, since seats take room too.
    pub fn at_most(pages: u32, region_len: u64) -> Geometry {
        let small = |pages: u32| {
            let usual = Geometry::new(pages);
            usual.with_seats((pages / 256).clamp(16, usual.client_seats()))
        };
        match Geometry::new(pages) {
            usual if usual.region_len() <= region_len => usual,
            _ => small(Self::pages_fitting(region_len, small).min(pages)),
        }
    }

    /// The most pages that fit in a region, or zero if none does. `shape` gives the geometry for a
    /// number of pages.
    pub fn pages_fitting(region_len: u64, shape: impl Fn(u32) -> Geometry) -> u32 {
        let fits = |pages| shape(pages).check().is_ok() && shape(pages).region_len() <= region_len;
        let (mut low, mut high) = (0, Self::PAGES_MAX + 1);
        while high - low > 1 {
            let middle = low.midpoint(high);
            *if fits(middle) { &mut low } else { &mut high } = middle;
        }
        low
    }

    /// Whether so many pages make a *short* batch, which is one that fills less than half a slot.
    pub(crate) fn is_short(&self, pages: usize) -> bool {
        2 * pages < self.batch as usize
    }
}
