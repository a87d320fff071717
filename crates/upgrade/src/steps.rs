//! What an upgrade does to one server. Each step has a session of its own, since it may have waited for
//! other servers, and begins with a CAS from the format word that the last one left.

use std::cell::Cell;
use std::ops::Range;
use std::time::Duration;

use keelring_protocol::admin::claim::FormatClaim;
use keelring_protocol::admin::format::{furnish, lay_out};
use keelring_protocol::connection::CHUNK;
use keelring_protocol::layout::{
    CaughtUpWord, FORMAT_WORD, FormatWord, HEADER_LEN, Header, Layout, SETTINGS_WORD,
};
use keelring_protocol::map::Map;
use keelring_protocol::{Connection, Fault, Unusable, planted};
use keelring_verbs::WorkList;

use crate::convert;
use crate::old::parts::Kept;
use crate::old::region::{Areas, EXTENSION_LEN, Region, read};
use crate::plan::{DECISION, Plan};
use crate::survey::Member;

impl Member {
    /// A new session with a server that is still old.
    pub async fn region(&self) -> Result<Region, Fault> {
        let header = self.old().expect("only an old server has an old region").header.clone();
        Ok(Region::new(self.server.fabric.connect().await?, header))
    }

    /// A new session, whatever the region's header and format word say.
    async fn connect(&self, header: &Header) -> Result<Connection, Fault> {
        let session = self.server.fabric.connect().await?;
        if session.server_hello().incarnation != self.hello.incarnation {
            return Err(Unusable::Contested.into());
        }
        Ok(Connection::new(session, self.server.runtime.clone(), header)?)
    }
}

/// An old server, and its plan.
pub(crate) struct Job<'a> {
    pub member: &'a Member,
    pub plan: Plan,
    header: Header,
    /// The format word, as we last saw or wrote it.
    word: Cell<FormatWord>,
}

