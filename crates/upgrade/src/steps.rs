//! What an upgrade does to one server. Each step has a session of its own, since it may have waited for
//! other servers, and begins with a CAS from the format word that the last one left.

use std::time::Duration;

use keelring_verbs::WorkList;

use super::format_7::{Entry, Kept, Region, settled_table};
use super::plan::{DECIDED, DECISION, OLD_HEADER, Plan};
use super::survey::{Member, Stage};
use keelring_protocol::admin::claim::FormatClaim;
use keelring_protocol::admin::format::{furnish, lay_out};
use keelring_protocol::connection::CHUNK;
use keelring_protocol::layout::{
    CaughtUpWord, FormatWord, GroupState, HEADER_LEN, Header, SETTINGS_WORD, ShareWord, Slot,
};
use keelring_protocol::{Connection, Fault, Unusable, planted};

/// What a server of format 7 holds.
pub(super) struct Stock {
    pub entries: Vec<Entry>,
    /// The most bytes that its plan can have.
    pub room: u64,
    /// Why it cannot be upgraded.
    pub obstacle: Option<String>,
}

impl Member {
    pub async fn open(&self) -> Result<(Connection, Region), Fault> {
        let session = self.server.fabric.connect().await?;
        let conn = Connection::new(session.clone(), self.server.runtime.clone(), &self.header)?;
        Ok((conn, Region::new(session, self.header.clone())))
    }

    /// Changes nothing.
    pub async fn take_stock(&mut self) -> Result<Stock, Fault> {
        let (Connection { layout, .. }, region) = self.open().await?;
        let parts = Kept::read(&region, settled_table(&region).await?, |_| true).await?;
        let first = region.table.start;
        let is_in_place = layout.slots() == first
            && (region.table.is_empty() || layout.part(first) == region.parts)
            && layout.page(0) == region.pages;
        let obstacle = match parts.doubled {
            Some(page) => Some(format!("has page {page} in two parcels; end their groups first")),
            None => (!is_in_place).then(|| "has its pages where this release has none".into()),
        };
        let room = region.ledgers.end - region.ledgers.start;
        Ok(Stock { entries: Entry::read_all(&region, &parts).await?, room, obstacle })
    }

    /// Upgrade 1. From here on, both releases refuse the region. The CAS proves that no other run has
    /// changed what we have read.
    ///
    /// A finished upgrade leaves the very word that an old region has, so a CAS from that word can land
    /// in a pool that is in use. It therefore only begins a review, which hinders nobody, even after a crash.
    pub async fn claim(&mut self) -> Result<(), Fault> {
        let (conn, region) = self.open().await?;
        let (id, nonce) = (self.header.format_id, conn.runtime.random(u64::MAX));
        if self.word.is_upgrade() {
            FormatClaim::outwait(&conn, self.word).await?;
        } else {
            if !planted!("upgrade-claims-without-a-review") {
                self.swap_word(&conn, FormatWord::review(id, nonce)).await?;
            }
            if Header::decode(&region.read(0, HEADER_LEN).await?).is_ok() {
                self.swap_word(&conn, FormatWord(id)).await?;
                return Err(Unusable::Contested.into());
            }
        }
        let is_kept = matches!(self.stage, Stage::Converting(_));
        let claim = if is_kept { FormatWord::conversion } else { FormatWord::upgrade };
        self.swap_word(&conn, claim(nonce)).await
    }

    async fn swap_word(&mut self, conn: &Connection, ours: FormatWord) -> Result<(), Fault> {
        let mut work = WorkList::new();
        let found = work.cas(keelring_protocol::layout::FORMAT_WORD, self.word.0, ours.0);
        if conn.session.post(work).await?.word(found) != self.word.0 {
            return Err(Unusable::Contested.into());
        }
        self.word = ours;
        Ok(())
    }

    /// Upgrade 2. A crash leaves a server from which the next run works out the same plan.
    pub async fn prepare(&mut self, plan: &[u8]) -> Result<(), Fault> {
        let (conn, region) = self.open().await?;
        let (header, table) = (region.read(0, HEADER_LEN).await?, settled_table(&region).await?);
        let mut claim = FormatClaim::resume(&conn, self.word).await?;
        // The plan overwrites the ledgers, which alone say which seals were committed.
        if !planted!("upgrade-overwrites-the-ledgers-first") {
            claim.write_words(conn.layout.slot(region.table.start), &words(&table)).await?;
        }
        claim.write(OLD_HEADER, &header).await?;
        for (address, bytes) in (region.ledgers.start..).step_by(CHUNK).zip(plan.chunks(CHUNK)) {
            claim.write(address, bytes).await?;
        }
        claim.suspend().await.map(|word| self.word = word)
    }

    /// Upgrade 3 formats the region around the parts that stay. It reads only the plan and those parts,
    /// so after a crash it is simply done again.
    pub async fn rebuild(&mut self) -> Result<(), Fault> {
        let (conn, region) = self.open().await?;
        let Plan { map, shares } = Plan::read(&region).await?.ok_or(Unusable::CorruptHeader)?;
        let kept =
            Kept::read(&region, region.table().await?, |at| shares.contains_key(&at)).await?;
        let (layout, mut claim) = (&conn.layout, FormatClaim::resume(&conn, self.word).await?);
        claim.write_words(DECISION, &[DECIDED]).await?;

        // A format can leave some words as they are, because its id is new. Ours is not.
        for stale in [SETTINGS_WORD..OLD_HEADER, DECISION + 8..layout.slot(0)] {
            claim
                .write_words(stale.start, &vec![0; (stale.end - stale.start) as usize / 8])
                .await?;
        }
        let free = (0..layout.geometry.pages).filter(|&page| !kept.is_sealed(page));
        lay_out(&mut claim, &conn, free, &words(&kept.table), false).await?;
        for (&place, share) in &shares {
            let word = ShareWord::from_word(0).becoming(share.group, GroupState::Live);
            let word = if share.is_damaged { word.damaged() } else { word };
            let pages = kept.pages.get(&place).copied().unwrap_or(0);
            claim.write_words(layout.group_word(place), &[word.word(), pages]).await?;
            claim
                .write(layout.group_label(place), &layout.encode_label(share.group, &share.label))
                .await?;
        }
        let used = shares.last_key_value().map_or(0, |(&last, _)| u64::from(last) + 1);
        claim.write_words(layout.groups_used(), &[used]).await?;
        // The node must catch up, but a format that was never stamped would pass for an unused one.
        let earlier_run =
            CaughtUpWord::new(!conn.session.server_hello().incarnation, Duration::ZERO);
        claim.write_words(layout.caught_up(), &[earlier_run.0]).await?;
        furnish(&mut claim, &conn, &[], &map).await?;
        claim.write(0, &self.header.encode()).await?;
        claim.suspend().await.map(|word| self.word = word)
    }

    /// Upgrade 4. A crash leaves a server that is rebuilt again, which today's header alone then calls for.
    pub async fn publish(&mut self) -> Result<(), Fault> {
        let (conn, _) = self.open().await?;
        let mut claim = FormatClaim::resume(&conn, self.word).await?;
        claim.write(OLD_HEADER, &[0; HEADER_LEN]).await?;
        claim.write_words(DECISION, &[0]).await?;
        claim.publish().await
    }
}

fn words(table: &[Slot]) -> Vec<u64> {
    table.iter().map(|slot| slot.word()).collect()
}
