//! The buffers of sessions' sockets. A session has one only while it has bytes to keep.
//!
//! A client calls a few times a second, so a buffer of its own would have left the processor's caches
//! each time. A worker lends the buffer that it used last.

/// A connection moves about this much each way before the worker's other connections get a turn.
pub(crate) const TURN_BYTES: usize = 128 << 10;

/// The most buffers that a worker keeps, and the largest.
const SPARES_MAX: usize = 32;
const SPARE_BYTES_MAX: usize = 4 * TURN_BYTES;

/// One worker's empty buffers.
#[derive(Default)]
pub(crate) struct Spares(Vec<Vec<u8>>);

/// Bytes that are appended at one end and consumed at the other.
#[derive(Default)]
pub(crate) struct SocketBuffer {
    bytes: Vec<u8>,
    consumed: usize,
}

impl SocketBuffer {
    pub fn pending(&self) -> &[u8] {
        &self.bytes[self.consumed..]
    }

    pub fn append(&mut self, spares: &mut Spares) -> &mut Vec<u8> {
        if self.bytes.capacity() == 0 {
            self.bytes = spares.0.pop().unwrap_or_else(|| Vec::with_capacity(TURN_BYTES));
        }
        &mut self.bytes
    }

    /// Moves the rest to the front only when that copies less than was consumed.
    pub fn consume(&mut self, len: usize, spares: &mut Spares) {
        self.consumed += len;
        if self.consumed >= self.pending().len() {
            self.bytes.drain(..std::mem::take(&mut self.consumed));
        }
        if self.bytes.is_empty() {
            let bytes = std::mem::take(&mut self.bytes);
            if spares.0.len() < SPARES_MAX && (1..=SPARE_BYTES_MAX).contains(&bytes.capacity()) {
                spares.0.push(bytes);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_drained_buffer_serves_the_next_socket() {
        let (mut spares, mut first, mut second): (_, SocketBuffer, SocketBuffer) =
            Default::default();
        first.append(&mut spares).extend(b"request");
        let place = first.pending().as_ptr();
        first.consume(4, &mut spares);
        assert!(first.pending() == b"est" && spares.0.is_empty());
        first.consume(3, &mut spares);
        assert_eq!(first.bytes.capacity(), 0);
        assert_eq!(second.append(&mut spares).as_ptr(), place);
        assert!(second.pending().is_empty());
    }
}
