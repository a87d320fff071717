//! Whether the wardens can decide, and how many failures they survive.

use std::time::{Duration, Instant};

use keelring::ConnectError;
use keelring::admin::{self, Configuration, GroupRecord, WardenReport};

use super::Report;

/// So long may an election or a cold start take.
const SETTLING_TIME: Duration = Duration::from_secs(4);

pub(super) fn examine(now: &Configuration) -> keelring::Result<Report> {
    let (began, first) = (Instant::now(), look(now)?);
    if first.failures == 0 {
        return Ok(first);
    }
    loop {
        std::thread::sleep(SETTLING_TIME / 16);
        let report = look(now)?;
        if report.failures == 0 {
            // A new leader has yet to hear from the others.
            std::thread::sleep(SETTLING_TIME / 2);
            return look(now);
        } else if began.elapsed() > SETTLING_TIME {
            return Ok(report);
        }
    }
}

fn look(now: &Configuration) -> keelring::Result<Report> {
    let (mut report, pool) = (Report::new("the wardens".into()), &now.pool);
    let wardens = admin::wardens(pool)?;
    let standings = wardens.iter().find_map(|(_, said)| match said {
        Ok(WardenReport::Leads(standings)) => Some(standings),
        _ => None,
    });
    for (address, said) in &wardens {
        let votes = standings.into_iter().flatten().any(|it| it.address == *address && it.is_up);
        let (is_good, finding, advice) = match said {
            Ok(WardenReport::Leads(_)) => (true, "leads", ""),
            Ok(WardenReport::Follows) if votes => (true, "votes", ""),
            Ok(WardenReport::Follows) => (true, "follows a leader", ""),
            Ok(WardenReport::Waits(why)) => (false, "has no leader", &why[..]),
            Err(ConnectError::WrongKey) => (false, "has another key", "give it this pool file"),
            Err(ConnectError::Unsuitable(_)) => {
                (false, "is no warden of this release", "run the same release everywhere")
            }
            Err(_) => (
                false,
                "does not answer",
                "start it and open its port. If its machine is gone, run `keelring warden move` or `keelring warden remove`",
            ),
        };
        report.check(is_good, format!("{} {finding}", address.escape_debug()), advice);
    }
    report.judge_pleas(pool);
    match standings {
        Some(standings) => {
            // The leader may not have noticed yet that a warden has restarted.
            let is_ready = |address: &String| {
                let said = wardens.iter().find(|it| it.0 == *address).map(|it| &it.1);
                !matches!(said, Some(Ok(WardenReport::Waits(_)) | Err(_)))
            };
            let up = standings.iter().filter(|it| it.is_up && is_ready(&it.address)).count();
            report.judge_voters(up, standings.len());
            if let Err(error) = report.judge_groups(now) {
                report.fail(format!("the leader does not say how the groups are: {error}"));
            }
        }
        None if wardens.is_empty() => {
            report.check(
                false,
                "the pool lists none".into(),
                "get a newer pool file, or run `keelring warden add`",
            );
        }
        None => report.fail("none leads, so nothing is decided: see above".into()),
    }
    Ok(report)
}

impl Report {
    /// A member may be running behind a silent server, so only an operator can say that its job is dead.
    fn judge_groups(&mut self, now: &Configuration) -> keelring::Result<()> {
        let pool = &now.pool;
        let admin::Troubles { wait, forgotten_loss, .. } = admin::troubles(pool)?;
        if let Some(server) = forgotten_loss {
            let finding = format!(
                "new groups are partly lost, since server {server} may have had groups that the wardens forgot"
            );
            let advice =
                "run `keelring group accept-loss` once no job will come back for earlier parcels";
            self.check(false, finding, advice);
        }
        if let Some(wait) = wait {
            self.fail(format!("joins, closes and changes wait: {wait}"));
            return Ok(());
        }
        // Only committed maps are stored, so a current log has whatever was read before.
        let decided = admin::run(pool, async |operator| operator.decided().await)?;
        if now.settings.revision() > decided.revision() {
            self.fail(
                "a server has a newer map than the leader, so the wardens' disks have gone back: \
                 let the leader reach every server, and run `keelring recover`"
                    .into(),
            );
        }
        let unreached = admin::unreached(pool)?;
        if let servers @ [_, ..] = &unreached[..] {
            self.fail(format!(
                "the leader cannot use servers {servers:?}, so new groups' puts and closes fail there: \
                 check its network, or restart the wardens with this pool file"
            ));
        }
        let groups = admin::groups(pool)?;
        let mut kept = groups.iter().filter(|it| it.time_left.is_zero() && !it.shares.is_empty());
        if let Some(first) = kept.next() {
            let (name, more) = (&first.label.name, kept.count());
            let finding = format!(
                "a silent server or client keeps group {name:?} past its keep time, and {more} more"
            );
            let advice = "a member may be running on a silent server, or may not have reached the wardens \
                          since their restart. Start or remove that server, evict a dead client that has a \
                          long lease, or run `keelring group end` if the job is dead";
            self.check(false, finding, advice);
        }
        self.judge_copies(&groups, &unreached);
        Ok(())
    }

    /// Says what the leader waits for, while it has not found every pair whole.
    fn judge_copies(&mut self, groups: &[GroupRecord], unreached: &[usize]) {
        let groups = Vec::from_iter(groups.iter().filter(|it| it.lacking != Some(0)));
        if groups.is_empty() {
            return;
        }
        let needs = |group: &GroupRecord, at: &usize| {
            !group.covered.contains(at)
                && group.shares.iter().any(|(it, _)| it.server == *at && it.has_pairs)
        };
        let silent =
            Vec::from_iter(unreached.iter().filter(|at| groups.iter().any(|it| needs(it, at))));
        let wait = match groups.iter().filter_map(|it| it.lacking).sum::<u64>() {
            0 if silent.is_empty() => "the leader is counting them".into(),
            0 => format!("the leader waits for servers {silent:?}, so start or remove those"),
            known => format!(
                "parcels without a copy or an index in a second rack: {known}. If that number does not fall, \
                 the leader waits for free pages and slots there, so free some or add a server"
            ),
        };
        let finding = format!("groups whose parcels may lack their second copy: {}", groups.len());
        let advice = format!("{wait}. Lose no further server until `keelring status` shows none");
        self.check(false, finding, &advice);
    }

    fn judge_voters(&mut self, up: usize, voters: usize) {
        let survived = match up.saturating_sub(voters / 2 + 1) {
            0 if voters == 1 => "no failure of that one; three wardens would survive one",
            0 => "no further failure",
            1 => "1 failure",
            _ => "2 failures",
        };
        let finding = format!("voters up: {up} of {voters}, so decisions survive {survived}");
        self.check(
            up == voters,
            finding,
            "start the missing wardens, on empty directories if need be",
        );
    }
}
