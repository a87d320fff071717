//! Whether a pool file has the pool's present keys.
//!
//! The commands on keys tell the operator to copy their file everywhere. A file that has missed a change
//! would then lock the clients out, admit a retired key again, or turn TLS off.

use anyhow::{Result, bail, ensure};
use keelring::admin::{self, KeyReport, NodeReport};
use keelring::{ConnectError, Error, Pool, Unusable};

use crate::flags::PoolFile;
use crate::parallel::at_once;

const REMEDY: &str = "use a copy of the file that the nodes and wardens have";

/// What the pool says of a file that has its newest key.
pub struct Currency {
    path: String,
    pool: Pool,
    /// Each node and each warden, by name.
    witnesses: Vec<(String, Witness)>,
    /// Whether most wardens have answered.
    has_wardens: bool,
}

/// What one node or warden says.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Witness {
    /// It admits the file, and has this rule for TLS.
    Admits(Keys, Option<bool>),
    /// A warden of level 13 says no more.
    OnlyAdmits,
    Refuses,
    Silent,
}

/// How its keys compare with the file's.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Keys {
    Agree,
    /// It has retired the file's old key.
    Retired,
    Newer,
}

impl Currency {
    /// Asks the nodes and the wardens. Fails if the file lacks their newest key or the operator's.
    pub fn of(file: &PoolFile) -> Result<Currency> {
        let (pool, path) = (file.current()?, file.path.display().to_string());
        let mut witnesses =
            at_once(pool.numbers(), |at| (format!("server {at}"), Witness::of_node(&pool, at)));
        let wardens = admin::warden_keys(&pool)?;
        let has_wardens = 2 * wardens.iter().filter(|it| it.1.is_ok()).count() > wardens.len();
        for (address, keys) in wardens {
            witnesses.push((format!("warden {address}"), Witness::of_warden(&pool, keys)));
        }
        let found = Currency { path, pool, witnesses, has_wardens };
        let path = &found.path;
        let newer = found.those(|it| matches!(it, Witness::Admits(Keys::Newer, _)));
        if let Some(first) = newer.first() {
            bail!("{path} is out of date, since {first} has a newer key; {REMEDY}");
        }
        let refusers = found.those(|it| it == Witness::Refuses);
        let admitters = found.those(|it| matches!(it, Witness::Admits(..) | Witness::OnlyAdmits));
        // A few may themselves have missed a change.
        ensure!(
            refusers.len() < admitters.len().max(1),
            "{path} is out of date, unless these have missed a change of key: {}. Give them this \
             file if so, and otherwise {REMEDY}",
            refusers.join(", ")
        );
        if let Some(why) = admin::objection(&found.pool)? {
            bail!("{path} is out of date: {why}");
        }
        Ok(found)
    }

    /// Fails if copies of the file would admit a retired key again.
    pub fn expect_no_retired_key(&self) -> Result<()> {
        match self.those(|it| matches!(it, Witness::Admits(Keys::Retired, _))).first() {
            Some(first) => {
                bail!(
                    "{} is out of date, since {first} has retired its old key; {REMEDY}",
                    self.path
                )
            }
            None => Ok(()),
        }
    }

    /// Fails if copies of the file would make somebody demand TLS of fewer connections.
    pub fn expect_no_less_tls(&self) -> Result<()> {
        let demand = |tls: Option<bool>| tls.map_or(1, |is_on| 2 * u8::from(is_on));
        let is_stricter =
            |it| matches!(it, Witness::Admits(_, tls) if demand(tls) > demand(self.pool.tls));
        match self.those(is_stricter).first() {
            Some(first) => bail!(
                "{} is out of date, since {first} has a stricter `tls`; {REMEDY}. If you mean to change \
                 `tls`, first copy this file to them",
                self.path
            ),
            None => Ok(()),
        }
    }

    /// Fails if those who could show the file to be out of date are silent.
    pub fn expect_proof(&self) -> Result<()> {
        let path = &self.path;
        ensure!(
            !self.those(|it| matches!(it, Witness::Admits(..))).is_empty(),
            "no node has answered, so {path} may be out of date; start the pool, or add --force if \
             this is the file that the nodes have"
        );
        // An operator's key changes only together with the pool's, but the first comes by itself.
        ensure!(
            self.has_wardens || self.pool.operator_key.is_some(),
            "most wardens are silent, so {path} may lack their `operator_key`; start them, or add \
             --force if this is the file that they have"
        );
        Ok(())
    }

    fn those(&self, says: impl Fn(Witness) -> bool) -> Vec<&str> {
        self.witnesses.iter().filter(|it| says(it.1)).map(|it| &*it.0).collect()
    }
}

impl Witness {
    fn of_node(pool: &Pool, server: usize) -> Witness {
        let mut newest_only = pool.clone();
        newest_only.old_key = None;
        let is_refusal = |error: &Error| {
            matches!(
                error,
                Error::Unusable { reason: Unusable::Refused(ConnectError::WrongKey), .. }
            )
        };
        let admits = |report: NodeReport, has_retired| {
            Witness::Admits(Keys::of(report.shares_newest_key, has_retired), report.tls)
        };
        match admin::node_report(&newest_only, server) {
            Ok(report) => {
                let has_retired = !report.has_old_key && pool.old_key.is_some();
                admits(report, has_retired)
            }
            // The node may not have got this file yet, or may have got another operator's.
            Err(error) if is_refusal(&error) => match admin::node_report(pool, server) {
                Ok(report) => admits(report, false),
                Err(error) if is_refusal(&error) => Witness::Refuses,
                Err(_) => Witness::Silent,
            },
            Err(_) => Witness::Silent,
        }
    }

    fn of_warden(pool: &Pool, answer: Result<Option<KeyReport>, ConnectError>) -> Witness {
        let ours = KeyReport::from(pool.keyring().keys());
        match answer {
            Ok(Some(theirs)) => {
                let shares_newest = [Some(ours.newest), ours.old].contains(&Some(theirs.newest));
                let has_retired =
                    theirs.newest == ours.newest && theirs.old.is_none() && ours.old.is_some();
                Witness::Admits(Keys::of(shares_newest, has_retired), theirs.tls)
            }
            Ok(None) => Witness::OnlyAdmits,
            Err(ConnectError::WrongKey) => Witness::Refuses,
            Err(_) => Witness::Silent,
        }
    }
}

impl Keys {
    fn of(shares_newest: bool, has_retired: bool) -> Keys {
        match (shares_newest, has_retired) {
            (false, _) => Keys::Newer,
            (true, true) => Keys::Retired,
            (true, false) => Keys::Agree,
        }
    }
}
