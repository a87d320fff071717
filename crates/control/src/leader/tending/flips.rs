//! Mending the words of a region whose values the leader knows, after a bit has flipped.
//!
//! Each word is mended by one CAS from the value that was read, so a crash leaves the rest to the next check.

use keelring_protocol::client::parcels::{Place, read_places};
use keelring_protocol::connection::{CasOp, steps};
use keelring_protocol::layout::{
    CaughtUpWord, ClientInfo, GroupState, HolderWord, LeaseWord, LevelWord, ServerState,
    SettingsWord, ShareWord, is_within_one_bit,
};
use keelring_protocol::map::{self, Stored};
use keelring_protocol::{Connection, Fault, planted};

use keelring_verbs::WorkList;

use crate::leader::Leader;
use crate::leader::groups::count_place;

/// Makes a settings word say that its server lends pages just when its copy of the map does. Gives the word, unless
/// another writer has come between.
pub(super) async fn mend_state(
    conn: &Connection,
    Stored { word, map, .. }: Stored,
) -> Result<Option<SettingsWord>, Fault> {
    let state = map.server_state(conn.server);
    let agrees = (word.state() == ServerState::Active) == (state == ServerState::Active);
    match agrees || planted!("flipped-state-stays") {
        true => Ok(Some(word)),
        false => map::try_store(conn, word, &map, state).await,
    }
}

impl Leader {
    /// Mends the stamp, the count of used places, and the shares' words. It posts nothing to a sound server that never had a share.
    pub(super) async fn mend_words(&self, conn: &Connection) -> Result<(), Fault> {
        if self.expect_current(conn).is_err() || !conn.has_caught_up() {
            return Ok(());
        }
        // A session remembers the best that it has seen of these two, so only later ones would suffer.
        let (layout, from) = (&conn.layout, conn.standing.last_stamp.get());
        if let Some(to) = conn.standing.caught_up.get()
            && !CaughtUpWord(from).is_for(conn.session.server_hello().incarnation)
            && is_within_one_bit(from, to)
            && !planted!("flipped-stamp-stays")
        {
            let (step, address) = ("settings.catch_up", layout.caught_up());
            conn.cas_all(&[CasOp { step, address, from, to }]).await?;
        }
        if let Some(last) = self.read_groups(|it| it.last_place(conn.server))
            && !planted!("lowered-count-stays")
        {
            let count = conn.read_words(steps::GROUP_READ, layout.groups_used(), 1).await?[0];
            count_place(conn, last, count).await?;
        }
        self.mend_shares(conn).await
    }

    async fn mend_shares(&self, conn: &Connection) -> Result<(), Fault> {
        let server = conn.server;
        let mut garbled =
            if conn.groups_used() > 0 { read_places(conn).await? } else { Vec::new() };
        garbled.retain(|at| at.word.is_garbled());
        if garbled.is_empty() {
            return Ok(());
        }
        let is_stray = |at: &Place| {
            at.word.state != GroupState::Free
                && self.read_groups(|it| it.holder(server, at.number) != Some(at.word.group))
        };
        let has_strays = garbled.iter().any(is_stray);
        let parts = if has_strays { conn.read_table(steps::GROUP_READ).await? } else { Vec::new() };
        // A share is on record before it is opened. So after this, the log has every share that was read.
        self.leadership.confirm().await?;
        self.expect_current(conn)?;
        let mend = |at: &Place| {
            let has_parts = || parts.iter().any(|it| it.word.stamp.group() == at.number);
            Some(at.change(conn, "share.mend", self.sound_word(server, at, has_parts)?))
        };
        conn.cas_all(&Vec::from_iter(garbled.iter().filter_map(mend))).await.map(drop)
    }

    /// Mends the holder words in which a bit of a member's id has flipped, and says whether there were any. The member
    /// would count as absent. `checked` has the words that this session has looked at before.
    pub(in crate::leader) async fn mend_holders(
        &self,
        conn: &Connection,
        (leases, holders): (&[LeaseWord], &[HolderWord]),
        checked: &mut Vec<HolderWord>,
    ) -> Result<bool, Fault> {
        checked.resize(holders.len(), HolderWord(0));
        let is_member =
            |it: &HolderWord| self.read_groups(|all| all.clients().contains_key(&it.client()));
        let mut mends = Vec::new();
        for (((seat, lease), &holder), checked) in (0..).zip(leases).zip(holders).zip(checked) {
            let is_set = lease.state.is_clients() && !lease.may_be_new();
            if !is_set || std::mem::replace(checked, holder) == holder || is_member(&holder) {
                continue;
            }
            let originals = (16..64).map(|bit| HolderWord(holder.0 ^ 1 << bit));
            let originals = Vec::from_iter(originals.filter(is_member));
            if originals.is_empty() || planted!("flipped-holder-stays") {
                continue;
            }
            // The seat has two more copies of its client's id.
            let mut work = WorkList::labelled(steps::PRESENCE);
            let level = work.read_word(conn.layout.level(seat));
            let info = work.read(conn.layout.client_info(seat), ClientInfo::LEN);
            let replies = conn.post(work).await?;
            let id = ClientInfo::decode(replies.bytes(info)).unwrap_or_default().id;
            let level = LevelWord(replies.word(level));
            let original =
                originals.into_iter().find(|it| it.names(id) && level.level_of(*it).is_some());
            let (step, address) = ("holder.mend", conn.layout.holder(seat));
            mends.extend(original.map(|it| CasOp { step, address, from: holder.0, to: it.0 }));
        }
        Ok(!mends.is_empty() && conn.cas_all(&mends).await? > 0)
    }

    /// What a garbled word must become, unless a survey or an end must see to it.
    fn sound_word(
        &self,
        server: usize,
        &Place { number, word, .. }: &Place,
        has_parts: impl Fn() -> bool,
    ) -> Option<ShareWord> {
        self.read_groups(|groups| {
            groups.knows_shares_on(server).then_some(())?;
            match groups.holder(server, number).filter(|&id| word.is_garbled_share_of(id)) {
                Some(id) => {
                    groups.get(id).map(|it| word.mended(id, |kind| it.exposure.has(server, kind)))
                }
                // No flip brings parts back. The server's memory has gone back, and a survey must take the share in.
                None if word.state != GroupState::Free && has_parts() => Some(word.with_parity()),
                None => Some(word.becoming(word.group, GroupState::Free)),
            }
        })
    }
}
