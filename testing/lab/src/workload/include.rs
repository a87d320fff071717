//! Composing a workload from several files.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use toml::{Table, Value};

/// The keys of some files, each laid over the files that it includes and the files before it.
#[derive(Default)]
pub(super) struct Composition {
    pub(super) table: Table,
    /// Each file counts once, so that a base which two parts share does not undo the first part.
    seen: Vec<PathBuf>,
}

impl Composition {
    pub(super) fn add(&mut self, path: &Path) -> Result<()> {
        self.try_add(path)
            .with_context(|| format!("cannot use the workload file {}", path.display()))
    }

    fn try_add(&mut self, path: &Path) -> Result<()> {
        let path = path.canonicalize()?;
        if self.seen.contains(&path) {
            return Ok(());
        }
        self.seen.push(path.clone());
        let mut table: Table = std::fs::read_to_string(&path)?.parse()?;
        let included: Option<Vec<PathBuf>> = (table.remove("include").map(Value::try_into))
            .transpose()
            .context("`include` must be a list of files")?;
        for file in included.unwrap_or_default() {
            self.add(&path.with_file_name(file))?;
        }
        // Faults add up, whereas any other key replaces the earlier value.
        if let (Some(Value::Array(earlier)), Some(Value::Array(faults))) =
            (self.table.get_mut("fault"), table.get_mut("fault"))
        {
            faults.splice(..0, earlier.drain(..));
        }
        super::overlay(&mut self.table, table);
        Ok(())
    }
}
