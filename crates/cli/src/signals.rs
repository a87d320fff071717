//! How the commands that keep running say that they have started, and how they are stopped.

use anyhow::{Context, Result};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use signal_hook::iterator::Signals;

/// Catches the signals that ask us to stop, from now on.
pub fn stop_signals() -> Result<Signals> {
    Ok(Signals::new([SIGINT, SIGTERM])?)
}

/// The same and a hang-up, unless we were started to ignore that, as by `nohup`.
pub fn stop_signals_and_hang_up() -> Result<Signals> {
    let status = std::fs::read_to_string("/proc/self/status").context("cannot read /proc")?;
    let ignored = status.lines().find_map(|line| line.strip_prefix("SigIgn:")).unwrap_or("0");
    let signals = stop_signals()?;
    if u128::from_str_radix(ignored.trim(), 16)? >> (SIGHUP - 1) & 1 == 0 {
        signals.add_signal(SIGHUP)?;
    }
    Ok(signals)
}

/// Tells systemd, if it runs us, that the service has started. Then waits to be stopped.
pub fn serve_until(mut stop: Signals) -> Result<()> {
    sd_notify::notify(&[sd_notify::NotifyState::Ready]).context("cannot notify systemd")?;
    stop.forever().next();
    Ok(())
}
