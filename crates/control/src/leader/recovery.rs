//! `keelring recover`: rebuilding the log from the servers, and giving up those that are stopped for good.

use crate::state::Findings;
use futures_util::future::{join, join_all};
use keelring_protocol::admin::Census;
use keelring_protocol::admin::census::{is_silence, members};
use keelring_protocol::base::timing::PAUSE;
use keelring_protocol::council::Deposed;
use keelring_protocol::layout::Layout;
use keelring_protocol::map::{FormatRecord, Map, Troubles, load};
use keelring_protocol::{Fault, planted};

use super::Leader;

impl Leader {
    /// Succeeds only once the outcome would outlast the wardens' disks. A repeat changes nothing.
    pub(super) async fn recover(
        &self,
        lost: Vec<usize>,
    ) -> Result<Result<Troubles, String>, Deposed> {
        let _turn = self.recoveries.take().await;
        // A rebuild flags every group, so it is the last resort.
        let resuming = async {
            if !self.is_current() {
                self.try_to_resume().await;
            }
        };
        let ((), found) = join(resuming, self.find_the_pool()).await;
        let (findings, is_any_ahead) = match async { self.inquire(found?, &lost).await }.await {
            Ok(found) => found,
            Err(why) => return Ok(Err(why)),
        };
        let era = self.era();
        let outcome = if !self.is_current() || is_any_ahead {
            self.log.decide(|state| state.rebuild(&findings, &era)).await?
        } else if !findings.lost.is_empty() {
            self.log.decide(|state| state.give_up(&findings.lost)).await?
        } else {
            Ok(())
        };
        if let Err(why) = outcome {
            return Ok(Err(why));
        }
        self.ahead.take();
        let is_surveyed = |at| self.read_groups(|it| !it.unsurveyed().contains(at));
        let (due, surveys) =
            (self.last_decision(), || findings.regions.iter().all(|(at, ..)| is_surveyed(at)));
        let ((), secured) = join(self.wait(PAUSE, surveys), self.secure(due)).await;
        if secured.is_err() && !planted!("recovery-needs-no-marks") {
            self.leadership.confirm().await?;
            return Ok(Err(format!(
                "the wardens decide again, but too few servers can store that. Format the blank ones among {:?} with \
                 `keelring format --server N`, and run this again",
                self.unmarked(due)
            )));
        }
        self.troubles().map(Ok)
    }

    /// Reads every member. Also says whether any is ahead.
    async fn inquire(&self, mut found: Census, lost: &[usize]) -> Result<(Findings, bool), String> {
        loop {
            let (findings, is_any_ahead) = self.read_members(found, lost).await?;
            // A server that has only just begun to answer may have the newest map, and that other members.
            let is_later = |it: &Map| it.revision() > findings.map.revision();
            if !findings.forgotten.iter().any(is_later) || planted!("rebuild-misses-a-late-server")
            {
                return Ok((findings, is_any_ahead));
            }
            found = self.find_the_pool().await?;
        }
    }

    async fn read_members(
        &self,
        found: Census,
        lost: &[usize],
    ) -> Result<(Findings, bool), String> {
        let Census { map, addresses, .. } = found;
        if let Some(server) =
            lost.iter().find(|&&it| !map.has_heard_of(it) && map.reserved_for(it).is_none())
        {
            return Err(format!("there is no server {server}; see `keelring status`"));
        }
        let read = async |(server, address): (usize, String)| {
            let reading = async {
                let conn = (self.around.dial)(server, &address).open().await?;
                let mark = conn.read_words("close.note", Layout::MARK_WORD, 1).await?[0];
                if conn.standing.history != map.history {
                    return Ok(None);
                }
                let own = load(&conn).await?.map;
                let is_ahead = self.map().is_foreign_to(&map)
                    || own.revision() > self.map().revision()
                    || self.read_mark(&conn).await.is_ok_and(|it| it.is_none());
                Ok::<_, Fault>(Some((FormatRecord::of(&conn), mark, is_ahead.then_some(own))))
            };
            (server, reading.await)
        };
        let is_behind = map.revision() > self.map().revision()
            || self.map().is_foreign_to(&map)
            || self.leadership.state().may_be_old();
        let mut forgotten = Vec::new();
        let (mut regions, mut given_up, mut silent) = (Vec::new(), Vec::new(), None);
        for (server, outcome) in join_all(members(&addresses).map(read)).await {
            match outcome {
                Ok(Some(_)) if lost.contains(&server) => {
                    return Err(format!(
                        "server {server} ({}) answers, and is not lost",
                        addresses[server]
                    ));
                }
                Ok(Some((format, mark, ahead))) => {
                    forgotten.extend(ahead);
                    regions.push((server, format, mark));
                }
                _ if lost.contains(&server) => given_up.push(server),
                Err(fault) if is_silence(&fault) => silent = Some((server, fault)),
                _ => {}
            }
        }
        given_up.extend(lost.iter().filter(|&&it| map.reserved_for(it).is_some()));
        let is_any_ahead = is_behind || !forgotten.is_empty();
        // A current log needs no word of a server that it leaves as it is.
        if let Some((server, fault)) = silent
            && (is_any_ahead || !self.is_current())
            && !planted!("rebuild-skips-a-silent-server")
        {
            return Err(format!(
                "server {server} ({}) may know more than the others, but {fault}. Start its node, or stop it for good and add --lost {server}",
                addresses[server]
            ));
        }
        if is_any_ahead || !self.is_current() {
            self.expect_no_forgotten_server(&map).await?;
        }
        Ok((Findings { map, regions, forgotten, lost: given_up }, is_any_ahead))
    }

    /// Fails if our pool file has a silent server that the map lacks. Its addition may have been forgotten.
    async fn expect_no_forgotten_server(&self, map: &Map) -> Result<(), String> {
        for (server, address) in members(&self.around.file) {
            let machine = self.around.added.get(&server).map(|it| it.machine);
            if map.is_stranger(server, machine.filter(|&it| it != 0))
                && let Err(fault) = (self.around.dial)(server, &address).open().await
                && is_silence(&fault)
                && !planted!("silent-added-server-is-forgotten")
            {
                return Err(format!(
                    "server {server} ({address}) of the leader's pool file may know more than the others, but {fault}. \
                     Start its node, or stop it for good, take it out of the wardens' pool files and restart them"
                ));
            }
        }
        Ok(())
    }

    /// Finds the newest map, through our own and through the pool file, which may be newer than our disks.
    async fn find_the_pool(&self) -> Result<Census, String> {
        let (operator, own) = (self.operator(), (*self.map()).clone());
        let (found, of_file) = join(operator.read_beside(own), operator.read()).await;
        let is_better = match found.map.is_foreign_to(&of_file.map) {
            // Our disks are those of an earlier pool.
            true => found.is_lost() && !planted!("dead-pool-governed"),
            false => {
                of_file.map.revision() > found.map.revision()
                    && !planted!("old-disk-hides-added-servers")
            }
        };
        let best = if is_better && !of_file.is_lost() { of_file } else { found };
        match best.map.revision() == Map::default().revision() {
            true => Err("no server that answers has this pool; start the nodes, run `keelring upgrade` for a pool of an \
                         earlier format, or `keelring format` for a new one".into()),
            false => Ok(best),
        }
    }
}
