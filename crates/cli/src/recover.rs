//! `keelring recover` has the wardens rebuild their log from the servers.

use anyhow::Result;
use keelring::admin;

use crate::flags::PoolFile;
use crate::output::say;

#[derive(clap::Args)]
#[command(
    after_help = "Run this when `keelring doctor` says so. Every warden must run, and every server must answer or be \
    given up. Pages and parcels stay where they are, but after a rebuild every group says that it may have lost some. \
    If the log is current, this only removes the lost servers. It is safe to run again."
)]
pub struct Args {
    #[command(flatten)]
    pool: PoolFile,
    /// Remove this server with its pages and parcels, since its node is stopped for good. May be repeated
    #[arg(long, value_name = "N")]
    lost: Vec<usize>,
}

pub fn run(args: Args) -> Result<()> {
    let file = args.pool.load()?;
    let troubles = admin::recover(&file, &args.lost)?;
    if !args.lost.is_empty() {
        let now = args.pool.configuration()?;
        for &server in &args.lost {
            let address = file.address(server).or(now.settings.route(server, &[], &[].into()));
            let machine = address.map(|it| format!(" ({it})")).unwrap_or_default();
            say(format!("Server {server}{machine} is given up. Keep its node stopped."));
        }
        crate::server::record(&args.pool, &now)?;
    }
    if let Some(server) = troubles.forgotten_loss {
        eprintln!(
            "warning: a forgotten group may have lain on server {server}, so every new group counts as partly lost; \
             once their jobs know, run `keelring group accept-loss`"
        );
    }
    if let Some(wait) = troubles.wait {
        eprintln!("warning: groups cannot be joined yet, since {wait}");
    } else if admin::groups(&file).is_ok_and(|all| all.iter().any(|it| it.label.name.is_empty())) {
        eprintln!(
            "warning: no server has the names of some groups, so every new group counts as partly lost for up to \
             seven days; once no job needs their parcels, run `keelring group end ''`"
        );
    }
    say("the wardens' log is current");
    Ok(())
}