impl<'a> Job<'a> {
    /// Old wardens could take over a region of another history. Today each header names that of the `map`.
    pub fn new(member: &'a Member, plan: Plan, map: &Map) -> Job<'a> {
        let header =
            Header { history: map.history, ..convert::header(&plan.header, plan.geometry) };
        Job { member, header, plan, word: member.word.into() }
    }

    /// Where the plan lies. The new ledgers begin no later than the old, and a format leaves their bytes alone.
    fn room(&self) -> Range<u64> {
        let (old, new) =
            (Areas::new(self.plan.header.geometry).ledgers, Layout::new(self.header.geometry, 0));
        old.start..old.end.min(new.segment(new.segments))
    }

    pub fn has_room(&self) -> bool {
        self.room().start + self.plan.encode().len() as u64 <= self.room().end
    }

    /// Upgrade 1. From here on, both releases refuse the region. The CAS proves that no other run has
    /// changed what we have read.
    ///
    /// A finished upgrade leaves the very word that an old region has, so a CAS from that word can land
    /// in a pool that is in use. It therefore only begins a review, which hinders nobody, even after a crash.
    pub async fn claim(&self) -> Result<(), Fault> {
        let conn = self.member.connect(&self.header).await?;
        let (id, nonce) = (self.header.format_id, conn.runtime.random(u64::MAX));
        if self.word.get().is_upgrade() {
            FormatClaim::outwait(&conn, self.word.get()).await?;
        } else {
            if !planted!("upgrade-claims-without-a-review") {
                self.swap_word(&conn, FormatWord::review(id, nonce)).await?;
            }
            if Header::decode(&read(&*conn.session, 0, HEADER_LEN).await?).is_ok() {
                self.swap_word(&conn, FormatWord(id)).await?;
                return Err(Unusable::Contested.into());
            }
        }
        self.swap_word(&conn, FormatWord::upgrade(nonce)).await
    }

    async fn swap_word(&self, conn: &Connection, ours: FormatWord) -> Result<(), Fault> {
        let mut work = WorkList::new();
        let found = work.cas(FORMAT_WORD, self.word.get().0, ours.0);
        if conn.session.post(work).await?.word(found) != self.word.replace(ours).0 {
            return Err(Unusable::Contested.into());
        }
        Ok(())
    }

    /// Upgrade 2 stores the plan. A crash leaves a server from which the next run works out the same one.
    pub async fn prepare(&self) -> Result<(), Fault> {
        let conn = self.member.connect(&self.header).await?;
        let region = Region::new(conn.session.clone(), self.plan.header.clone());
        let settlements = region.settlements(&region.table().await?).await?;
        let mut claim = FormatClaim::resume(&conn, self.word.get()).await?;
        // The plan overwrites the ledgers, which alone say which seals and frees were committed.
        for (index, word) in
            settlements.into_iter().filter(|_| !planted!("upgrade-overwrites-the-ledgers-first"))
        {
            claim.write_words(region.slot(index), &[word.0]).await?;
        }
        claim.flush().await?;
        for (address, bytes) in
            (self.room().start..).step_by(CHUNK).zip(self.plan.encode().chunks(CHUNK))
        {
            claim.write(address, bytes).await?;
        }
        claim.suspend().await.map(|word| self.word.set(word))
    }

    /// Upgrade 3 formats the region around the parts that stay. It reads only the plan and those parts,
    /// so after a crash it is simply done again.
    pub async fn rebuild(&self, map: &Map) -> Result<(), Fault> {
        let (conn, plan) = (self.member.connect(&self.header).await?, &self.plan);
        let kept =
            Kept::read(&Region::new(conn.session.clone(), plan.header.clone()), plan.table(), drop)
                .await?;
        let (layout, mut claim) =
            (&conn.layout, FormatClaim::resume(&conn, self.word.get()).await?);
        claim.write_words(DECISION, &[Plan::decision(self.room().start)]).await?;
        claim.flush().await?;

        // A format can leave some words as they are, because its id is new. Ours is not.
        let stop = Layout::CONFIRMED_STOP;
        for stale in [SETTINGS_WORD..stop, stop + 8..DECISION, DECISION + 8..layout.slot(0)] {
            claim
                .write_words(stale.start, &vec![0; (stale.end - stale.start) as usize / 8])
                .await?;
        }
        claim
            .write_words(
                layout.write_serials(0),
                &vec![0; (layout.spare_word(0) - layout.write_serials(0)) as usize / 8],
            )
            .await?;
        let words = Vec::from_iter(kept.table.iter().map(|&it| convert::slot(it)));
        let (direct, extended) = words.split_at(layout.table().len());
        let free = (0..layout.geometry.pages).filter(|&page| !kept.is_sealed(page));
        lay_out(&mut claim, &conn, free, direct, false).await?;
        // That has emptied the extensions.
        let extensions = (layout.all_slots()..)
            .step_by(EXTENSION_LEN as usize)
            .zip(extended.chunks(EXTENSION_LEN as usize));
        for (first, words) in extensions.filter(|it| {
            it.1.iter().any(|&word| word != 0) && !planted!("upgrade-empties-the-extensions")
        }) {
            claim.write_words(layout.slot(first), words).await?;
        }
        claim.write_words(Layout::EXTENT, &[plan.extent]).await?;
        for (&address, &word) in &plan.marks {
            claim.write_words(address, &[word]).await?;
        }

        for share in &plan.shares {
            let word = convert::share_word(share.word, kept.damaged.contains(&share.place));
            let pages = kept.pages.get(&share.place).copied().unwrap_or(0);
            claim.write_words(layout.group_word(share.place), &[word.word(), pages]).await?;
            if let Some(label) = share.label.clone().map(convert::label) {
                claim
                    .write(
                        layout.group_label(share.place),
                        &layout.encode_label(word.group, &label),
                    )
                    .await?;
            }
        }
        let used = plan.shares.iter().map(|it| u64::from(it.place) + 1).max().unwrap_or(0);
        claim.write_words(layout.groups_used(), &[used]).await?;
        // The node must catch up, but a format that was never stamped would pass for an unused one.
        let earlier_run =
            CaughtUpWord::new(!conn.session.server_hello().incarnation, Duration::ZERO);
        claim.write_words(layout.caught_up(), &[earlier_run.0]).await?;
        furnish(&mut claim, &conn, map).await?;
        claim.write(0, &self.header.encode()).await?;
        claim.suspend().await.map(|word| self.word.set(word))
    }

    /// Upgrade 5 lets clients and wardens use the server, under its old format id.
    pub async fn publish(&self) -> Result<(), Fault> {
        FormatClaim::resume(&self.member.connect(&self.header).await?, self.word.get())
            .await?
            .publish()
            .await
    }

    /// The plan that an earlier run has stored, if the server is still old and claimed.
    pub async fn stored_plan(member: &Member) -> Result<Option<Plan>, Fault> {
        let region = member.region().await?;
        let address = region.at.ledgers.start;
        let plan = Plan::read(&*region.session, address).await?;
        Ok(plan.filter(|it| member.word.is_upgrade() && it.header == region.header))
    }
}
