//! `keelring scratch` mounts a directory whose files live in the pool.
//!
//! The directory is ext4, on a loop device, on one FUSE file, whose blocks are pages.

mod blocks;
mod image;
mod lock;
mod mounts;

use std::fs::File;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use bytesize::ByteSize;
use keelring::admin::Team;
use keelring::{Client, Options, PAGE_SIZE};

use self::blocks::Blocks;
use self::mounts::MountPoint;
use crate::flags::PoolFile;
use crate::output::{announce, complain};
use crate::signals::stop_signals_and_hang_up;

const SIZE_MIN: ByteSize = ByteSize::mib(8);
/// Without extents, ext4 numbers its blocks with 32 bits.
const SIZE_MAX: ByteSize = ByteSize::tib(8);

#[derive(clap::Args)]
#[command(after_help = "It needs root. The files are lost when the command ends.")]
pub struct Args {
    #[command(flatten)]
    pool: PoolFile,
    /// An empty directory, which keeps its owner and permissions
    directory: PathBuf,
    /// The size of the file system, such as 64GiB. Only written blocks take pages
    /// [default: nine tenths of the pool's free pages, or of a limit that is lower]
    #[arg(long, value_name = "BYTES")]
    size: Option<ByteSize>,
}

pub fn run(args: Args) -> Result<()> {
    let is_possible = |size| (SIZE_MIN..=SIZE_MAX).contains(&size);
    ensure!(args.size.is_none_or(is_possible), "--size must be from {SIZE_MIN} to {SIZE_MAX}");
    let pool = args.pool.load()?;
    let fuse = mounts::open_fuse()?;
    image::expect_no_timeout("/proc/sys/fs/fuse".as_ref())?;
    // The last process of a mount namespace unmounts before its files close. If it were killed, ext4
    // would wait for its own dead server. While this file is open, the namespace outlasts `fuse`.
    let _namespace = File::open("/proc/self/ns/mnt").context("cannot read /proc")?;
    // When we need memory, the kernel must not wait for a writeback that only we can finish.
    if let Err(error) = rustix::process::configure_io_flusher_behavior(true) {
        complain(format!(
            "warning: without CAP_SYS_RESOURCE, a lack of memory may stall us: {error}"
        ));
    }
    let mut point = MountPoint::claim(&args.directory, image::name())?;

    // One failed transfer costs every file, so it is worth waiting for a silent server.
    let options = Options::default().with_patient_transfers(true);
    let client = Client::connect(&pool, options.clone())?;
    let size = match args.size {
        Some(size) => size,
        None => default_size(&args.pool, &client, &options.name)?,
    };
    ensure!(
        is_possible(size),
        "too few pages are free; see `keelring status` and `keelring limit`"
    );
    let blocks = Arc::new(Blocks::new(client, size.0));

    // Even the format may wait for the pool, so a thread of its own takes the signal.
    let (mut signals, stopped) = (stop_signals_and_hang_up()?, blocks.clone());
    std::thread::Builder::new().spawn(move || signals.forever().for_each(|_| stopped.stop()))?;
    point.mount_fuse(&fuse)?;
    let served = image::serve(blocks.clone(), fuse).and_then(|()| {
        let root = point.mount_ext4()?;
        blocks.set_in_use();
        let path = args.directory.display();
        announce(format!("{path} holds up to {size} in the pool. Ctrl-C discards its files."))?;
        watch(&blocks, root)
    });
    let served = blocks.failure().map_or(served, |why| Err(anyhow!("the files were lost: {why}")));
    blocks.stop();
    blocks.close();
    served.and(point.unmount())
}

/// A file system that fills up keeps its files, and one that is refused a page must wait.
fn default_size(pool: &PoolFile, client: &Client, name: &str) -> Result<ByteSize> {
    let settings = pool.configuration()?.settings;
    let teams = settings.teams().filter(|(pattern, _)| Team::has(pattern, name));
    let rooms = teams.map(|(_, team)| team.limit.saturating_sub(team.used));
    let pages = rooms.chain(settings.limit_of(name)).fold(client.space()?.free, u64::min);
    Ok(ByteSize(pages / 10 * 9 * PAGE_SIZE as u64).min(SIZE_MAX))
}

/// Waits to be stopped. A failed directory stays mounted, or programs would go on in the one beneath.
fn watch(blocks: &Blocks, root: &File) -> Result<()> {
    sd_notify::notify(&[sd_notify::NotifyState::Ready]).context("cannot notify systemd")?;
    let wait_until = |is_over: &dyn Fn() -> bool| {
        while !is_over() {
            std::thread::sleep(Duration::from_millis(100));
        }
    };
    wait_until(&|| blocks.is_stopped() || blocks.failure().is_some());
    let shut = mounts::shut_down(root);
    if let Some(why) = blocks.failure() {
        blocks.close();
        log::error!("the files are lost, and give I/O errors until a restart: {why}");
        wait_until(&|| blocks.is_stopped());
    }
    shut
}
