//! What an upgrade asks of the new wardens.

use std::time::Duration;

use keelring_protocol::admin::{ChangeError, Operator};
use keelring_protocol::council::{Reach, Request, WardenList, decode, encode, within};

use crate::old::description::Description;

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

/// Upgrade 4. A crash leaves wardens that have all of the pool or nothing, and the next run does this again.
pub(crate) async fn hand_over(
    operator: &Operator<'_>,
    pool: &Description,
    list: &WardenList,
) -> Result<(), ChangeError> {
    todo!()
}
