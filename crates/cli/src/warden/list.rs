//! `keelring warden add`, `move` and `remove` change the list of wardens.

use std::collections::BTreeSet;
use std::io::ErrorKind::ConnectionRefused;
use std::net::{TcpStream, ToSocketAddrs};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use keelring::ConnectError;
use keelring::admin::{self, Configuration};
use keelring_warden::{WardenList, change_list};

use crate::flags::PoolFile;
use crate::output::say;
use crate::parallel::at_once;

/// How long a machine gets to say that nothing listens at a warden's port.
const REFUSAL_TIME: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct Statement {
    /// State that the silent wardens are stopped. If most are only paused or cut off, they go on deciding, and that is lost
    #[arg(long)]
    stopped: bool,
}

#[derive(clap::Subcommand)]
pub enum Action {
    /// Grow one warden to three, or three to five. Start the new ones afterwards
    Add {
        #[command(flatten)]
        pool: PoolFile,
        /// The new wardens' addresses
        #[arg(value_name = "HOST:PORT", required = true)]
        addresses: Vec<String>,
    },
    /// Give a stopped or dead warden another address. Start it there afterwards
    #[command(
        after_help = "A pool's only warden must take its directory along. Any other can start on an empty one."
    )]
    Move {
        #[command(flatten)]
        pool: PoolFile,
        /// Its address until now, as `keelring doctor` names it
        #[arg(value_name = "OLD")]
        old: String,
        /// Its new HOST:PORT
        #[arg(value_name = "NEW")]
        new: String,
        #[command(flatten)]
        statement: Statement,
    },
    /// Let the wardens go on without some that are dead
    #[command(
        after_help = "It needs no leader and no server. `keelring warden add` lists a removed warden again."
    )]
    Remove {
        #[command(flatten)]
        pool: PoolFile,
        /// The wardens, as `keelring doctor` names them
        #[arg(value_name = "ADDRESS", required = true)]
        addresses: Vec<String>,
        #[command(flatten)]
        statement: Statement,
        /// Scripts may still give this flag, which did without the servers.
        #[arg(long, hide = true)]
        force: bool,
    },
}

pub fn run(action: Action) -> Result<()> {
    let (file, leaving, joining, are_stopped) = match action {
        Action::Add { pool, addresses } => (pool, Vec::new(), addresses, false),
        Action::Move { pool, old, new, statement } => {
            (pool, vec![old], vec![new], statement.stopped)
        }
        Action::Remove { pool, addresses, statement, .. } => {
            (pool, addresses, Vec::new(), statement.stopped)
        }
    };
    file.load()?.expect_operator()?;
    let Configuration { pool, settings, .. } = file.configuration()?;
    for address in leaving.iter().chain(&joining) {
        WardenList::new([address.clone()]).check().map_err(|why| anyhow!(why))?;
    }
    for address in &joining {
        ensure!(!pool.servers.contains(address), "{address} is a server; choose another port");
        ensure!(!leaving.contains(address), "the old and the new address are the same");
    }
    // Any one warden that takes the list passes it on, so none is told unless all would obey.
    if let Some(why) = admin::objection(&pool)? {
        bail!(why);
    }
    let wardens = admin::wardens(&pool)?;
    // Another pool's warden may have got the address of one that is leaving.
    for (address, said) in wardens.iter().filter(|it| !leaving.contains(&it.0)) {
        ensure!(
            *said != Err(ConnectError::WrongKey),
            "the warden at {address} has another key than this pool file; give both the current file"
        );
    }
    let heard =
        BTreeSet::from_iter(wardens.iter().filter(|it| it.1.is_ok()).map(|it| it.0.clone()));
    if !leaving.is_empty() && !are_stopped {
        // The latest list takes effect only once all on it run. Until then, an earlier one decides.
        let mut lists = admin::voters(&pool)?;
        lists.insert(settings.wardens().addresses.clone());
        lists.insert(wardens.iter().map(|it| it.0.clone()).collect());
        lists.iter().try_for_each(|list| expect_no_hidden_majority(list, &heard))?;
    }
    for address in leaving.iter().filter(|it| wardens.iter().all(|(listed, _)| listed != *it)) {
        eprintln!("warning: {address} is not among the present wardens");
    }
    let list = change_list(pool, &leaving, &joining)??;
    let path = file.path.display();
    file.update(|pool| pool.wardens = WardenList::latest([&list, &pool.wardens])).with_context(
        || format!("the running wardens have the new list, but {path} lacks it; run this again"),
    )?;
    say(format!(
        "{path} now lists the wardens {}. They go on under that list as soon as all of them run.\n\
         Start any that do not run with this file, and see `keelring doctor`. Clients need no new file.",
        Vec::from_iter(list.addresses).join(", ")
    ));
    if heard.is_empty() {
        say("No warden has answered, so only this file has the change. Start the wardens with it.");
    }
    Ok(())
}

/// Fails if enough of a list's wardens may be running out of our sight to go on deciding under it.
/// A pool's only warden has the only log, so it cannot be left behind unawares.
fn expect_no_hidden_majority(list: &BTreeSet<String>, heard: &BTreeSet<String>) -> Result<()> {
    let (silent, listed) = (Vec::from_iter(list.difference(heard).map(String::as_str)), list.len());
    if listed == 1 || 2 * silent.len() <= listed {
        return Ok(());
    }
    let unknown = at_once(silent, |address| (!is_closed(address)).then_some(address));
    let unknown = Vec::from_iter(unknown.into_iter().flatten());
    ensure!(
        2 * unknown.len() <= listed,
        "the wardens at {} may be only paused or cut off. They would go on deciding, and those decisions would be \
         lost. Stop them or switch their machines off, and then add --stopped",
        unknown.join(", ")
    );
    Ok(())
}

/// Whether the machine at this address says that nothing listens there.
fn is_closed(address: &str) -> bool {
    let is_refused = |at| {
        TcpStream::connect_timeout(&at, REFUSAL_TIME)
            .is_err_and(|it| it.kind() == ConnectionRefused)
    };
    address.to_socket_addrs().is_ok_and(|mut all| all.all(is_refused))
}
