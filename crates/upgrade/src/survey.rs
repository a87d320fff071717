//! Finding a pool's servers, and how far each has been upgraded. This changes nothing.

use std::collections::BTreeMap;

use futures_util::future::join_all;
use keelring_protocol::admin::census::members;
use keelring_protocol::admin::format::RegionSurvey;
use keelring_protocol::admin::{ChangeError, Operator};
use keelring_protocol::council::WardenList;
use keelring_protocol::layout::{FormatWord, Header};
use keelring_protocol::map::{self, Map};
use keelring_protocol::{Fault, Server, Unusable};
use keelring_verbs::ServerHello;

use crate::convert;
use crate::old::description::Choice;
use crate::old::format_7::Settings;
use crate::old::log::Log;
use crate::old::region::{Region, read};
use crate::old::roll::{Roll, Rolls};
use crate::old::{self, log_3};
use crate::plan::Plan;

/// How far a server has come.
pub(crate) enum Stage {
    /// It still has its old header, groups and settings.
    Old(Box<Old>),
    /// It may be half rebuilt, and all other servers have their plans.
    Decided(Box<Plan>),
    Done(Box<Map>),
}

/// What an old server says of its pool. Format 7 has only the settings, and the others have only the rest.
pub(crate) struct Old {
    pub header: old::header::Header,
    settings: Settings,
    map: log_3::Map,
    roll: Roll,
}

/// One server, as it was found.
pub(crate) struct Member {
    pub server: Server,
    pub address: String,
    pub hello: ServerHello,
    /// The header that it has, or about the one that it is going to get.
    pub header: Header,
    /// Its format word.
    pub word: FormatWord,
    pub stage: Stage,
}

impl Member {
    async fn read(server: Server, address: String) -> Result<Member, Fault> {
        let survey = RegionSurvey::of(&server).await?;
        let (session, word) = (survey.session.clone(), survey.word);
        let decided = if word.is_upgrade() { Plan::decided(&*session).await? } else { None };
        let (header, stage) = match (decided, survey.header.clone()) {
            (Some(address), _) => {
                let plan = Plan::read(&*session, address).await?.ok_or(Unusable::CorruptHeader)?;
                (convert::header(&plan.header, plan.geometry), Stage::Decided(plan.into()))
            }
            _ if old::header::is_half_upgraded(word.0) => {
                return Err(Fault::Unreachable(
                    "the previous release has not finished its own upgrade".into(),
                ));
            }
            (None, Ok(header)) => {
                (header, Stage::Done(map::load(&server.open().await?).await?.map.into()))
            }
            (None, Err(Unusable::Blank)) => return Err(Unusable::Blank.into()),
            (None, Err(why)) => {
                let header = old::header::Header::decode(
                    &read(&*session, 0, old::header::Header::LEN).await?,
                );
                let old = Old::read(Region::new(session.clone(), header.ok_or(why)?)).await?;
                (convert::header(&old.header, old.header.geometry), Stage::Old(old.into()))
            }
        };
        header.geometry.check().map_err(|_| Unusable::CorruptHeader)?;
        server.recognise(
            &header,
            if word.is_upgrade() { FormatWord(header.format_id) } else { word },
        )?;
        Ok(Member { server, address, hello: survey.hello(), header, word, stage })
    }

    pub fn number(&self) -> usize {
        self.server.index as usize
    }

    pub fn old(&self) -> Option<&Old> {
        if let Stage::Old(old) = &self.stage { Some(old) } else { None }
    }

    pub fn refusal(&self, why: &str) -> ChangeError {
        ChangeError::Refused(format!("server {} ({}) {why}", self.number(), self.address))
    }
}

impl Old {
    async fn read(region: Region) -> Result<Old, Fault> {
        let (mut settings, mut map, mut roll) = Default::default();
        match region.header.version {
            7 => settings = Settings::read(&region).await?,
            _ => (map, roll) = (region.map().await?, region.roll().await?),
        }
        Ok(Old { header: region.header, settings, map, roll })
    }
}

/// What the old servers and logs say together.
#[derive(Default)]
pub(crate) struct Past {
    pub settings: Settings,
    /// The newest map on any of those servers.
    pub map: log_3::Map,
    pub log: Choice,
}

impl Past {
    fn of(found: &[&Member], lost: &[usize], logs: &[Log]) -> Result<Past, ChangeError> {
        let old = Vec::from_iter(found.iter().filter_map(|it| Some((*it, it.old()?))));
        let record = |(member, old): &(&Member, &Old)| {
            log_3::FormatRecord::at(&old.header, member.hello.place)
        };
        let mut past = Past {
            settings: Settings::merged(old.iter().map(|it| (&it.1.header, &it.1.settings))),
            ..Past::default()
        };
        old.iter().for_each(|it| _ = past.map.advance(&it.1.map));
        if let Some((first, Old { header, .. })) =
            old.first().filter(|it| it.1.header.version == 7 && !past.map.is_founded())
        {
            if let Some((other, _)) = old.iter().find(|it| it.1.header.founding != header.founding)
            {
                return Err(other.refusal(&format!(
                    "was not formatted together with server {}; correct the node's --region, or give the \
                     stray one up with --lost",
                    first.number()
                )));
            }
            for it in &old {
                if !past.settings.has_replaced(&it.1.header) {
                    past.settings.formats.insert(it.0.number(), record(it));
                }
            }
            past.map = past.settings.to_map(header, lost).map_err(ChangeError::Refused)?;
        }
        old.iter().for_each(|it| past.map.record_fixed_format(it.0.number(), record(it)));
        let rolls = Rolls {
            rolls: old.iter().map(|it| &it.1.roll).collect(),
            servers: past.map.members().count(),
        };
        past.log = Choice::among(logs, &rolls, &past.map);
        Ok(past)
    }

