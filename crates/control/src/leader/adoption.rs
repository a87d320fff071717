//! Comparing the wardens' disks with the servers after a cold start, since those disks may be old or empty.
//!
//! | The servers' maps and [marks](super::marks) show | The wardens |
//! |---|---|
//! | Most were read, and none is ahead. | go on, and believe their record of the other servers' shares. |
//! | One is ahead, or too few were read, and another is silent. | keep a provisional map. They format rebooted servers, and let an operator remove dead ones. They decide nothing about groups, and move nothing. |
//! | One is ahead, and none is silent. | take the newest map, and rebuild the groups from all shares before anybody joins one. |
//! | Too few were read, and none is silent. | go on, and flag the groups that they know when a blank server is given up. If their log is a copy, or lacks most voters' word, they rebuild instead. |

use futures_util::future::join_all;

use super::Leader;
use keelring_protocol::admin::census::{Census, is_silence, members};
use keelring_protocol::base::timing::{PAUSE, RENEWAL};
use keelring_protocol::council::Deposed;
use keelring_protocol::layout::{Layout, ServerState};
use keelring_protocol::map::groups::Groups;
use keelring_protocol::map::{Command, Map, Order, Proof, Troubles, load, machine_at};
use keelring_protocol::{Connection, Fault, Unusable, planted};

/// What the servers say of the wardens' log.
struct Weight {
    /// The highest mark.
    mark: u64,
    /// The servers to wait for.
    awaited: Vec<usize>,
    /// Whether no confirmed decision or open share can have a higher mark.
    is_proven: bool,
}

impl Leader {
    /// Whether the wardens have a map in this era, even a provisional one.
    pub(super) fn has_a_map(&self) -> bool {
        let (era, state) = (self.leadership.era(), self.leadership.state());
        state.is_adopted_in(era)
            || !state.map().is_fixed() && planted!("cold-start-trusts-the-disk")
    }

    pub(super) fn has_adopted(&self) -> bool {
        self.has_a_map() && !self.map().is_provisional()
    }

    /// Asks the servers again and again, until `is_done`.
    pub(super) async fn adopt_until(&self, is_done: fn(&Leader) -> bool) {
        while !is_done(self) {
            self.adopt().await;
            if !is_done(self) {
                self.sleep(RENEWAL).await;
            }
        }
    }

    async fn adopt(&self) {
        let (mut found, strangers) = self.read_all().await;
        let Weight { mut mark, mut awaited, is_proven } = self.weigh(&found, strangers).await;
        let mut is_provisional = !awaited.is_empty() && found.map.adoptions() > 0;
        // Only wardens make a map that is not fixed. If every server has left our founding for such a
        // map, our disks are those of an earlier pool.
        if found.is_lost() && !planted!("dead-pool-governed") {
            let other = self.operator().read().await;
            if other.is_governed() && other.map.is_foreign_to(&found.map) {
                awaited = [self.silent(&found), self.silent(&other)].concat();
                awaited.sort_unstable();
                awaited.dedup();
                (found, mark, is_provisional) = (other, 0, false);
            }
        }
        let is_due = match is_provisional {
            true => !self.has_a_map() || found.map.rank() > self.map().rank(),
            false => awaited.is_empty() && !(found.is_lost() && self.map().is_fixed()),
        };
        self.awaited.replace(awaited);
        if let Some(wait) = self.wait_for_maps() {
            self.warn(None, wait);
        }
        if is_due {
            let (era, nonce) = (self.leadership.era(), self.around.runtime.random(u64::MAX));
            let proof = if is_proven { Proof::Shares } else { Proof::Nothing };
            let command = Command::Resume { found: found.map, era, mark, is_provisional, proof };
            _ = self.leadership.commit(Order { nonce, command }).await;
        }
    }

