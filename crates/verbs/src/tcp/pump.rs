//! The task that moves one session's bytes through its socket.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::task::{Context, Poll};

use rustix::net::{
    RecvAncillaryBuffer, RecvFlags, SendAncillaryBuffer, SendFlags, recv, recvmsg, sendmsg,
};
use tokio::io::Interest;
use tokio::net::TcpStream;

use super::pipeline::Outstanding;
use super::silence::SilenceTimer;
use crate::{InDoubt, KeepAliveToken, KeptSocket, SILENCE_MAX};

/// A session moves this much each way before the thread's other tasks get a turn.
const TURN_BYTES: usize = 128 << 10;
const TURN_PIECES: usize = 32;

/// Runs until the connection breaks, and says why it did.
pub(super) async fn run(
    stream: KeptSocket,
    pipeline: &RefCell<Outstanding>,
    token: &Cell<KeepAliveToken>,
) -> InDoubt {
    let mut pump = Pump { stream, token, silence: SilenceTimer::default() };
    loop {
        if let Err(why) = poll_fn(|cx| pump.turn(&mut pipeline.borrow_mut(), cx)).await {
            return why;
        }
        tokio::task::yield_now().await;
    }
}

struct Pump<'a> {
    stream: KeptSocket,
    token: &'a Cell<KeepAliveToken>,
    silence: SilenceTimer,
}

impl Pump<'_> {
    /// Ready when the turn is used up and there may be more to move.
    fn turn(
        &mut self,
        pipeline: &mut Outstanding,
        cx: &mut Context<'_>,
    ) -> Poll<Result<(), InDoubt>> {
        let sent = self.send(pipeline, cx)?;
        let received = self.receive(pipeline, cx)?;
        if sent.max(received) >= TURN_BYTES {
            return Poll::Ready(Ok(()));
        }
        if pipeline.is_idle() {
            self.silence.reset();
        } else if self.silence.is_too_long(cx) {
            // Just after a pause the runtime may not know yet what the socket holds.
            if recv(&*self.stream, &mut [0], RecvFlags::PEEK | RecvFlags::DONTWAIT).is_err() {
                return Poll::Ready(Err(InDoubt(format!("no answer within {SILENCE_MAX:?}"))));
            }
            return Poll::Ready(Ok(()));
        }
        pipeline.pump.get_or_insert_with(|| cx.waker().clone());
        Poll::Pending
    }

    fn send(&mut self, pipeline: &mut Outstanding, cx: &mut Context<'_>) -> Result<usize, InDoubt> {
        let mut total = 0;
        while total < TURN_BYTES
            && pipeline.has_unsent()
            && self.stream.poll_write_ready(cx).map_err(broke)?.is_ready()
        {
            match self.stream.try_io(Interest::WRITABLE, || send_some(&self.stream, pipeline)) {
                Ok(len) => {
                    // Our own kernel accepts later requests whether or not the node is there.
                    if !pipeline.is_owed_a_reply() {
                        self.silence.reset();
                    }
                    pipeline.mark_sent(len);
                    total += len;
                }
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                Err(error) => return Err(broke(error)),
            }
        }
        Ok(total)
    }

    fn receive(
        &mut self,
        pipeline: &mut Outstanding,
        cx: &mut Context<'_>,
    ) -> Result<usize, InDoubt> {
        let mut total = 0;
        while total < TURN_BYTES && self.stream.poll_read_ready(cx).map_err(broke)?.is_ready() {
            let mut len = None;
            let outcome = self.stream.try_io(Interest::READABLE, || {
                pipeline.fill(TURN_BYTES, |places| {
                    let room = places.iter().map(|place| place.len()).sum();
                    let control = &mut RecvAncillaryBuffer::default();
                    let read = recvmsg(&*self.stream, places, control, RecvFlags::empty())?.bytes;
                    // A short read shows that the socket is drained, with no further system call.
                    if *len.insert(read) < room {
                        Err(io::ErrorKind::WouldBlock.into())
                    } else {
                        Ok(())
                    }
                })
            });
            match (len, outcome) {
                (Some(0), _) => return Err(InDoubt("the memory node hung up".into())),
                (Some(len), _) => {
                    self.silence.reset();
                    pipeline.mark_received(len, self.token)?;
                    total += len;
                }
                (None, Err(error)) if error.kind() != io::ErrorKind::WouldBlock => {
                    return Err(broke(error));
                }
                (None, _) => {}
            }
        }
        Ok(total)
    }
}

/// One `sendmsg`. A plain `writev` would raise SIGPIPE in a host that does not ignore it.
fn send_some(stream: &TcpStream, pipeline: &Outstanding) -> io::Result<usize> {
    let mut pieces = [IoSlice::new(&[]); TURN_PIECES];
    let (mut count, mut room) = (0, TURN_BYTES);
    for piece in pipeline.unsent().take(TURN_PIECES) {
        let piece = &piece[..piece.len().min(room)];
        pieces[count] = IoSlice::new(piece);
        count += 1;
        room -= piece.len();
    }
    Ok(sendmsg(stream, &pieces[..count], &mut SendAncillaryBuffer::default(), SendFlags::NOSIGNAL)?)
}

fn broke(error: io::Error) -> InDoubt {
    InDoubt(error.to_string())
}
