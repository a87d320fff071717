//! How the commands that keep running say that they have started, and how they are stopped.

use anyhow::{Context, Result};
use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::iterator::Signals;

/// Catches the signals that ask us to stop, from now on.
pub fn stop_signals() -> Result<Signals> {
    Ok(Signals::new([SIGINT, SIGTERM])?)
}

/// Tells systemd, if it runs us, that the service has started. Then waits to be stopped.
pub fn serve_until(mut stop: Signals) -> Result<()> {
    sd_notify::notify(&[sd_notify::NotifyState::Ready]).context("cannot notify systemd")?;
    stop.forever().next();
    Ok(())
}
