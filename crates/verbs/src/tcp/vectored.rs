//! Sends and receives straight from and to many pieces of memory, with no copy but the kernel's.

use std::io;
use std::ops::Range;
use std::os::fd::{AsRawFd, BorrowedFd};

/// The most pieces that Linux takes in one call.
const PIECES_MAX: usize = 1024;

/// Pieces of memory that a socket is to be filled from or emptied into, and how far that has got.
///
/// The pieces are raw pointers and never slices, because others may be changing a node's region.
#[derive(Debug, Default)]
pub struct IoVectors {
    pieces: Vec<libc::iovec>,
    /// How many pieces are finished. The next one has been shortened by what is done of it.
    finished: usize,
    moved: usize,
}

// SAFETY: the pieces only name memory. Whoever sends or receives answers for that memory.
unsafe impl Send for IoVectors {}

impl IoVectors {
    /// Forgets all pieces.
    pub fn clear(&mut self) {
        self.pieces.clear();
        (self.finished, self.moved) = (0, 0);
    }

    /// Appends a piece that is not empty.
    pub fn push(&mut self, first: *mut u8, len: usize) {
        let first = first.cast();
        match self.pieces[self.finished..].last_mut() {
            Some(last) if last.iov_base.wrapping_byte_add(last.iov_len) == first => {
                last.iov_len += len;
            }
            _ => self.pieces.push(libc::iovec { iov_base: first, iov_len: len }),
        }
    }

    /// Makes those of these bytes that have not moved yet go to `sink`, one after another.
    pub fn divert(&mut self, bytes: Range<usize>, sink: *mut [u8]) {
        let mut start = self.moved;
        for libc::iovec { iov_base, iov_len } in self.pieces.split_off(self.finished) {
            let [from, to] =
                [bytes.start, bytes.end].map(|at| at.saturating_sub(start).min(iov_len));
            let sunk = (from..to).step_by(sink.len()).map(|at| sink.len().min(to - at));
            let pieces = std::iter::once((iov_base, from))
                .chain(sunk.map(|len| (sink.cast(), len)))
                .chain([(iov_base.wrapping_byte_add(to), iov_len - to)]);
            let pieces = pieces.filter(|&(_, len)| len > 0);
            self.pieces.extend(pieces.map(|(iov_base, iov_len)| libc::iovec { iov_base, iov_len }));
            start += iov_len;
        }
    }

    /// Whether every byte has moved.
    pub fn is_done(&self) -> bool {
        self.finished == self.pieces.len()
    }

    /// How many bytes have moved.
    pub fn moved(&self) -> usize {
        self.moved
    }

    /// Sends what the socket takes at once, and says whether that was anything.
    ///
    /// # Errors
    ///
    /// The socket has broken, or the kernel could not fault a piece in.
    ///
    /// # Safety
    ///
    /// The remaining pieces are valid for reads.
    pub unsafe fn send(&mut self, socket: BorrowedFd<'_>) -> io::Result<bool> {
        // Without NOSIGNAL, a broken socket would raise SIGPIPE in a host that does not ignore it.
        let flags = libc::MSG_DONTWAIT | libc::MSG_NOSIGNAL;
        // SAFETY: the caller answers for the pieces.
        let outcome = unsafe { libc::sendmsg(socket.as_raw_fd(), &self.message(), flags) };
        self.advance(outcome)
    }

    /// Receives what the socket has, and says whether that was anything.
    ///
    /// # Errors
    ///
    /// The socket has broken or ended, or the kernel could not fault a piece in.
    ///
    /// # Safety
    ///
    /// The remaining pieces are valid for writes.
    pub unsafe fn receive(&mut self, socket: BorrowedFd<'_>) -> io::Result<bool> {
        // SAFETY: the caller answers for the pieces.
        let outcome =
            unsafe { libc::recvmsg(socket.as_raw_fd(), &mut self.message(), libc::MSG_DONTWAIT) };
        self.advance(outcome)
    }

    /// Appends all remaining bytes to `out`, in place of sending them.
    ///
    /// # Safety
    ///
    /// The remaining pieces are valid for reads, and lie outside `out`.
    pub unsafe fn gather(&mut self, out: &mut Vec<u8>) {
        for piece in self.pieces.drain(self.finished..) {
            let start = out.len();
            out.resize(start + piece.iov_len, 0);
            // SAFETY: the caller answers for the piece, and `out` has room.
            unsafe { out[start..].as_mut_ptr().copy_from(piece.iov_base.cast(), piece.iov_len) };
            self.moved += piece.iov_len;
        }
    }

    /// Fills all remaining pieces from `bytes`, in place of receiving them.
    ///
    /// # Safety
    ///
    /// The remaining pieces are valid for writes, and lie outside `bytes`.
    pub unsafe fn scatter(&mut self, mut bytes: &[u8]) {
        for piece in self.pieces.drain(self.finished..) {
            let part = bytes.split_off(..piece.iov_len).expect("the bytes fill the pieces");
            // SAFETY: the caller answers for the piece.
            unsafe { part.as_ptr().copy_to(piece.iov_base.cast(), part.len()) };
            self.moved += piece.iov_len;
        }
    }

    /// Forgets all pieces, and takes these bytes as the only one.
    pub fn point_at(&mut self, bytes: &mut [u8]) {
        self.clear();
        self.push(bytes.as_mut_ptr(), bytes.len());
    }

    fn message(&mut self) -> libc::msghdr {
        let remaining = &mut self.pieces[self.finished..];
        // SAFETY: all zeros are a message with no address, no pieces and no ancillary data.
        let mut message: libc::msghdr = unsafe { std::mem::zeroed() };
        message.msg_iovlen = remaining.len().min(PIECES_MAX) as _;
        message.msg_iov = remaining.as_mut_ptr();
        message
    }

    fn advance(&mut self, outcome: isize) -> io::Result<bool> {
        let mut len = match usize::try_from(outcome).map_err(|_| io::Error::last_os_error()) {
            Ok(0) => return Err(io::ErrorKind::UnexpectedEof.into()),
            Ok(len) => len,
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(false),
            Err(error) => return Err(error),
        };
        self.moved += len;
        while len > 0 {
            let piece = &mut self.pieces[self.finished];
            let step = len.min(piece.iov_len);
            piece.iov_base = piece.iov_base.wrapping_byte_add(step);
            piece.iov_len -= step;
            self.finished += usize::from(piece.iov_len == 0);
            len -= step;
        }
        Ok(true)
    }
}
