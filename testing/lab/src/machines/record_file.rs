//! A machine's record on disk: gzipped lines of JSON, a header and then a part each second. Every
//! part is synced, so a machine that loses power leaves a shorter record, not a broken one.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{BufRead, BufReader, Write};
use std::path::Path;

use anyhow::{Context, Result};
use flate2::Compression;
use flate2::read::GzDecoder;
use flate2::write::GzEncoder;
use keelring_check::ClientId;
use serde::{Deserialize, Serialize};

use super::Share;
use super::census::Sum;
use super::poller::{Observations, Poller};
use super::thinning::{CLIENTS_MIN, Thinner};
use crate::local::fleet::Fleet;
use crate::{Record, Workload};

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Header {
    pub(super) workload: Workload,
    pub(super) share: Share,
}

/// What has happened since the last part, on this machine's clock. Parts add up.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Part {
    pub(super) record: Record,
    #[serde(rename = "sightings")]
    pub(super) observations: Observations,
    pub(super) clients: BTreeSet<ClientId>,
    /// What the clients held on each server at the final count.
    pub(super) census: Option<Vec<Sum>>,
    pub(super) written_at: f64,
    /// Whether all clients have closed.
    pub(super) is_last: bool,
}

impl Part {
    pub(super) fn take(fleet: &mut Fleet, poller: &Poller, is_last: bool) -> Self {
        Self {
            record: std::mem::take(&mut fleet.record),
            observations: poller.take(),
            clients: fleet.started().collect(),
            census: None,
            written_at: fleet.clock.now(),
            is_last,
        }
    }
}

pub(super) struct Writer(GzEncoder<File>, Option<Thinner>);

impl Writer {
    pub(super) fn create(path: &Path, header: &Header) -> Result<Self> {
        let remedy = || {
            format!(
                "cannot create the record {}; name a new file in an existing directory",
                path.display()
            )
        };
        let file = File::create_new(path).with_context(remedy)?;
        let thinner = (header.workload.clients.count >= CLIENTS_MIN).then(Thinner::default);
        let mut writer = Self(GzEncoder::new(file, Compression::default()), thinner);
        writer.write_line(header)?;
        let dir = std::path::absolute(path)?;
        File::open(dir.parent().unwrap_or(&dir))?.sync_all()?;
        Ok(writer)
    }

    pub(super) fn write(&mut self, mut part: Part) -> Result<()> {
        let now = if part.is_last { f64::MAX } else { part.written_at };
        self.1.iter_mut().for_each(|thinner| thinner.thin(&mut part.record.history, now));
        self.write_line(&part)
    }

    fn write_line(&mut self, line: &impl Serialize) -> Result<()> {
        let line = serde_json::to_string(line)? + "\n";
        let written = self.0.write_all(line.as_bytes()).and_then(|()| self.0.flush());
        written.and_then(|()| self.0.get_ref().sync_data()).context("cannot write the record")
    }

    pub(super) fn finish(self) -> Result<()> {
        self.0.finish().and_then(|file| file.sync_data()).context("cannot write the record")
    }
}

/// A record's header, and the sum of its parts up to the first that is incomplete.
pub(super) fn read(path: &Path) -> Result<(Header, Part)> {
    let file =
        File::open(path).with_context(|| format!("cannot open the record {}", path.display()))?;
    let mut lines = BufReader::new(GzDecoder::new(file)).lines().map_while(Result::ok);
    let header = lines.next().and_then(|line| serde_json::from_str(&line).ok());
    let header = header.with_context(|| {
        format!("{} is not a record from this version of `keelring-lab bench`", path.display())
    })?;
    let mut sum = Part { written_at: -super::START_AHEAD_S_MAX, ..Part::default() };
    for part in lines.map_while(|line| serde_json::from_str::<Part>(&line).ok()) {
        sum.record.add(part.record);
        sum.observations.add(part.observations);
        sum.clients.extend(part.clients);
        sum.census = part.census.or(sum.census);
        (sum.written_at, sum.is_last) = (part.written_at, part.is_last);
    }
    Ok((header, sum))
}
