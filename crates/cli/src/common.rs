//! What several commands need.

use std::collections::HashMap;
use std::fmt::Display;
use std::io::{self, Write};
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;
use comfy_table::{CellAlignment, Table, presets};
use keelring::{Error, PAGE_SIZE, Pool, admin};
use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::iterator::Signals;

#[derive(clap::Args)]
pub struct PoolFile {
    /// The pool file
    #[arg(long = "pool", value_name = "FILE", env = "KEELRING_POOL", default_value = "pool.toml")]
    pub path: PathBuf,
}

impl PoolFile {
    pub fn load(&self) -> Result<Pool> {
        Ok(Pool::load(&self.path)?)
    }

    /// The pool, with the servers that were added and removed since the file was written.
    pub fn current(&self) -> Result<Pool> {
        let pool = admin::configuration(&self.load()?)?.pool;
        let file = self.path.display();
        ensure!(pool.numbers().count() > 0, "every server in {file} was removed; get a newer file");
        Ok(pool)
    }
}

/// The address of a server that the user named by number.
pub fn address_of(pool: &Pool, server: usize) -> Result<&str> {
    let numbers: Vec<_> = pool.numbers().collect();
    pool.address(server)
        .with_context(|| format!("there is no server {server}; choose from {numbers:?}"))
}

/// Catches the signals that ask us to stop, from now on.
pub fn stop_signals() -> Result<Signals> {
    Ok(Signals::new([SIGINT, SIGTERM])?)
}

#[derive(clap::Args)]
pub struct Servers {
    #[command(flatten)]
    pool: PoolFile,
    /// Only this server, counted from 0 [default: all]
    #[arg(long, value_name = "N")]
    server: Option<usize>,
}

impl Servers {
    /// The pool, and those of its servers that were chosen.
    pub fn load(&self) -> Result<(Pool, Vec<usize>)> {
        let pool = self.pool.current()?;
        let chosen = match self.server {
            Some(server) => address_of(&pool, server).map(|_| vec![server])?,
            None => pool.numbers().collect(),
        };
        Ok((pool, chosen))
    }
}

/// Does something for all items at once, so that a silent server delays no other.
pub fn at_once<I: Send, T: Send>(
    items: impl IntoIterator<Item = I>,
    task: impl Fn(I) -> T + Sync,
) -> Vec<T> {
    std::thread::scope(|scope| {
        let threads: Vec<_> = items.into_iter().map(|item| scope.spawn(|| task(item))).collect();
        threads.into_iter().map(|thread| thread.join().expect("a task panicked")).collect()
    })
}

/// Fails if two of the pool's addresses lead to one memory node. A node draws a random number at
/// each start, which tells it from every other. Servers that do not answer are passed over.
pub fn check_distinct_nodes(pool: &Pool) -> Result<()> {
    let greet = |server| Some((server, admin::greet(pool, server).ok()?.incarnation));
    let mut seen = HashMap::new();
    for (server, node) in at_once(pool.numbers(), greet).into_iter().flatten() {
        if let Some(first) = seen.insert(node, server) {
            bail!(
                "servers {first} ({}) and {server} ({}) are one memory node; list each node once",
                pool.servers[first],
                pool.servers[server]
            );
        }
    }
    Ok(())
}

/// What is wrong with a server, for places that have named the server already.
pub fn problem(error: &Error) -> String {
    match error {
        Error::Unusable { reason, .. } => reason.to_string(),
        Error::NoAnswer { detail, .. } => detail.clone(),
        other => format!("{other:#}"),
    }
}

/// Prints a line. Unlike `println!`, it does not mind a reader that has seen enough.
pub fn say(line: impl Display) {
    let _ = writeln!(io::stdout(), "{line}");
}

/// A number with its thousands set apart.
pub fn grouped(number: u64) -> String {
    match number {
        0..1000 => number.to_string(),
        _ => format!("{},{:03}", grouped(number / 1000), number % 1000),
    }
}

/// A number of pages, and their size.
pub fn pages_text(pages: u64) -> String {
    format!("{} pages ({})", grouped(pages), ByteSize(pages.saturating_mul(PAGE_SIZE as u64)))
}

/// The columns after the first `texts` hold numbers.
pub fn table(header: &[&str], texts: usize, rows: impl Iterator<Item = Vec<String>>) -> String {
    let mut table = Table::new();
    table.load_style(presets::NOTHING).set_header(header).add_rows(rows);
    for (index, column) in table.column_iter_mut().enumerate() {
        let alignment = if index < texts { CellAlignment::Left } else { CellAlignment::Right };
        column.set_padding((0, 2)).set_cell_alignment(alignment);
    }
    table.trim_fmt()
}

/// Says which servers have not stored a change. It has taken effect all the same.
pub fn warn_of_missed(now: &admin::Configuration) {
    for error in &now.missed {
        eprintln!("warning: {error}");
    }
    if !now.missed.is_empty() {
        eprintln!(
            "The change has taken effect. A warden gives it to those servers when they are back."
        );
    }
}
