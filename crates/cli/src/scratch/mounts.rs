//! The two mounts on the directory: FUSE, and over it the ext4 that lives in FUSE's image.
//!
//! Whatever may wait for the image runs as another program. A thread of ours that waited would outlast
//! a kill, and keep open the FUSE device whose closing is what ends the wait.

use std::ffi::{CStr, OsStr};
use std::fs::{self, File, Metadata};
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, bail, ensure};
use nix::mount::MsFlags;
use rustix::fs::{Mode, OFlags, XattrFlags, getxattr, setxattr};
use rustix::io::Errno;

use super::lock::Lock;

const NEEDS: &str = "a scratch directory needs root, FUSE and loop devices; \
    use sudo, or a privileged container";
const FUSE_TYPE: &str = "fuse.keelring-scratch";

/// There is no journal, since nothing outlives a crash. There are no extents, because an extent whose
/// writeback has failed stays marked as unwritten, and ext4 may then read it as zeros without asking us.
const FEATURES: &str = "none,dir_index,dir_nlink,ext_attr,extra_isize,filetype,flex_bg,huge_file,\
    large_file,metadata_csum,sparse_super";
/// A delayed allocation that failed could leave a hole, which also reads as zeros. The loop device
/// detaches itself with the mount.
const OPTIONS: &str =
    "loop,acl,nodelalloc,discard,noinit_itable,errors=continue,noatime,nosuid,nodev";

/// Opens the FUSE device, if loop devices can be had too.
pub fn open_fuse() -> Result<File> {
    let open = |path| {
        let device = File::options().read(true).write(true).open(path);
        device.with_context(|| format!("{NEEDS}: cannot open {path}"))
    };
    open("/dev/loop-control")?;
    open("/dev/fuse")
}

pub struct MountPoint {
    path: PathBuf,
    /// The image's name. It is the FUSE mount's source too, which tells our mounts from a later start's.
    image: String,
    /// The directory beneath the mounts.
    beneath: Metadata,
    acls: Acls,
    /// Locked while we mount and unmount, which keeps other starts on this directory away.
    turn: Lock,
    /// The root of the ext4, whose lock says that it is being served.
    root: Option<Lock>,
}

impl MountPoint {
    /// Checks the directory, and removes the mounts that a killed command has left on it.
    pub fn claim(directory: &Path, image: String) -> Result<MountPoint> {
        let name = directory.display();
        let unusable = || format!("cannot use {name} as a directory");
        let path = PathBuf::from_iter(directory).canonicalize().with_context(unusable)?;
        let turn = Lock::in_parent(&path).with_context(unusable)?;
        turn.wait()?;
        if !our_mounts(&path)?.is_empty() {
            let is_served = Lock::on(&path).is_ok_and(|root| !root.take());
            ensure!(!is_served, "another `keelring scratch` serves {name}; stop that first");
            unmount(&path)?;
        }
        let is_empty = fs::read_dir(&path).with_context(unusable)?.next().is_none();
        ensure!(is_empty, "{name} is not empty, and a mount would hide its files");
        Ok(MountPoint {
            beneath: path.metadata()?,
            acls: read_acls(&path)?,
            path,
            image,
            turn,
            root: None,
        })
    }

    pub fn mount_fuse(&self, fuse: &File) -> Result<()> {
        let (user, group) =
            (rustix::process::geteuid().as_raw(), rustix::process::getegid().as_raw());
        let options =
            format!("fd={},rootmode=40000,user_id={user},group_id={group}", fuse.as_raw_fd());
        let flags = MsFlags::MS_NOSUID | MsFlags::MS_NODEV;
        nix::mount::mount(Some(&*self.image), &self.path, Some(FUSE_TYPE), flags, Some(&*options))
            .with_context(|| format!("{NEEDS}: cannot mount FUSE"))
    }

    /// Formats the image, mounts it, and gives its root.
    pub fn mount_ext4(&mut self) -> Result<&File> {
        let (path, image) = (&self.path, &self.path.join(&self.image));
        let (user, group) = (self.beneath.uid(), self.beneath.gid());
        let format = format!(
            "mkfs.ext4 -q -F -b 4096 -I 256 -i 65536 -m 0 -O {FEATURES} \
             -E lazy_itable_init=1,nodiscard,root_owner={user}:{group}"
        );
        call(&format, &[image])?;
        call(&format!("mount -t ext4 -o {OPTIONS}"), &[image, path]).context(NEEDS)?;
        let [_, device] = &our_mounts(path)?[..] else { bail!("the new mount has gone") };
        call("losetup --direct-io=on", &[device])?;
        call("rmdir", &[path.join("lost+found")])?;
        set_permissions(path, self.beneath.mode(), &self.acls)?;
        let root = Lock::on(path)?;
        ensure!(root.take(), "cannot lock the new mount");
        self.turn.release();
        Ok(&self.root.insert(root).directory)
    }

