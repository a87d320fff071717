//! Whether a pool file has the pool's present keys.
//!
//! The commands on keys tell the operator to copy their file everywhere. A file that has missed a change
//! would then lock the clients out, and admit a retired key again.

use anyhow::{Result, bail, ensure};
use keelring::admin;
use keelring::{ConnectError, Error, Pool, Unusable};

use crate::flags::PoolFile;
use crate::parallel::at_once;

const REMEDY: &str = "use a copy of the file that the nodes and wardens have";

/// What the pool says of a file that has its newest key.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Currency {
    Current,
    /// The file also has a key that a node has retired.
    HasRetiredKey,
    /// No node has answered.
    Unknown,
}

/// How one node's keys compare with the file's.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Node {
    Agrees,
    HasRetired,
    HasNewer,
    Refuses,
    Silent,
}

impl Currency {
    /// Asks the nodes and the wardens. Fails if the file lacks their newest key or the operator's.
    pub fn of(file: &PoolFile) -> Result<Currency> {
        let (pool, path) = (file.current()?, file.path.display());
        let nodes = at_once(pool.numbers(), |server| Node::ask(&pool, server));
        let count = |kind| nodes.iter().filter(|&&it| it == kind).count();
        let admitting = count(Node::Agrees) + count(Node::HasRetired);
        ensure!(
            count(Node::HasNewer) == 0,
            "{path} is out of date, since the nodes have a newer key; {REMEDY}"
        );
        let (mut admitters, mut refusers) = (admitting, Vec::new());
        for (server, _) in pool.numbers().zip(&nodes).filter(|(_, it)| **it == Node::Refuses) {
            refusers.push(format!("server {server}"));
        }
        for (address, report) in admin::wardens(&pool)? {
            admitters += usize::from(report.is_ok());
            if matches!(report, Err(ConnectError::WrongKey)) {
                refusers.push(format!("warden {address}"));
            }
        }
        // A few may themselves have missed a change.
        ensure!(
            refusers.len() < admitters.max(1),
            "{path} is out of date, unless these have missed a change of key: {}. Give them this \
             file if so, and otherwise {REMEDY}",
            refusers.join(", ")
        );
        if let Some(why) = admin::objection(&pool)? {
            bail!(why);
        }
        Ok(match admitting {
            0 => Currency::Unknown,
            _ if count(Node::HasRetired) > 0 => Currency::HasRetiredKey,
            _ => Currency::Current,
        })
    }

    /// Fails if copies of the file would admit a retired key again.
    pub fn expect_no_retired_key(self, file: &PoolFile) -> Result<()> {
        let path = file.path.display();
        ensure!(
            self != Currency::HasRetiredKey,
            "{path} is out of date, since the nodes have retired its old key; {REMEDY}"
        );
        Ok(())
    }
}

impl Node {
    fn ask(pool: &Pool, server: usize) -> Node {
        let mut newest_only = pool.clone();
        newest_only.old_key = None;
        let is_refusal = |error: &Error| {
            matches!(
                error,
                Error::Unusable { reason: Unusable::Refused(ConnectError::WrongKey), .. }
            )
        };
        match admin::node_report(&newest_only, server) {
            Ok(report) if !report.shares_newest_key => Node::HasNewer,
            Ok(report) if !report.has_old_key && pool.old_key.is_some() => Node::HasRetired,
            Ok(_) => Node::Agrees,
            // The node may not have got this file yet, or may have got another operator's.
            Err(error) if is_refusal(&error) => match admin::node_report(pool, server) {
                Ok(report) if report.shares_newest_key => Node::Agrees,
                Ok(_) => Node::HasNewer,
                Err(error) if is_refusal(&error) => Node::Refuses,
                Err(_) => Node::Silent,
            },
            Err(_) => Node::Silent,
        }
    }
}
