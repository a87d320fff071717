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
        file: &[String],
    ) -> Result<Result<Troubles, String>, Deposed> {
        let _turn = self.recoveries.take().await;
        // A rebuild flags every group, so it is the last resort.
        let resuming = async {
            if !self.is_current() {
                self.try_to_resume().await;
            }
        };
        let ((), found) = join(resuming, self.find_the_pool(file)).await;
        let (findings, is_any_ahead) = match async { self.inquire(found?, &lost, file).await }.await
        {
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
    async fn inquire(
        &self,
        mut found: Census,
        lost: &[usize],
        file: &[String],
    ) -> Result<(Findings, bool), String> {
        loop {
            let (findings, is_any_ahead) = self.read_members(found, lost, file).await?;
            // A server that has only just begun to answer may have the newest map, and that other members.
            let is_later = |it: &Map| it.revision() > findings.map.revision();
            if !findings.forgotten.iter().any(is_later) || planted!("rebuild-misses-a-late-server")
            {
                return Ok((findings, is_any_ahead));
            }
            found = self.find_the_pool(file).await?;
        }
    }

    async fn read_members(
        &self,
        found: Census,
        lost: &[usize],
        file: &[String],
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
        let strangers = self.strangers(&map, file);
        let (of_members, of_strangers) = join(
            join_all(members(&addresses).map(read)),
            join_all(strangers.iter().cloned().map(read)),
        )
        .await;
        for (server, outcome) in of_members {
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
        let mut silent_stranger = None;
        for ((server, outcome), (_, address)) in of_strangers.into_iter().zip(&strangers) {
            match outcome {
                Ok(Some((format, mark, Some(own)))) if !map.has_heard_of(server) => {
                    forgotten.push(own);
                    regions.push((server, format, mark));
                }
                Err(fault)
                    if is_silence(&fault) && !planted!("silent-added-server-is-forgotten") =>
                {
                    silent_stranger = Some((server, address, fault))
                }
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
        if let Some((server, address, fault)) = silent_stranger
            && (is_any_ahead || !self.is_current())
        {
            return Err(format!(
                "server {server} ({address}) of a pool file may know more than the others, but {fault}. Start its node, \
or stop it for good, take it out of this pool file and the wardens', and restart them"
            ));
        }
        Ok((Findings { map, regions, forgotten, lost: given_up }, is_any_ahead))
    }

    /// The servers of our pool file, and of an operator's `file`, that a map has never had. Their additions may be forgotten.
    pub(super) fn strangers(&self, map: &Map, file: &[String]) -> Vec<(usize, String)> {
        let machine =
            |server| self.around.added.get(&server).map(|it| it.machine).filter(|&it| it != 0);
        let ours = members(&self.around.file)
            .filter(|(server, _)| map.is_stranger(*server, machine(*server)));
        let theirs = members(file).filter(|(server, _)| !map.has_heard_of(*server));
        Vec::from_iter(std::collections::BTreeSet::from_iter(ours.chain(theirs)))
    }

    /// Finds the newest map, through our own and through both pool files, which may be newer than our disks.
    async fn find_the_pool(&self, file: &[String]) -> Result<Census, String> {
        let (ours, own) = (self.operator(), (*self.map()).clone());
        let theirs = keelring_protocol::admin::Operator {
            file: if planted!("recovery-ignores-the-commands-file") { ours.file } else { file },
            ..ours
        };
        let (found, of_ours, of_theirs) =
            futures_util::future::join3(ours.read_beside(own), ours.read(), theirs.read()).await;
        let best = [of_ours, of_theirs].into_iter().fold(found, |found, of_file| {
            let is_better = match found.map.is_foreign_to(&of_file.map) {
                // Our disks are those of an earlier pool.
                true => found.is_lost() && !planted!("dead-pool-governed"),
                false => {
                    of_file.map.revision() > found.map.revision()
                        && !planted!("old-disk-hides-added-servers")
                }
            };
            if is_better && !of_file.is_lost() { of_file } else { found }
        });
        match best.map.revision() == Map::default().revision() {
            true => Err("no server that answers has this pool; start the nodes, run `keelring upgrade` for a pool of an \
                         earlier format, or `keelring format` for a new one".into()),
            false => Ok(best),
        }
    }
}
