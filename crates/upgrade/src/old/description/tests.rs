//! Reads the pools in `testing/format-11` and `testing/format-12` with nothing but the frozen code.

use std::process::Command;
use std::rc::Rc;

use futures_util::FutureExt;
use keelring_verbs::{
    InDoubt, KeepAliveToken, Op, Pending, Replies, ServerHello, Session, WorkList,
};

use super::*;
use crate::old::header::Header;
use crate::old::parts::Kept;
use crate::old::region::Region;

struct Memory(Vec<u8>);

impl Session for Memory {
    fn server_hello(&self) -> ServerHello {
        unreachable!("the readers need only READs")
    }

    fn post(&self, work: WorkList) -> Pending<'_, Result<Replies, InDoubt>> {
        let replies = work.verbs().iter().flat_map(|verb| match verb.op {
            Op::Read { len } => &self.0[verb.address as usize..][..len as usize],
            _ => unreachable!("the readers need only READs"),
        });
        Box::pin(std::future::ready(Ok(Replies(replies.copied().collect()))))
    }

    fn token(&self) -> KeepAliveToken {
        KeepAliveToken(0)
    }

    fn ack(&self, _: KeepAliveToken) {}

    fn end(&self) {}
}

fn run(format: u32, line: &str) -> Vec<u8> {
    let folder = format!("{}/../../testing/format-{format}", env!("CARGO_MANIFEST_DIR"));
    Command::new("sh").args(["-c", line]).current_dir(folder).output().unwrap().stdout
}

fn logs(format: u32) -> Vec<Log> {
    let files = String::from_utf8(run(format, "tar -tzf warden*.tar.gz | grep redb")).unwrap();
    files
        .lines()
        .map(|it| Log::read(&run(format, &format!("tar -xOzf warden*.tar.gz {it}"))).unwrap())
        .collect()
}

/// Gives the groups' names, each with whether it is partly lost, and the voters whose logs are missing.
fn describe(format: u32, logs: &[Log]) -> (Vec<(String, bool)>, usize) {
    let (mut map, mut rolls, mut servers) = (Map::default(), Vec::new(), BTreeMap::new());
    let read = async {
        for server in 0..4 {
            let bytes = run(format, &format!("gzip -dc server-{server}.gz"));
            let header = Header::decode(&bytes[..Header::LEN]).unwrap();
            let (format_id, region) =
                (header.format_id, Region::new(Rc::new(Memory(bytes)), header));
            map.advance(&region.map().await?);
            rolls.push(region.roll().await?);
            let (mark, shares) = (region.word(Region::MARK).await?, region.shares().await?);
            let kept = Kept::read(&region, region.settled_table().await?, drop).await?;
            assert_eq!((kept.damaged, kept.doubled), ([].into(), None));
            assert!(
                shares.iter().all(|it| it.label.is_some() || it.word.state == GroupState::Free)
            );
            servers.insert(server, Testimony { format_id, mark, shares });
        }
        Ok::<_, InDoubt>(())
    };
    read.now_or_never().unwrap().unwrap();
    let choice = Choice::among(logs, &Rolls { rolls: rolls.iter().collect(), servers: 4 }, &map);
    let missing = choice.missing.len();
    let (pool, is_behind) = Description::new(choice, &map, &servers);
    assert_eq!(is_behind, missing > 0);
    assert_eq!(Vec::from_iter(pool.map.members()), [0, 1, 2, 3]);
    let groups = pool.groups.into_values().map(|it| (it.label.name, it.lost_on.is_some()));
    (Vec::from_iter(BTreeSet::from_iter(groups)), missing)
}

fn all(names: &str, is_lost: bool) -> Vec<(String, bool)> {
    names.split(' ').map(|name| (name.into(), is_lost)).collect()
}

#[test]
fn with_every_voters_log_each_group_is_whole() {
    assert_eq!(describe(11, &logs(11)), (all("keelring:indexes late pairs singles", false), 0));
    assert_eq!(
        describe(12, &logs(12)),
        (all("empty freed keelring:indexes late pairs singles", false), 0)
    );
}

#[test]
fn without_any_one_log_each_group_is_partly_lost() {
    assert_eq!(describe(11, &[]), (all("keelring:indexes late pairs singles", true), 1));
    let lost = all("freed keelring:indexes late pairs singles", true);
    assert_eq!(describe(12, &logs(12)[1..]), (lost.clone(), 1));
    // Another pool's log is no help.
    assert_eq!(describe(12, &logs(11)), (lost, 3));
}
