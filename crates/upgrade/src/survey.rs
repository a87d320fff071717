//! Finding a pool's servers, and how far each has been upgraded. This changes nothing.

use std::collections::BTreeMap;

use futures_util::future::join_all;

use super::format_7::{Region, Settings, decode_header, read};
use super::header_11;
use super::plan::{DECIDED, DECISION, OLD_HEADER, Plan};
use keelring_protocol::admin::ChangeError;
use keelring_protocol::admin::Operator;
use keelring_protocol::admin::census::members;
use keelring_protocol::admin::format::RegionSurvey;
use keelring_protocol::layout::{FormatWord, HEADER_LEN, Header};
use keelring_protocol::map::{self, FormatRecord, Map};
use keelring_protocol::{Fault, Server, Unusable, planted};

/// How far a server has come.
pub(super) enum Stage {
    /// Its groups and its settings are still those of format 7.
    Old(Settings),
    /// It may be half rebuilt, and all other servers have their plans.
    Decided(Map),
    /// It has format 11, or its conversion from that is unfinished.
    Converting(Map),
    Done(Map),
}

/// One server, as it was found.
pub(super) struct Member {
    pub server: Server,
    pub address: String,
    pub header: Header,
    pub format: FormatRecord,
    /// The format word, as we last saw or wrote it.
    pub word: FormatWord,
    pub stage: Stage,
}

impl Member {
    async fn read(server: Server, address: String) -> Result<Member, Fault> {
        let survey = RegionSurvey::of(&server).await?;
        let (session, word) = (survey.session.clone(), survey.word);
        let old_header =
            async |address| read(&*session, address, HEADER_LEN).await.map(|it| decode_header(&it));
        let is_converting = word.is_conversion() || survey.header == Err(Unusable::Version(11));
        let header = match survey.header.clone() {
            _ if is_converting => header_11::decode_header(&read(&*session, 0, HEADER_LEN).await?)
                .ok_or(Unusable::CorruptHeader),
            Err(why) if word.is_upgrade() => {
                old_header(0).await?.or(old_header(OLD_HEADER).await?).ok_or(why)
            }
            Err(Unusable::Version(7)) => old_header(0).await?.ok_or(Unusable::CorruptHeader),
            header => header,
        }?;
        server.recognise(
            &header,
            if word.is_upgrade() { FormatWord(header.format_id) } else { word },
        )?;
        let (region, is_new) =
            (Region::new(session.clone(), header.clone()), survey.header.is_ok());
        let stage = if is_converting {
            Stage::Converting(Map::default())
        } else if word.is_upgrade() && (is_new || region.words(DECISION, 1).await? == [DECIDED]) {
            Stage::Decided(Plan::read(&region).await?.ok_or(Unusable::CorruptHeader)?.map)
        } else if is_new {
            Stage::Done(map::load(&server.open().await?).await?.map)
        } else {
            Stage::Old(Settings::read(&region).await?)
        };
        let format = FormatRecord::new(&header, survey.hello());
        let mut member = Member { server, address, header, format, word, stage };
        if is_converting {
            member.stage = Stage::Converting(map::load(&member.reader().await?).await?.map);
        }
        Ok(member)
    }

    pub fn number(&self) -> usize {
        self.server.index as usize
    }

    pub fn refusal(&self, why: &str) -> ChangeError {
        ChangeError::Refused(format!("server {} ({}) {why}", self.number(), self.address))
    }
}

/// The members of a pool.
pub(super) struct Survey {
    pub members: Vec<Member>,
    pub settings: Settings,
    pub map: Map,
}

impl Survey {
    /// Asks the servers of the pool file, and those that they name. All members must answer, unless they are `lost`.
    pub async fn take(operator: &Operator<'_>, lost: &[usize]) -> Result<Survey, ChangeError> {
        let (mut answers, mut settings, mut map) =
            (BTreeMap::new(), Settings::default(), Map::default());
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
            (settings, map) = conclude(&Vec::from_iter(answers.values().flatten()), lost)?;
        }
        if let Some(server) = lost.iter().find(|&&it| map.is_founded() && !map.has_heard_of(it)) {
            return Err(ChangeError::Refused(format!("the pool has no server {server}")));
        }
        let member = |key: (usize, String)| {
            answers.remove(&key).expect("all were asked").map_err(|fault| without(key, &fault))
        };
        let members = wanted(&map).into_iter().map(member).collect::<Result<Vec<_>, _>>()?;
        let is_replaced = |it: &&Member| match it.stage {
            Stage::Converting(_) => map
                .latest_format(it.number())
                .is_some_and(|last| last.revision.0 > it.header.revision),
            _ => settings.has_replaced(&it.header),
        };
        if let Some(it) = members.iter().find(is_replaced) {
            return Err(without((it.number(), it.address.clone()), &Unusable::Replaced.into()));
        } else if members.is_empty() || !map.is_founded() {
            return Err(ChangeError::Refused(
                "no server is left that has the pool's settings".into(),
            ));
        }
        Ok(Survey { members, settings, map })
    }

    /// Whether an earlier run has begun to rebuild. Its plans then stand, since the old state is no longer whole.
    pub fn is_decided(&self) -> bool {
        let mut is_past = self.members.iter().map(|it| !matches!(it.stage, Stage::Old(_)));
        if planted!("upgrade-plans-twice") { is_past.all(|it| it) } else { is_past.any(|it| it) }
    }
}

/// What some servers say of their pool.
fn conclude(found: &[&Member], lost: &[usize]) -> Result<(Settings, Map), ChangeError> {
    let Some(first) = found.first() else { return Ok(Default::default()) };
    if let Some(other) = found.iter().find(|it| it.header.founding != first.header.founding) {
        return Err(other.refusal(&format!(
            "was not formatted together with server {}; correct the node's --region, or give the \
             stray one up with --lost",
            first.number()
        )));
    }
    let (mut copies, mut map) = (Vec::new(), Map::default());
    for member in found {
        match &member.stage {
            Stage::Old(copy) => copies.push((&member.header, copy)),
            Stage::Decided(copy) | Stage::Converting(copy) | Stage::Done(copy) => {
                _ = map.advance(copy)
            }
        }
    }
    let mut settings = Settings::merged(copies.into_iter());
    for member in found {
        if !settings.has_replaced(&member.header) {
            settings.formats.insert(member.number(), member.format.clone());
        }
    }
    if !map.is_founded() {
        map = settings.to_map(&first.header, lost).map_err(ChangeError::Refused)?;
    }
    Ok((settings, map))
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
