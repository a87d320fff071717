//! What an upgrade asks of the new wardens.

use std::time::Duration;

use futures_util::future::join_all;
use keelring_control::state::import::OTHER_RELEASE;
use keelring_protocol::admin::{ChangeError, Operator};
use keelring_protocol::council::{Reach, Request, WardenList, decode, encode, within};
use keelring_protocol::map::Command;
use keelring_protocol::map::groups::{Attendance, Change, Stay};
use keelring_protocol::{map, planted};
use serde::de::DeserializeOwned;

use crate::convert;
use crate::old::description::Description;
use crate::survey::Survey;

/// How long wardens that have just started may take to elect a leader, and how long one may take to read its disk.
const PATIENCE: Duration = Duration::from_secs(10);
const PAUSE: Duration = Duration::from_millis(100);

/// The file that an earlier release has left in the directory of the warden at this address. It is empty if there is none.
///
/// # Errors
///
/// Says why the warden has not given it.
pub async fn fetch_log(reach: &dyn Reach, address: &str) -> Result<Vec<u8>, String> {
    let mut file = Vec::new();
    loop {
        let request = encode(&Request::EarlierLog { offset: file.len() as u64 });
        let reply = within(reach.runtime(), PATIENCE, reach.send(address, &request)).await;
        let reply = reply.ok_or("it does not answer")?.map_err(|why| why.to_string())?;
        match decode::<Option<Vec<u8>>>(&reply).flatten().ok_or("it cannot read that file")? {
            bytes if bytes.is_empty() => return Ok(file),
            bytes => file.extend(bytes),
        }
    }
}

pub(crate) async fn expect_a_leader(
    operator: &Operator<'_>,
    list: &WardenList,
) -> Result<(), ChangeError> {
    if list.addresses.is_empty() {
        return Err(ChangeError::Refused(
            "the pool file lists no warden; add `--warden HOST:PORT` for each of one, three or five machines".into(),
        ));
    }
    let (runtime, end) = (operator.runtime, operator.runtime.now() + PATIENCE);
    while !operator.wardens.have_a_leader().await {
        if runtime.now() > end {
            return Err(ChangeError::Refused(format!(
                "the wardens have no leader yet. Copy the pool file to {}, start this release's `keelring warden` at \
                 each, on the directory that it had if it had one, and run this again",
                Vec::from_iter(list.addresses.iter().cloned()).join(", ")
            )));
        }
        runtime.sleep_until(runtime.now() + PAUSE).await;
    }
    Ok(())
}

async fn call<T: DeserializeOwned>(
    operator: &Operator<'_>,
    request: &map::Request,
) -> Result<T, ChangeError> {
    let reply = decode(&operator.wardens.call(&encode(request)).await?);
    reply.ok_or_else(|| ChangeError::Refused(OTHER_RELEASE.into()))
}

/// Fails if the wardens have used a server that is old now. Its region is then a copy from before the upgrade.
pub(crate) async fn expect_no_use(
    operator: &Operator<'_>,
    survey: &Survey,
) -> Result<(), ChangeError> {
    if !survey.has_done()
        && call::<map::Reply>(operator, &map::Request::Read).await?.is_ok_and(|it| it.has_servers())
    {
        return Err(ChangeError::Refused(
            "the wardens have a pool already. If it is this one, start the nodes on the regions that were upgraded. \
             Otherwise start the wardens on other directories"
                .into(),
        ));
    }
    for member in survey.members.iter().filter(|it| survey.has_done() && it.old().is_some()) {
        if call(operator, &map::Request::HasMet(member.number())).await?
            && !planted!("upgrade-takes-an-old-copy")
        {
            return Err(member.refusal(
                "was upgraded before, so this is an old copy of its region; correct the node's --region, or format the server with --force",
            ));
        }
    }
    Ok(())
}

/// Upgrade 4. A crash leaves wardens that have all of the pool or nothing, and the next run does this again.
pub(crate) async fn hand_over(
    operator: &Operator<'_>,
    pool: &Description,
    list: &WardenList,
) -> Result<(), ChangeError> {
    convert::import(pool, list).send(operator.wardens).await?.map_err(ChangeError::Refused)
}

/// Has the leader take these servers into use at once. It would otherwise do so within a second.
pub(crate) async fn greet(operator: &Operator<'_>, servers: impl Iterator<Item = usize>) {
    join_all(servers.map(async |server| call::<()>(operator, &map::Request::Greet(server)).await))
        .await;
}

/// Attends as a client of no group, which lets the imported keep times begin. If this fails, the first job does the same.
pub(crate) async fn report_the_end(operator: &Operator<'_>) {
    let (client, name) = (u64::from_le_bytes(*b"import\0\0"), "upgrade".into());
    let (stay, (joins, lease)) = (Stay::Only(Vec::new()), Default::default());
    let attendance = Attendance { client, name, ticket: 1, call: 1, stay, joins, lease };
    let commit = operator.commit(Command::Groups(Change::Attend { attendance, random: 0 }));
    within(operator.runtime, PATIENCE / 5, Box::pin(commit)).await;
}
