//! `keelring audit` accounts for every page by its id.

use anyhow::{Result, ensure};
use keelring::Pool;
use keelring::admin::{self, Audit};
use serde::Serialize;

use crate::evict::outlast_helpers;
use crate::flags::ChosenServers;
use crate::output::{grouped, problem, say};
use crate::parallel::at_once;

#[derive(clap::Args)]
#[command(after_help = "It succeeds only if every page is in exactly one place. \
    That can be known only while no pages move; clients may go on holding theirs.")]
pub struct Args {
    #[command(flatten)]
    servers: ChosenServers,
    /// Put the pages of corrupt batches and corrupt ledgers back in the ring. Stop all clients
    /// first. Also free the slots that frozen clients have left claimed, which can take half a minute
    #[arg(long)]
    repair: bool,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

#[derive(Default, Serialize)]
struct ServerAudit {
    server: usize,
    sound: bool,
    /// Why the server is not sound, and what to do.
    problem: Option<String>,
    repaired: u64,
    /// The slots and ledger segments that frozen clients had left claimed.
    claims_freed: usize,
    #[serde(flatten)]
    audit: Option<Audit>,
}

pub fn run(args: Args) -> Result<()> {
    let (now, servers) = args.servers.load()?;
    let strangers = args.servers.pool.strangers(&now)?;
    let mut findings = at_once(servers, |server| {
        let mut finding = ServerAudit { server, ..ServerAudit::default() };
        if let Some(refusal) = now.refusal(server) {
            return ServerAudit { problem: Some(refusal.to_string()), ..finding };
        }
        finding.problem = match finding.examine(&now.pool, args.repair) {
            Ok(audit) => flaws(server, audit),
            Err(error) => Some(problem(&error)),
        };
        ServerAudit { sound: finding.problem.is_none(), ..finding }
    });
    for (server, problem) in strangers {
        if args.servers.server.is_none_or(|chosen| chosen == server) {
            findings.push(ServerAudit { server, problem: Some(problem), ..ServerAudit::default() });
        }
    }
    let failed = findings.iter().filter(|finding| !finding.sound).count();
    if args.json {
        say(serde_json::json!({ "sound": failed == 0, "servers": findings }));
    } else {
        findings.iter().for_each(ServerAudit::print);
    }
    ensure!(failed == 0, "{failed} of {} servers could not be shown sound", findings.len());
    Ok(())
}

impl ServerAudit {
    fn examine(&mut self, pool: &Pool, repair: bool) -> keelring::Result<&Audit> {
        if repair {
            // An earlier repair may have been killed. One that is still at work makes us refuse below.
            outlast_helpers(pool, self.server)?;
            self.claims_freed = admin::free_stray_claims(pool, self.server)?;
        }
        let mut audit = admin::audit(pool, self.server)?;
        if repair && !audit.is_sound() {
            self.repaired = admin::repair(pool, self.server)?;
            audit = admin::audit(pool, self.server)?;
        }
        Ok(self.audit.insert(audit))
    }

    fn print(&self) {
        let server = self.server;
        if self.claims_freed > 0 {
            say(format!("server {server}: freed {} stray claims", self.claims_freed));
        }
        if self.repaired > 0 {
            say(format!("server {server}: put {} pages back", grouped(self.repaired)));
        }
        match (&self.problem, &self.audit) {
            (Some(problem), _) => say(format!("server {server}: {problem}")),
            (None, Some(audit)) => {
                let [pages, free, held, moving] =
                    [audit.pages, audit.free, audit.held, audit.moving].map(grouped);
                let sealed = match (audit.sealed, audit.table) {
                    (0, _) => String::new(),
                    (pages, 0) => format!(", {} in parcels", grouped(pages)),
                    (all, table) => format!(
                        ", {} in parcels, {} in their table",
                        grouped(all - table),
                        grouped(table)
                    ),
                };
                say(format!(
                    "server {server}: sound; {pages} pages: {free} free, {held} held, {moving} moving{sealed}"
                ));
            }
            (None, None) => {}
        }
    }
}

fn flaws(server: usize, audit: &Audit) -> Option<String> {
    if !audit.quiet {
        return Some("pages moved during the audit; run it again when the clients are idle".into());
    }
    let seats: Vec<u32> = audit.corrupt_seats.iter().map(|&seat| seat.into()).collect();
    let kinds = [
        ("missing pages", &audit.missing),
        ("pages in two places", &audit.doubled),
        ("slots that fail their checksum", &audit.corrupt_slots),
        ("seats with a damaged ledger", &seats),
        ("slots with an unfinished move or a part of no group", &audit.orphaned_slots),
    ];
    let found = kinds.into_iter().filter(|(_, ids)| !ids.is_empty());
    let found: String = found.map(|(kind, ids)| format!("\n  {kind}: {}", sample(ids))).collect();
    let remedy = if audit.doubled.is_empty() && audit.orphaned_slots.is_empty() {
        "run `keelring audit --repair`".into()
    } else {
        format!("destroy its region with `keelring format --server {server} --force`")
    };
    (!audit.is_sound()).then(|| format!("NOT SOUND; stop the clients and {remedy}{found}"))
}

fn sample(ids: &[u32]) -> String {
    let first: Vec<String> = ids.iter().take(8).map(u32::to_string).collect();
    let more = if ids.len() > first.len() { ", ..." } else { "" };
    format!("{} ({}{more})", grouped(ids.len() as u64), first.join(", "))
}
