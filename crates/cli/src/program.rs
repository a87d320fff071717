//! How this program starts itself again.

use std::ffi::OsString;
use std::process::Command;
use std::sync::OnceLock;

/// An interpreter and its first arguments.
static HOST: OnceLock<(OsString, Vec<OsString>)> = OnceLock::new();

/// Says that this program runs inside an interpreter, which these arguments make start it.
pub fn set_interpreter(path: OsString, arguments: Vec<OsString>) {
    _ = HOST.set((path, arguments));
}

/// The command that starts this program in its interpreter, if it has one.
pub(crate) fn interpreted() -> Option<Command> {
    let (path, arguments) = HOST.get()?;
    let mut command = Command::new(path);
    command.args(arguments);
    Some(command)
}
