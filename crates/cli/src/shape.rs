//! The flags that choose a server's geometry, and the settings that a pool's servers should share.

use std::time::Duration;

use anyhow::{Result, anyhow, bail, ensure};
use bytesize::ByteSize;
use keelring::Pool;
use keelring::admin::{self, Geometry, Recollection};

use crate::parallel::at_once;

#[derive(clap::Args)]
pub struct Shape {
    /// Pages on each server [default: as many as fit]
    #[arg(long, value_name = "N")]
    pages: Option<u32>,
    /// The most clients, counting dead ones that are still in quarantine [default: the pool's, or
    /// 4096 in a new pool]
    #[arg(long, value_name = "N")]
    seats: Option<u32>,
    /// Page ids in a slot [default: 1024, or fewer on a small server]
    #[arg(long, value_name = "N")]
    batch: Option<u32>,
    /// Independent rings on each server [default: 8]
    #[arg(long, value_name = "N")]
    lanes: Option<u32>,
    /// A fixed number of slots for each parcel table. A parcel takes one for each 512 KiB, and one more if it is larger
    /// [default: the table grows, to about one for every six pages]
    #[arg(long, value_name = "N")]
    parcel_slots: Option<u32>,
    // This gives a baseline to compare with, and no gain was measured. It is off by default, because with
    // the plain policy it carried 40 thousand pages a second against 13 million. Turn it on only to
    // measure or to study the ring. See journal/12-batches-and-a-reserve.md.
    /// The textbook ring: one lane, and one page id a slot
    #[arg(long, conflicts_with_all = ["batch", "lanes"], hide = true)]
    plain: bool,
    /// How long a silent client keeps its pages [default: the pool's, or 30 in a new pool]
    #[arg(long, value_name = "SECONDS")]
    lease_s: Option<u64>,
    /// How long a dead client's seat stays in quarantine before it is used again [default: as on
    /// the pool's servers, or 30]
    #[arg(long, value_name = "SECONDS")]
    quarantine_s: Option<u64>,
}

/// Where a format finds the pool's settings.
#[derive(Clone, Copy)]
pub enum Reference {
    /// On this server, which stays as it is.
    Kept(usize, Geometry),
    /// On a server that is formatted too, or in the wardens' record of one.
    Replaced(Geometry),
    /// No server can be read.
    Unknown,
}

impl Shape {
    /// Fails if a flag is out of range.
    pub fn check(&self) -> Result<()> {
        self.with_pages(self.pages.unwrap_or(1), Reference::Unknown)
            .check()
            .map_err(|why| anyhow!(why))
    }

    /// The geometry for one server. It warns if the flags set that server apart from `reference`.
    pub fn geometry(&self, pool: &Pool, server: usize, reference: Reference) -> Result<Geometry> {
        self.check()?;
        let offered = admin::greet(pool, server)?.region_len;
        let fitting =
            || Geometry::pages_fitting(offered, |pages| self.with_pages(pages, reference));
        let pages = self.pages.unwrap_or_else(fitting);
        ensure!(
            pages > 0,
            "server {server} offers {} and needs over {}; give it a larger --size, or use fewer --seats",
            ByteSize(offered),
            ByteSize(self.with_pages(1, reference).region_len())
        );
        let geometry = self.with_pages(pages, reference);
        if let Reference::Kept(other, theirs) = reference {
            for difference in differences((server, geometry), (other, theirs)) {
                eprintln!("warning: {difference}");
            }
        }
        Ok(geometry)
    }

    /// The settings that the wardens recall, for a format of `server` while no server shows them. Fails if
    /// that format would put defaults in the place of settings that the pool has had.
    pub fn recall(&self, pool: &Pool, server: usize) -> Result<Reference> {
        match admin::run(pool, async |operator| operator.last_format(server).await)? {
            Recollection::Had(geometry) => Ok(Reference::Replaced(geometry)),
            Recollection::Untold if self.lease_s.is_none() || self.seats.is_none() => bail!(
                "no server shows the pool's settings any more; give both --lease-s and --seats, and \
                 --quarantine-s if the pool had one. The log of the wardens' leader has them for each blank server"
            ),
            Recollection::Untold | Recollection::NeverFormatted => Ok(Reference::Unknown),
        }
    }

