//! `keelring group end` ends a group, and gives its parcels' pages back. `keelring group accept-loss` ends the
//! wardens' doubt of new groups.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use keelring::admin::{self, Observer};
use keelring::{Error, Invalid};

use crate::evict::is_confirmed;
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
        ended. The command may be interrupted. Run it again only before the job does, since it ends whichever \
        group has the name.")]
    End {
        #[command(flatten)]
        pool: PoolFile,
        /// The group's name, as `keelring status` shows it
        name: String,
        /// Do not ask
        #[arg(short, long)]
        yes: bool,
    },
    /// Stop calling new groups partly lost, after the wardens' disks and a server were both lost
    #[command(
        after_help = "A job that comes back for a forgotten group then finds it empty, with \
        no error. Groups that are partly lost already stay so."
    )]
    AcceptLoss {
        #[command(flatten)]
        pool: PoolFile,
    },
}

pub fn run(Args { action }: Args) -> Result<()> {
    match action {
        GroupAction::End { pool, name, yes } => end(&pool, name, yes),
        GroupAction::AcceptLoss { pool } => {
            let pool = &pool.configuration()?.pool;
            admin::accept_loss(pool)?;
            say(if admin::groups(pool)?.iter().any(|it| it.label.name.is_empty()) {
                "The loss is accepted, but new groups can still be partly lost while some groups have no name. \
                 Once no job needs their parcels, run `keelring group end ''`."
            } else {
                "New groups are whole from now on."
            });
            Ok(())
        }
    }
}

fn end(pool: &PoolFile, name: String, yes: bool) -> Result<()> {
    let now = pool.configuration()?;
    let pool = &now.pool;
    let (named, others): (Vec<_>, Vec<_>) =
        admin::groups(pool)?.into_iter().partition(|it| it.label.name == name);
    let [mut groups, others] =
        [named, others].map(|living| BTreeSet::from_iter(living.iter().map(|it| it.id)));
    // A region that the pool refuses may be another pool's, with its own group of this name.
    let servers = pool.numbers().filter(|&server| now.refusal(server).is_none());
    let look = |server| Some((server, Observer::connect(pool, server).ok()?.snapshot().ok()?));
    let shown = if name.is_empty() { "(no name)" } else { &name };
    let mut rows = Vec::new();
    for (server, snapshot) in at_once(servers, look).into_iter().flatten() {
        for share in snapshot.groups.into_iter().filter(|it| !others.contains(&it.id)) {
            // An earlier run of this command may have ended a group whose pages are not back yet.
            // A share may lack its label, and then has no name, whatever its group's is.
            if groups.contains(&share.id) || share.name == name && !name.is_empty() {
                rows.push(vec![shown.into(), server.to_string(), pages_text(share.pages)]);
                groups.insert(share.id);
            }
        }
    }
    ensure!(!groups.is_empty(), "there is no such group; see `keelring status`");
    say(table(&["GROUP", "SERVER", "WILL LOSE"], 2, rows.into_iter()));
    ensure!(
        yes || is_confirmed("End the group")?,
        "the group was not ended; add --yes to go on without a question"
    );
    // The job may begin its next group meanwhile, so the name will not do.
    let mut silent = None;
    for group in groups {
        match admin::end_group_by_id(pool, group) {
            Err(refusal @ Error::Invalid(Invalid::Change(_))) => return Err(refusal.into()),
            Err(error @ Error::NoAnswer { .. }) => silent = Some(error),
            other => other.context(
                "the group may have ended or not; see `keelring status`, since a repeat would end a later group of its name",
            )?,
        }
    }
    silent.map_or(Ok(()), Err).context(
        "the group has ended for good, and a repeat would only end a later group of its name. \
         The wardens free the rest of its pages when this server is back",
    )?;
    say("The group has ended, and its pages are back.");
    Ok(())
}