    /// Reads our map's servers, and those of the pool file, which may be newer than our disks. Also gives the
    /// silent ones whose addition only the file knows of.
    async fn read_all(&self) -> (Census, Vec<usize>) {
        let (operator, file) = (self.operator(), &self.around.file);
        let found = operator.read_beside((*self.map()).clone()).await;
        if members(file).all(|(server, address)| found.addresses.get(server) == Some(&address))
            || planted!("old-disk-hides-added-servers")
        {
            return (found, Vec::new());
        }
        let of_file = operator.read_beside(Map::of_founding(found.map.founding)).await;
        let mut map = found.map.clone();
        let found = if map.advance(&of_file.map) { operator.read_beside(map).await } else { found };
        let is_silent_stranger = async |(server, address): (usize, String)| {
            let machines = [self.around.added.get(&server)?.machine, machine_at(&address)];
            machines.iter().all(|&it| found.map.is_stranger(server, Some(it))).then_some(())?;
            // One that answers now may have been silent a moment ago.
            let is_unread = match (self.around.dial)(server, &address).open().await {
                Ok(conn) => load(&conn).await.map_or(true, |it| found.map.clone().advance(&it.map)),
                Err(fault) => is_silence(&fault),
            };
            (is_unread && !planted!("silent-added-server-is-forgotten")).then_some(server)
        };
        let strangers = join_all(members(file).map(is_silent_stranger)).await;
        (found, strangers.into_iter().flatten().collect())
    }

    /// Adopts the pool again if it was founded anew behind our back, and other wardens have adopted it meanwhile.
    /// Those have since joined us, or are gone, so no cold start would ever come.
    pub(super) async fn follow_foundings(&self) -> Deposed {
        loop {
            self.rival_met.notified().await;
            if self.operator().read_beside((*self.map()).clone()).await.is_lost()
                && self.operator().read().await.is_governed()
                && !planted!("dead-pool-governed-for-good")
            {
                self.adopt().await;
            }
            self.sleep(PAUSE).await;
        }
    }

    /// The servers that do not answer, unless the warden's file gives them up. A file knows only the founding
    /// servers by their numbers.
    fn silent(&self, found: &Census) -> Vec<usize> {
        let is_given_up = |server: usize| {
            self.around.file.get(server).is_some_and(String::is_empty)
                && (!found.map.was_added(server) || planted!("old-gap-gives-a-later-server-up"))
        };
        let counts = |fault: &Fault| {
            !fault.is_unconfirmed() || !planted!("unconfirmed-region-passes-for-blank")
        };
        found
            .unheard()
            .filter(|it| counts(it.1))
            .map(|it| it.0)
            .filter(|&it| !is_given_up(it))
            .collect()
    }

    async fn weigh(&self, found: &Census, strangers: Vec<usize>) -> Weight {
        let (map, mut silent) = (&found.map, self.silent(found));
        // No server that answers has had wardens, and the first need half of the servers.
        if map.adoptions() == 0 {
            let is_blind = !silent.is_empty() && 2 * found.intact.len() < found.copies.len();
            silent.retain(|_| is_blind);
            return Weight { mark: 0, awaited: silent, is_proven: true };
        }
        let read = async |&server: &usize| {
            let conn = (self.around.dial)(server, &found.addresses[server]).open().await?;
            map.admit(&conn)?;
            let mark = conn.read_words("close.note", Layout::CLOSE_WORD, 1).await?[0];
            let is_draining = map.server_state(server) == ServerState::Draining;
            Ok::<_, Fault>((mark, is_draining && self.may_be_removed(&conn).await?))
        };
        let (mut highest, mut marked, mut leaving) = (0, 0, 0);
        let servers = found.copies.len() + map.provisional_removals();
        for (&server, mark) in
            found.intact.iter().zip(join_all(found.intact.iter().map(read)).await)
        {
            highest = highest.max(mark.as_ref().map_or(0, |it| it.0));
            match mark {
                Err(_) => silent.push(server),
                Ok((0, _)) if !planted!("unmarked-server-vouches-for-a-disk") => {}
                // The first forgotten decision may be its removal, which only half of the others have.
                Ok((_, true)) => leaving += 1,
                Ok(_) => marked += 1,
            }
        }
        let stand_ins = found.copies.iter().filter(|it| it.1.as_ref().is_err_and(may_stand_in));
        let stand_ins = stand_ins.map(|(&server, _)| server);
        if planted!("blank-server-vouches-for-a-disk") {
            marked += stand_ins.clone().count();
        }
        silent.extend(stand_ins.filter(|&it| !self.has_lost_its_mark(it)));
        silent.extend(strangers);
        let is_behind =
            map.rank() > self.map().rank() || self.read_groups(|it| it.is_behind(highest));
        let is_behind = is_behind && !planted!("forgetful-wardens-skip-a-server");
        let are_most = 2 * marked > servers - leaving && map.reservations() == 0
            || planted!("adoption-from-a-minority");
        let awaited = if are_most && !is_behind { Vec::new() } else { silent };
        Weight { mark: highest, awaited, is_proven: are_most || marked + leaving == servers }
    }

