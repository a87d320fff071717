//! `keelring status` shows the servers and the clients once.

use std::sync::mpsc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use keelring::admin::{self, WardenReport};

use crate::flags::PoolFile;
use crate::output::{grouped, say, table};
use crate::view::{ClientView, GroupView, PoolView, ServerView, TeamView, Usage};

/// For how long the wardens may hold the command up.
const PATIENCE: Duration = Duration::from_millis(1_500);

/// The most clients, and the most groups, that are listed without `--all`.
const ROWS_MAX: usize = 20;

#[derive(clap::Args)]
#[command(
    after_help = "It fails if a server cannot be used, or if the pool has never had a server of the file."
)]
pub struct Args {
    #[command(flatten)]
    pool: PoolFile,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
    /// List every client and group, and not only 20 that are large or in trouble
    #[arg(long)]
    all: bool,
}

pub fn run(args: Args) -> Result<()> {
    let now = args.pool.configuration()?;
    let ((sender, records), pool, began) = (mpsc::channel(), now.pool.clone(), Instant::now());
    std::thread::Builder::new().spawn(move || {
        let wardens = admin::wardens(&pool).ok()?;
        wardens.iter().find(|(_, report)| matches!(report, Ok(WardenReport::Leads(_))))?;
        sender.send(admin::groups(&pool).ok()?).ok()
    })?;
    let (mut view, strangers) = (PoolView::take(&now), args.pool.strangers(&now)?);
    view.add_records(
        records.recv_timeout(PATIENCE.saturating_sub(began.elapsed())).unwrap_or_default(),
    );
    view.add_teams(&now.settings);
    view.upgrade = crate::levels::describe(&now)?;
    if args.json {
        say(serde_json::to_string(&view)?);
    } else {
        print(&view, if args.all { usize::MAX } else { ROWS_MAX });
    }
    let (usable, all) = (view.usages().count(), view.servers.len());
    strangers.iter().for_each(|(_, problem)| eprintln!("{problem}"));
    let all = all + strangers.len();
    ensure!(usable == all, "{} of {all} servers cannot be used", all - usable);
    Ok(())
}

fn print(view: &PoolView, most: usize) {
    let header = ["SERVER", "ADDRESS", "STATE", "FREE", "HELD", "SET ASIDE", "SEATS"];
    let sum = |figure: fn(&Usage) -> u64| grouped(view.usages().map(|it| figure(it.1)).sum());
    let up = format!("{} answer", view.usages().count());
    let total = vec![
        "all".into(),
        String::new(),
        up,
        sum(|it| it.free),
        sum(|it| it.held),
        sum(|it| it.set_aside),
    ];
    let total = (view.servers.len() > 4).then_some(total);
    say(table(&header, 3, view.servers.iter().map(server_row).chain(total)));
    for ServerView { server, problem, usage, .. } in &view.servers {
        problem.iter().for_each(|problem| say(format!("server {server}: {problem}")));
        for usage in usage.iter().filter(|usage| usage.is_table_nearly_full()) {
            let (share, advice) =
                (100 * usage.parcel_slots_used / usage.parcel_slots, Usage::TABLE_ADVICE);
            say(format!("server {server}: its parcel table is {share}% full: {advice}"));
        }
    }
    view.moves().chain(view.upgrade.iter().cloned()).for_each(say);
    if !view.clients.is_empty() {
        let header = ["CLIENT", "LEASE", "PAGES", "SERVERS"];
        let rows = view.notable_clients(most).into_iter().map(client_row);
        say(format!("\n{}", table(&header, 2, rows)));
        if view.clients.len() > most {
            let [live, all] =
                [view.live_clients(), view.clients.len()].map(|it| grouped(it as u64));
            say(format!("{live} of {all} clients are live. `--all` lists them all."));
        }
    } else if view.usages().count() > 0 {
        say("\nNo clients.");
    }
    if !view.groups.is_empty() {
        let header = ["GROUP", "OWNER", "KEPT FOR", "MEMBERS", "PAGES", "PARTS", "SERVERS"];
        say(format!("\n{}", table(&header, 3, view.groups.iter().take(most).map(group_row))));
        if view.groups.len() > most {
            say(format!(
                "There are {} groups. `--all` lists them all.",
                grouped(view.groups.len() as u64)
            ));
        }
    }
    if !view.teams.is_empty() {
        let row = |it: &TeamView| vec![it.pattern.clone(), grouped(it.pages), grouped(it.limit)];
        say(format!("\n{}", table(&["TEAM", "PAGES", "LIMIT"], 1, view.teams.iter().map(row))));
    }
}

fn server_row(view: &ServerView) -> Vec<String> {
    let mut row = vec![view.server.to_string(), view.address.clone(), view.state().into()];
    if let Some(usage) = &view.usage {
        row.extend([usage.free, usage.held, usage.set_aside].map(grouped));
        row.push(format!("{}/{}", usage.seats_used, usage.seats));
    }
    row
}

fn group_row(group: &GroupView) -> Vec<String> {
    let kept = if group.ending { "ending".into() } else { format!("{} s", grouped(group.left_s)) };
    let servers: Vec<_> = group.servers.iter().map(usize::to_string).collect();
    let members = group.members.map_or("?".into(), |count| grouped(count as u64));
    let [pages, parts] = [group.pages, group.parts].map(grouped);
    vec![group.name.clone(), group.owner.clone(), kept, members, pages, parts, servers.join(",")]
}

fn client_row(client: &ClientView) -> Vec<String> {
    let servers: Vec<_> = client.servers.iter().map(usize::to_string).collect();
    vec![client.name.clone(), client.lease_text(), grouped(client.pages), servers.join(",")]
}
