//! Keeps a killed node's region locked until its RDMA device has let go of the memory.
//!
//! Queue pairs execute verbs until Linux has released the device's file, which can take seconds. A node that
//! started meanwhile would lend pages that a frozen client can still write. Linux releases a dead process's
//! files in an order that depends on their numbers and on its version, and a device may be opened again at
//! any number. But a file that lies in a socket's queue is let go only by that socket's release, and so
//! waits behind all of the process's own files.

use std::io::{self, IoSlice};
use std::mem::MaybeUninit;
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;

use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags, sendmsg};

/// Gives a socket that has the file in its queue, and that nobody must read.
pub(super) fn release_last(file: impl AsFd) -> io::Result<UnixStream> {
    let ((sender, keeper), files) = (UnixStream::pair()?, [file.as_fd()]);
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
    let mut rights = SendAncillaryBuffer::new(&mut space);
    assert!(rights.push(SendAncillaryMessage::ScmRights(&files)));
    sendmsg(sender, &[IoSlice::new(&[0])], &mut rights, SendFlags::empty())?;
    Ok(keeper)
}