    /// Whether we may have forgotten the removal of this draining server. An orderly one closes it first. A forced
    /// one needs its node stopped, and no later run of that node catches up. A doubted log relies on neither.
    async fn may_be_removed(&self, conn: &Connection) -> Result<bool, Fault> {
        conn.read_counters().await?;
        let has_left =
            !conn.has_caught_up() || conn.settings_word().state() == ServerState::Removed;
        Ok((has_left || self.leadership.state().may_be_old())
            && !planted!("removed-server-vouches-for-a-disk"))
    }

    /// Commits a change, or its refusal, so that no late repeat has another outcome. No mark is left meanwhile.
    pub(super) async fn obey_provisionally(
        &self,
        order: Order,
    ) -> Result<Result<(), String>, Deposed> {
        // Servers that start together with the wardens get a moment.
        let is_early = self.now() < self.adopted_at.get() + 2 * PAUSE;
        if order.command.may_be_provisional() {
            return self.leadership.commit(order).await;
        } else if is_early
            || matches!(order.command, Command::Groups(_) | Command::GroupsUnderLongestLease(_))
        {
            return Err(Deposed);
        }
        let outcome = self.leadership.commit(order).await?;
        Ok(outcome.map_err(|why| self.wait_for_maps().unwrap_or(why)))
    }

    /// Why the pool is not adopted yet, and the way out.
    fn wait_for_maps(&self) -> Option<String> {
        let (map, awaited) = (self.map(), self.awaited.borrow());
        let are_members = awaited.iter().all(|&it| map.lists(it));
        let advice = match (self.has_a_map() || !map.is_fixed()) && are_members {
            true => WAY_OUT,
            false => "start their nodes, or put \"\" for them in this warden's pool file",
        };
        wait_for(&awaited, "may have a newer map than the restarted wardens", advice)
    }

    /// The servers that this leader cannot use, once it has had the time to try.
    pub(super) fn unreached(&self) -> Vec<usize> {
        let has_tried = self.now() >= self.adopted_at.get() + PAUSE;
        self.map()
            .members()
            .filter(|at| has_tried && !self.told.borrow().contains_key(at))
            .collect()
    }

    /// What keeps the wardens from deciding, or from vouching for new groups. Fails until the servers have been read.
    pub(super) fn troubles(&self) -> Result<Troubles, Deposed> {
        let unsurveyed = self.read_groups(|it| match it.is_rebuilding() {
            true => Vec::from_iter(it.unsurveyed().iter().copied()),
            false => Vec::new(),
        });
        let mut unheard = self.unreached();
        if 2 * unheard.len() <= self.map().members().count() {
            unheard.clear();
        }
        let wait = (self.wait_for_maps().filter(|_| !self.has_adopted()))
            .or(wait_for(&unsurveyed, "may have groups that the wardens have forgotten", WAY_OUT))
            .or(wait_for(
                &unheard,
                "cannot be used, and half of all must store a decision",
                WAY_OUT,
            ));
        if wait.is_none() && !self.has_adopted() {
            return Err(Deposed);
        }
        Ok(Troubles { wait, forgotten_loss: self.read_groups(Groups::forgotten_loss) })
    }
}

/// Whether a node's answer leaves open that the server's region comes back, with its marks.
pub(super) fn may_stand_in(fault: &Fault) -> bool {
    use Unusable::*;
    match fault {
        Fault::Unusable(OtherFounding | Replaced) => !planted!("other-region-vouches-for-a-disk"),
        Fault::Unusable(Foreign { .. }) => !planted!("other-server-counts-as-marked"),
        Fault::Unusable(Unfinished | Contested | Reformatted | Poisoned | Removed) => false,
        _ => !is_silence(fault),
    }
}

const WAY_OUT: &str = "start their nodes on the right regions. For one that stays blank or on another \
                       region, run `keelring format --server N --force`. For one that is gone for \
                       good, run `keelring server drain N` and `keelring server remove N --force \
                       --stopped`, while half of the other nodes run, even on blank regions";

fn wait_for(servers: &[usize], why: &str, advice: &str) -> Option<String> {
    (!servers.is_empty()).then(|| format!("servers {servers:?} {why}; {advice}"))
}
