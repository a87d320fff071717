//! The settings of format 7. Each server has a copy, and of each entry the later one counts.

use std::collections::{BTreeMap, BTreeSet};

use keelring_protocol::planted;
use keelring_verbs::InDoubt;

use crate::old::bytes::{ByteReader, checksum};
use crate::old::header::Header;
use crate::old::log_3::rules::Limit;
use crate::old::log_3::{FormatRecord, Map};
use crate::old::region::Region;
use crate::old::types::{ClientId, ServerState};

/// The size of each of the four buffers.
const BUFFER_LEN: u64 = 60 << 10;

/// The greater of two entries is the later.
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Server {
    added: u64,
    is_removed: bool,
    revised: u64,
    is_draining: bool,
    address: String,
    retired_formats: Vec<u64>,
    earlier_machines: Vec<u32>,
}

/// One copy, or several that were merged.
#[derive(Clone, Default)]
pub struct Settings {
    servers: BTreeMap<usize, Server>,
    pub formats: BTreeMap<usize, FormatRecord>,
    /// Each with its revision. `None` records that a limit was unset.
    limits: BTreeMap<String, (u64, Option<Limit>)>,
    /// A limit that is no later than this, and that this copy lacks, was unset too.
    limits_settled: u64,
    evictions: BTreeSet<(u64, ClientId)>,
}

impl Settings {
    /// A copy that fails its checksum says nothing.
    pub async fn read(region: &Region) -> Result<Settings, InDoubt> {
        let word = region.word(Region::SETTINGS_WORD).await?;
        let (serial, len) = (word % (1 << 23), BUFFER_LEN.min(word >> 46 & 0xffff));
        let address = region.at.ledgers.end + serial % 4 * BUFFER_LEN;
        let bytes = region.read(address, len as usize).await?;
        Ok(Settings::decode(&bytes, [region.header.format_id, serial]).unwrap_or_default())
    }

    fn decode(bytes: &[u8], context: [u64; 2]) -> Option<Settings> {
        let (bytes, sum) = bytes.split_last_chunk()?;
        (checksum(context, bytes).to_le_bytes() == *sum).then_some(())?;
        let (reader, mut copy) = (&mut ByteReader(bytes), Settings::default());
        for _ in 0..reader.u16()? {
            let (number, flags) = (byte(reader)?, byte(reader)?);
            let server = Server {
                is_removed: flags & 2 != 0,
                is_draining: flags & 1 != 0,
                added: reader.u64()?,
                revised: reader.u64()?,
                address: text(reader)?,
                retired_formats: (0..byte(reader)?).map(|_| reader.u64()).collect::<Option<_>>()?,
                earlier_machines: (0..byte(reader)?)
                    .map(|_| reader.u32())
                    .collect::<Option<_>>()?,
            };
            copy.servers.insert(number, server);
        }
        for _ in 0..reader.u16()? {
            let (number, _revision_and_boot) = (byte(reader)?, reader.bytes(16)?);
            let (place, header) = (reader.u64()?, Header::decode(reader.bytes(256)?));
            copy.formats.extend(header.map(|it| (number, FormatRecord::at(&it, place))));
        }
        for _ in 0..reader.u16()? {
            let (kind, pages, revision) = (byte(reader)?, reader.u64()?, reader.u64()?);
            let limit = [None, Some(Limit::Unlimited), Some(Limit::Pages(pages))][kind.min(2)];
            copy.limits.insert(text(reader)?, (revision, limit));
        }
        for _ in 0..reader.u16()? {
            copy.evictions.insert((reader.u64()?, ClientId(reader.u64()?)));
        }
        let (_key_reload, limits_settled) = (reader.u64()?, reader.u64()?);
        Some(Settings { limits_settled, ..copy })
    }

    /// All that some servers know. A removal that only a replaced region has never took effect.
    pub fn merged<'a>(
        copies: impl Iterator<Item = (&'a Header, &'a Settings)> + Clone,
    ) -> Settings {
        let mut all = Settings::default();
        copies.clone().for_each(|(_, copy)| keep_greater(&mut all.formats, &copy.formats));
        for (header, copy) in copies.clone() {
            let mut servers = copy.servers.clone();
            servers.retain(|_, it| !it.is_removed || !all.has_replaced(header));
            keep_greater(&mut all.servers, &servers);
            keep_greater(&mut all.limits, &copy.limits);
            all.evictions.extend(&copy.evictions);
        }
        for (_, copy) in copies {
            all.limits
                .retain(|name, it| it.0 > copy.limits_settled || copy.limits.contains_key(name));
        }
        all
    }

    /// Whether that server has since been formatted in another region.
    pub fn has_replaced(&self, header: &Header) -> bool {
        self.formats
            .get(&(header.server as usize))
            .is_some_and(|it| it.revision.0 > header.revision)
    }

    /// The formats under which servers of this number were removed in good order.
    pub(super) fn retired_formats(&self, server: usize) -> &[u64] {
        self.servers.get(&server).map_or(&[], |it| &it.retired_formats)
    }

    /// The map of the pool of this header, without the servers that are `lost`.
    pub fn to_map(&self, header: &Header, lost: &[usize]) -> Result<Map, String> {
        let mut map = Map::inherited(header, self.evictions.iter().map(|it| it.1));
        for (number, it) in self.servers.iter().filter(|(_, it)| !it.address.is_empty()) {
            let state = match it.is_draining {
                _ if it.is_removed => ServerState::Removed,
                true => ServerState::Draining,
                false => ServerState::Active,
            };
            let (format, history) = (self.formats.get(number), &it.earlier_machines);
            map.inherit_server((*number, &it.address), state, format, (it.added > 0, history));
        }
        lost.iter().for_each(|&server| map.disinherit_server(server));
        let limits = self.limits.iter().filter_map(|(name, it)| Some((name.clone(), it.1?)));
        map.found_limits(&limits.collect()).map(|()| map)
    }
}

fn keep_greater<K: Ord + Clone, V: Ord + Clone>(
    ours: &mut BTreeMap<K, V>,
    theirs: &BTreeMap<K, V>,
) {
    for (key, value) in theirs {
        if ours.get(key).is_none_or(|known| known < value)
            || planted!("upgrade-takes-the-last-copy")
        {
            ours.insert(key.clone(), value.clone());
        }
    }
}

fn byte(reader: &mut ByteReader) -> Option<usize> {
    Some(reader.bytes(1)?[0].into())
}

fn text(reader: &mut ByteReader) -> Option<String> {
    byte(reader).and_then(|len| reader.name(len))
}