    /// Fails if a flag asks for something else than a server has, which is not to be formatted.
    pub fn expect_kept(&self, server: usize, own: Geometry) -> Result<()> {
        let plain = self.plain.then_some(1);
        let differs = |flag: Option<u32>, has: u32| flag.is_some_and(|it| it != has);
        let lasts_otherwise =
            |flag: Option<u64>, has| flag.is_some_and(|it| Duration::from_secs(it) != has);
        let flags = [
            ("--pages", differs(self.pages, own.pages)),
            ("--seats", differs(self.seats.map(|it| own.with_seats(it).seats), own.seats)),
            ("--batch", differs(self.batch.or(plain), own.batch)),
            ("--lanes", differs(self.lanes.or(plain), own.lanes)),
            (
                "--parcel-slots",
                self.parcel_slots.is_some_and(|it| (it, 0) != (own.parcel_slots, own.extensions)),
            ),
            ("--lease-s", lasts_otherwise(self.lease_s, own.lease)),
            ("--quarantine-s", lasts_otherwise(self.quarantine_s, own.quarantine)),
        ];
        let changed = Vec::from_iter(flags.iter().filter(|it| it.1).map(|it| it.0));
        ensure!(
            changed.is_empty(),
            "server {server} is still in the pool, and was formatted with another {}; drain it and \
             run `keelring server remove {server}` before you add it, or leave that out",
            changed.join(" and ")
        );
        Ok(())
    }

    fn with_pages(&self, pages: u32, reference: Reference) -> Geometry {
        let base = if self.plain { Geometry::plain(pages) } else { Geometry::new(pages) };
        let shared = match reference {
            Reference::Kept(_, geometry) | Reference::Replaced(geometry) => geometry,
            Reference::Unknown => base,
        };
        Geometry {
            batch: self.batch.unwrap_or(base.batch),
            lanes: self.lanes.unwrap_or(base.lanes),
            parcel_slots: self.parcel_slots.unwrap_or(base.parcel_slots),
            extensions: if self.parcel_slots.is_some() { 0 } else { base.extensions },
            lease: self.lease_s.map_or(shared.lease, Duration::from_secs),
            quarantine: self.quarantine_s.map_or(shared.quarantine, Duration::from_secs),
            ..base
        }
        .with_seats(self.seats.unwrap_or(shared.client_seats()))
    }
}

/// The geometry of each server that can be used.
pub fn geometries(pool: &Pool) -> Vec<(usize, Geometry)> {
    let read = |server| Some((server, admin::geometry(pool, server).ok()?));
    at_once(pool.numbers(), read).into_iter().flatten().collect()
}

/// The first server that can be used and is not about to be `replaced`, or else the first of those that shows its settings.
pub fn reference_geometry(pool: &Pool, replaced: &[usize]) -> Reference {
    let kept = |server| Some(Reference::Kept(server, admin::geometry(pool, server).ok()?));
    let begun = |server| Some(Reference::Replaced(admin::begun_geometry(pool, server).ok()?));
    let first = |found: Vec<Option<Reference>>| found.into_iter().flatten().next();
    first(at_once(pool.numbers().filter(|server| !replaced.contains(server)), kept))
        .or_else(|| first(at_once(replaced.iter().copied(), begun)))
        .unwrap_or(Reference::Unknown)
}

/// How two servers differ in what clients would notice. Sizes, batches and lanes may differ freely.
pub fn differences(ours: (usize, Geometry), theirs: (usize, Geometry)) -> Vec<String> {
    let figures = |geometry: Geometry| {
        [
            geometry.lease.as_secs_f64(),
            geometry.client_seats().into(),
            geometry.quarantine.as_secs_f64(),
        ]
    };
    let meanings = [
        ("--lease-s", "one pause can cost a client only some of its pages"),
        ("--seats", "a client can be refused by only some servers"),
        ("--quarantine-s", "a late write is guarded against for unequal times"),
    ];
    let pairs = figures(ours.1).into_iter().zip(figures(theirs.1)).zip(meanings);
    let describe = |((one, other), (flag, effect))| {
        format!(
            "{flag} is {one} on server {} and {other} on server {}, so {effect}",
            ours.0, theirs.0
        )
    };
    pairs.filter(|((one, other), _)| one != other).map(describe).collect()
}