    /// Removes our mounts, which somebody may have removed already, or moved by renaming a parent.
    pub fn unmount(self) -> Result<()> {
        self.turn.wait()?;
        let place = |root: File| fs::read_link(format!("/proc/self/fd/{}", root.as_raw_fd())).ok();
        for path in self.root.and_then(|root| place(root.directory)).into_iter().chain([self.path])
        {
            if our_mounts(&path)?.first() == Some(&self.image) {
                unmount(&path)?;
            }
        }
        Ok(())
    }
}

/// A directory's access control lists, as the names and values of extended attributes.
type Acls = Vec<(&'static CStr, Vec<u8>)>;

fn read_acls(path: &Path) -> Result<Acls> {
    let (mut acls, mut value) = (Acls::new(), vec![0; 64 << 10]);
    for name in [c"system.posix_acl_access", c"system.posix_acl_default"] {
        match getxattr(path, name, &mut value[..]) {
            Err(Errno::NODATA | Errno::NOTSUP) => {}
            len => {
                acls.push((name, value[..len.context("cannot read the directory's ACL")?].into()))
            }
        }
    }
    Ok(acls)
}

/// The lists come first. Beside one, a mode's group bits are its mask, and not the group's rights.
///
/// No program that we depend on sets a list. The root's inode is cached by now, so we do that ourselves.
fn set_permissions(path: &Path, mode: u32, acls: &Acls) -> Result<()> {
    for (name, value) in acls {
        setxattr(path, *name, value, XattrFlags::empty())
            .context("cannot keep the directory's ACL")?;
    }
    call(&format!("chmod {:o}", mode & 0o7777), &[path])
}

/// Makes ext4 fail every further call, and write nothing back. It does not wait for the image.
pub fn shut_down(root: &File) -> Result<()> {
    const SHUTDOWN: rustix::ioctl::Opcode = rustix::ioctl::opcode::read::<u32>(b'X', 125);
    const WITHOUT_FLUSH: u32 = 2;
    // SAFETY: `EXT4_IOC_SHUTDOWN` only reads one `u32` through its pointer.
    unsafe { rustix::ioctl::ioctl(root, rustix::ioctl::Setter::<SHUTDOWN, _>::new(WITHOUT_FLUSH)) }
        .context("cannot shut the file system down")
}

/// A file that is still open keeps its loop device until it is closed.
fn unmount(path: &Path) -> Result<()> {
    let line = "umount --lazy --no-canonicalize --internal-only";
    our_mounts(path)?.iter().try_for_each(|_| call(line, &[path]))
}

/// The sources of our FUSE mount on `path` and of the ext4 over it, as far as those exist.
fn our_mounts(path: &Path) -> Result<Vec<String>> {
    let stack = mounts_on(path).context("cannot read the mounts in /proc")?;
    let stack: Vec<_> = stack.into_iter().skip_while(|mount| mount.kind != FUSE_TYPE).collect();
    let is_ours = match &stack[..] {
        [] | [_] => true,
        [_, top] => top.kind == "ext4" && top.source.starts_with("/dev/loop"),
        _ => false,
    };
    ensure!(is_ours, "something else is mounted over {}; unmount that first", path.display());
    Ok(stack.into_iter().map(|mount| mount.source).collect())
}

struct Mount {
    kind: String,
    source: String,
}

/// The stack that `path` leads to, from the bottom up. The table may have more mounts with that path: those
/// that a mount above hides, and the kernel's copies beneath a directory that is bound onto itself.
fn mounts_on(path: &Path) -> Result<Vec<Mount>> {
    let top = match rustix::fs::open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty()) {
        Err(Errno::NOENT) => return Ok(Vec::new()),
        top => top?,
    };
    let about = fs::read_to_string(format!("/proc/self/fdinfo/{}", top.as_raw_fd()))?;
    let mut next = about.lines().find_map(|line| line.strip_prefix("mnt_id:")).map(str::trim);
    let escape = |text: String, it: char| text.replace(it, &format!("\\{:03o}", it as u8));
    let wanted = ['\\', ' ', '\t', '\n'].into_iter().fold(path.display().to_string(), escape);
    let table = fs::read("/proc/self/mountinfo")?;
    let (table, mut stack) = (String::from_utf8_lossy(&table), Vec::new());
    while let Some(line) = table.lines().find(|line| line.split(' ').next() == next)
        && let [_, parent, _, _, target, .., kind, source, _] = Vec::from_iter(line.split(' '))[..]
        && target == wanted
    {
        stack.insert(0, Mount { kind: kind.into(), source: source.into() });
        next = Some(parent);
    }
    Ok(stack)
}

/// Runs a command line, with `paths` as its last arguments.
fn call(line: &str, paths: &[impl AsRef<OsStr>]) -> Result<()> {
    let mut words = line.split(' ');
    let program = words.next().unwrap_or_default();
    // In our own process group, a second Ctrl-C would end the unmount.
    let output = Command::new(program).args(words).args(paths).process_group(0).output();
    let output = output
        .with_context(|| format!("cannot run {program}; install e2fsprogs and util-linux"))?;
    // It was struck before it had left our group, and so before it began.
    if output.status.signal() == Some(libc::SIGINT) {
        return call(line, paths);
    }
    let said = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "{program} failed: {}", said.trim());
    Ok(())
}
