//! The bytes of one copy of the settings: four counted lists, four revisions, and a checksum.

use super::{
    ADDRESS_LEN_MAX, EARLIER_MACHINES_MAX, EVICTIONS_MAX, FormatRecord, LIMIT_ENTRIES_MAX, Limit,
    RETIRED_FORMATS_MAX, Revision, ServerEntry, Settings,
};
use crate::SERVERS_MAX;
use crate::layout::{ByteReader, ClientId, HEADER_LEN, NAME_LEN_MAX, SettingsWord, checksum};

// The largest settings of 31 servers fit their buffer.
const _: () = assert!(
    4 * 2
        + 31 * (22 + 8 * RETIRED_FORMATS_MAX + ADDRESS_LEN_MAX + 25 + HEADER_LEN)
        + 31 * (1 + 4 * EARLIER_MACHINES_MAX)
        + LIMIT_ENTRIES_MAX * (18 + NAME_LEN_MAX)
        + EVICTIONS_MAX * 16
        + 4 * 8
        + 4
        <= SettingsWord::BUFFER_LEN
);

impl Settings {
    /// The checksum covers `context`, which names the format and the copy's serial number.
    pub(super) fn encode(&self, context: [u64; 2]) -> Vec<u8> {
        let mut out = Vec::new();
        out.extend((self.servers.len() as u16).to_le_bytes());
        for (&server, entry) in &self.servers {
            out.extend(server.to_le_bytes());
            out.push(u8::from(entry.is_removed) << 1 | u8::from(entry.is_draining));
            out.extend([entry.added.0, entry.revised.0].map(u64::to_le_bytes).as_flattened());
            put_text(&mut out, &entry.address);
            out.push(entry.retired_formats.len() as u8);
            out.extend(entry.retired_formats.iter().flat_map(|id| id.to_le_bytes()));
            out.push(entry.earlier_machines.len() as u8);
            out.extend(entry.earlier_machines.iter().flat_map(|machine| machine.to_le_bytes()));
        }
        out.extend((self.formats.len() as u16).to_le_bytes());
        for (&server, FormatRecord { revision, boot, place, header }) in &self.formats {
            out.extend(server.to_le_bytes());
            out.extend([revision.0, *boot, *place].map(u64::to_le_bytes).as_flattened());
            out.extend(header);
        }
        out.extend((self.limits.len() as u16).to_le_bytes());
        for (pattern, (revised, limit)) in &self.limits {
            let (kind, pages) = match limit {
                None => (0, 0),
                Some(Limit::Unlimited) => (1, 0),
                Some(Limit::Pages(pages)) => (2, *pages),
            };
            out.push(kind);
            out.extend([pages, revised.0].map(u64::to_le_bytes).as_flattened());
            put_text(&mut out, pattern);
        }
        out.extend((self.evictions.len() as u16).to_le_bytes());
        for (revised, client) in &self.evictions {
            out.extend([revised.0, client.0].map(u64::to_le_bytes).as_flattened());
        }
        for revision in
            [self.key_reload, self.limits_settled, self.limits_reserved, self.evictions_forgotten]
        {
            out.extend(revision.0.to_le_bytes());
        }
        out.extend(checksum(context, &out).to_le_bytes());
        out
    }

    /// `None` if these are not the bytes of that copy.
    pub(super) fn decode(bytes: &[u8], context: [u64; 2]) -> Option<Settings> {
        let (bytes, sum) = bytes.split_last_chunk()?;
        if checksum(context, bytes).to_le_bytes() != *sum {
            return None;
        }
        let (reader, mut settings) = (&mut ByteReader(bytes), Settings::default());
        for _ in 0..reader.u16()? {
            let (server, flags) = (reader.u16()?, byte(reader)?);
            let entry = ServerEntry {
                is_removed: flags & 2 != 0,
                is_draining: flags & 1 != 0,
                added: Revision(reader.u64()?),
                revised: Revision(reader.u64()?),
                address: text(reader, ADDRESS_LEN_MAX)?,
                retired_formats: (0..byte(reader)?).map(|_| reader.u64()).collect::<Option<_>>()?,
                earlier_machines: (0..byte(reader)
                    .filter(|&len| usize::from(len) <= EARLIER_MACHINES_MAX)?)
                    .map(|_| reader.u32())
                    .collect::<Option<_>>()?,
            };
            settings.servers.insert((usize::from(server) < SERVERS_MAX).then_some(server)?, entry);
        }
        for _ in 0..reader.u16()? {
            let (server, revision) = (reader.u16()?, Revision(reader.u64()?));
            let (boot, place) = (reader.u64()?, reader.u64()?);
            let record =
                FormatRecord { revision, boot, place, header: reader.bytes(HEADER_LEN)?.into() };
            settings.formats.insert((usize::from(server) < SERVERS_MAX).then_some(server)?, record);
        }
        for _ in 0..reader.u16()? {
            let limit = match (byte(reader)?, reader.u64()?) {
                (0, _) => None,
                (1, _) => Some(Limit::Unlimited),
                (_, pages) => Some(Limit::Pages(pages)),
            };
            let revised = Revision(reader.u64()?);
            settings.limits.insert(text(reader, NAME_LEN_MAX)?, (revised, limit));
        }
        for _ in 0..reader.u16()? {
            settings.evictions.insert((Revision(reader.u64()?), ClientId(reader.u64()?)));
        }
        settings.key_reload = Revision(reader.u64()?);
        settings.limits_settled = Revision(reader.u64()?);
        settings.limits_reserved = Revision(reader.u64()?);
        settings.evictions_forgotten = Revision(reader.u64()?);
        settings.forget_oldest();
        Some(settings)
    }
}

fn put_text(out: &mut Vec<u8>, text: &str) {
    out.push(text.len() as u8);
    out.extend(text.bytes());
}

fn byte(reader: &mut ByteReader) -> Option<u8> {
    Some(reader.bytes(1)?[0])
}

/// No writer stores a control character, and a command would print it to a terminal.
fn text(reader: &mut ByteReader, len_max: usize) -> Option<String> {
    let len = Some(usize::from(byte(reader)?)).filter(|len| *len <= len_max)?;
    let text = str::from_utf8(reader.bytes(len)?).ok()?;
    (!text.contains(char::is_control)).then(|| text.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn text_with_a_terminal_escape_is_not_decoded() {
        for (stored, is_sound) in
            [("mem0:7400", true), ("\x1b[2J:7400", false), ("\u{9b}2J", false)]
        {
            let mut bytes = Vec::new();
            put_text(&mut bytes, stored);
            assert_eq!(text(&mut ByteReader(&bytes), 64).is_some(), is_sound);
        }
    }
}