    /// The log may have a map that no server has got.
    fn newest_map(&self) -> log_3::Map {
        let mut map = self.map.clone();
        map.advance(&self.log.state.map);
        map
    }
}

/// The members of a pool.
pub(crate) struct Survey {
    pub members: Vec<Member>,
    pub past: Past,
    /// The pool's map. That of an upgraded server beats that in a plan, which beats the old one.
    pub map: Map,
}

impl Survey {
    /// Asks the servers of the pool file, and those that they name. All members must answer, unless they are `lost`.
    pub async fn take(
        operator: &Operator<'_>,
        lost: &[usize],
        logs: &[Log],
    ) -> Result<Survey, ChangeError> {
        let (mut answers, mut past, mut map) = (BTreeMap::new(), Past::default(), Map::default());
        let wanted = |map: &Map| {
            Vec::from_iter(members(&operator.addresses(map)).filter(|it| !lost.contains(&it.0)))
        };
        loop {
            let unasked = wanted(&map).into_iter().filter(|it| !answers.contains_key(it));
            let fresh = join_all(unasked.map(async |(server, address)| {
                let answer = Member::read((operator.dial)(server, &address), address.clone()).await;
                ((server, address), answer)
            }));
            match fresh.await {
                fresh if fresh.is_empty() => break,
                fresh => answers.extend(fresh),
            }
            let found = Vec::from_iter(answers.values().flatten());
            past = Past::of(&found, lost, logs)?;
            map = newest_map(&found, &past);
        }
        let has_servers = map.members().next().is_some();
        if let Some(server) = lost.iter().find(|&&it| has_servers && !map.has_heard_of(it)) {
            return Err(ChangeError::Refused(format!("the pool has no server {server}")));
        }
        let member = |key: (usize, String)| {
            answers.remove(&key).expect("all were asked").map_err(|fault| without(key, &fault))
        };
        let members = wanted(&map).into_iter().map(member).collect::<Result<Vec<_>, _>>()?;
        if members.is_empty() || !has_servers {
            return Err(ChangeError::Refused(
                "no server is left that has the pool's settings".into(),
            ));
        }
        let old_map = past.newest_map();
        let is_replaced = |it: &&Member| {
            map.latest_format_id(it.number()) != Some(it.header.format_id)
                || old_map.is_superseded(it.header.format_id, it.hello.incarnation)
        };
        match members.iter().filter(|it| it.old().is_some()).find(is_replaced) {
            Some(it) => Err(without((it.number(), it.address.clone()), &Unusable::Replaced.into())),
            None => Ok(Survey { members, past, map }),
        }
    }

    pub fn has_done(&self) -> bool {
        self.members.iter().any(|it| matches!(it.stage, Stage::Done(_)))
    }

    /// A plan that an earlier run has begun to carry out.
    pub fn decided(&self) -> Option<&Plan> {
        self.members
            .iter()
            .find_map(|it| if let Stage::Decided(plan) = &it.stage { Some(&**plan) } else { None })
    }
}

fn newest_map(found: &[&Member], past: &Past) -> Map {
    let (mut done, mut planned) = (Map::default(), None);
    for member in found {
        match &member.stage {
            Stage::Done(map) => _ = done.advance(map),
            Stage::Decided(plan) => planned = planned.or(plan.pool.as_ref()),
            Stage::Old(_) => {}
        }
    }
    match planned {
        _ if done != Map::default() => done,
        Some(pool) => convert::map(&pool.map, &WardenList::default()),
        None => convert::map(&past.newest_map(), &WardenList::default()),
    }
}

/// The usual advice for these faults is a format, which would not help.
fn without((server, address): (usize, String), fault: &Fault) -> ChangeError {
    let text = fault.to_string();
    let why = match fault {
        Fault::Unusable(Unusable::Contested | Unusable::Refused(_)) => {
            return ChangeError::Server { server, address, fault: fault.clone() };
        }
        _ if fault.is_unconfirmed() => {
            return ChangeError::Refused(format!(
                "the node of server {server} ({address}) cannot tell whether its region is an old \
                 copy, and no warden can before the upgrade; unless the region was restored, \
                 start the node again with --assume-current"
            ));
        }
        _ => text.split(';').next().unwrap_or_default(),
    };
    ChangeError::Refused(format!(
        "server {server} ({address}) cannot be upgraded: {why}; start this release's `keelring \
         memnode` on the server's region. If that memory is gone for good, add --lost {server}"
    ))
}
