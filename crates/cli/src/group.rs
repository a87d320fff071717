//! `keelring group end` ends a group, and gives its parcels' pages back.

use std::collections::BTreeMap;

use anyhow::{Result, anyhow, bail, ensure};
use keelring::admin::{self, GroupState, Observer};
use keelring::{Options, Warden};

use crate::evict::{is_confirmed, outlast_helpers};
use crate::flags::PoolFile;
use crate::output::{pages_text, say, table};
use crate::parallel::at_once;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: GroupAction,
}

#[derive(clap::Subcommand)]
enum GroupAction {
    /// End a group now, whatever its keep time
    #[command(after_help = "The group's parcels are lost, and its members are told that it has \
        ended. The command may be interrupted and run again.")]
    End {
        #[command(flatten)]
        pool: PoolFile,
        /// The group's name, as `keelring status` shows it
        name: String,
        /// Do not ask
        #[arg(short, long)]
        yes: bool,
    },
}

pub fn run(Args { action: GroupAction::End { pool, name, yes } }: Args) -> Result<()> {
    let now = pool.configuration()?;
    let pool = &now.pool;
    // A region that the pool refuses may be another pool's, with its own group of this name.
    let servers = || pool.numbers().filter(|&server| now.refusal(server).is_none());
    let expect_no_refusal = || match pool.numbers().find_map(|at| Some((at, now.refusal(at)?))) {
        Some((server, why)) => {
            bail!("the group may still have pages on server {server}: {why}; then run this again")
        }
        None => Ok(()),
    };
    let look =
        |server| Ok::<_, keelring::Error>((server, Observer::connect(pool, server)?.snapshot()?));
    let (mut rows, mut problems, mut shown) = (Vec::new(), Vec::new(), BTreeMap::new());
    for outcome in at_once(servers(), look) {
        let Ok((server, snapshot)) = outcome.map_err(|error| problems.push(anyhow!(error))) else {
            continue;
        };
        let shares = Vec::from_iter(snapshot.groups.into_iter().filter(|it| it.name == name));
        let row = |pages| vec![name.clone(), server.to_string(), pages_text(pages)];
        rows.extend(shares.iter().map(|it| row(it.pages)));
        shown.insert(server, shares);
    }
    if rows.is_empty() {
        expect_no_refusal()?;
        ensure!(!problems.is_empty(), "there is no such group; see `keelring status`");
        bail!("no server that answers has such a group, but {}", problems[0]);
    }
    say(table(&["GROUP", "SERVER", "WILL LOSE"], 2, rows.into_iter()));
    ensure!(
        yes || is_confirmed("End the group")?,
        "the group was not ended; add --yes to go on without a question"
    );

    // Whoever began to end the group may have been killed, and only a watcher can undo its half-done frees.
    let is_resumed = shown.values().flatten().any(|it| it.state == GroupState::Ending);
    let _warden = is_resumed.then(|| Warden::start(pool, Options::default())).transpose()?;
    // The job may begin its next group before we have reached every server, so the name will not do.
    let end = |server| {
        admin::end_groups(pool, server, &shown[&server])?;
        let is_back = !is_resumed || outlast_helpers(pool, server)?;
        ensure!(is_back, "some pages of server {server} are not back yet");
        Ok(())
    };
    problems.extend(at_once(shown.keys().copied(), end).into_iter().filter_map(Result::err));
    if let Some(error) = problems.first() {
        bail!("{error}. The group has ended on the servers that answer; run this again later");
    }
    expect_no_refusal()?;
    say("The group has ended, and its pages are back.");
    Ok(())
}
