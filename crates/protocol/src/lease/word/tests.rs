use std::cell::Cell;
use std::future::poll_fn;
use std::rc::Rc;
use std::task::Poll;
use std::time::Duration;

use futures_util::FutureExt;
use keelring_verbs::{InDoubt, Op, Pending, ServerHello, Session};

use super::*;
use crate::layout::{FORMAT_WORD, Geometry, Header};
use crate::{Event, Runtime};

const FORMAT_ID: u64 = 1 << 40;

/// A session on which every CAS wins after a round trip, and a clock that moves while a reply is awaited.
#[derive(Default)]
struct Distant {
    round_trip: Duration,
    now: Cell<Instant>,
    reply_at: Cell<Instant>,
    sequence: Cell<u64>,
    /// Whether an acknowledgement waits for a request to carry it.
    has_unsent_ack: Cell<bool>,
    /// The newest acknowledgement, and the one that the last renewal carried.
    ack: Cell<KeepAliveToken>,
    sent_ack: Cell<KeepAliveToken>,
}

impl Session for Distant {
    fn server_hello(&self) -> ServerHello {
        let (incarnation, doubted_stop, place, lifetime, uptime, started_at) = Default::default();
        let (region_len, keep_alive) = (u64::MAX, true);
        ServerHello {
            level: keelring_verbs::Level::NEWEST,
            region_len,
            incarnation,
            doubted_stop,
            place,
            lifetime,
            uptime,
            started_at,
            keep_alive,
        }
    }

    fn post(&self, work: WorkList) -> Pending<'_, Result<Replies, InDoubt>> {
        let mut bytes = Vec::new();
        for verb in work.verbs() {
            let end = bytes.len() + verb.op.reply_len();
            match verb.op {
                Op::Cas { expect, .. } => bytes.extend(expect.to_le_bytes()),
                Op::Faa { add } => bytes.extend(
                    self.sequence.replace(self.sequence.get().wrapping_add(add)).to_le_bytes(),
                ),
                _ if verb.address == FORMAT_WORD => bytes.extend(FORMAT_ID.to_le_bytes()),
                _ => {}
            }
            bytes.resize(end, 0);
        }
        self.has_unsent_ack.set(false);
        if work.labels() == ["renew"] {
            self.sent_ack.set(self.ack.get());
        }
        self.reply_at.set(self.now.get() + self.round_trip);
        Box::pin(poll_fn(move |_| match self.now < self.reply_at {
            true => Poll::Pending,
            false => Poll::Ready(Ok(Replies(std::mem::take(&mut bytes)))),
        }))
    }

    fn token(&self) -> KeepAliveToken {
        KeepAliveToken(self.now.get().0)
    }

    fn ack(&self, token: KeepAliveToken) {
        self.ack.update(|ack| ack.max(token));
        self.has_unsent_ack.set(true);
    }

    fn end(&self) {}
}

impl Runtime for Distant {
    fn now(&self) -> Instant {
        self.now.get()
    }

    fn sleep_until(&self, deadline: Instant) -> Pending<'_, ()> {
        Box::pin(async move { self.now.set(deadline.min(self.reply_at.get())) })
    }

    fn yield_now(&self) -> Pending<'_, ()> {
        Box::pin(async {})
    }

    fn random(&self, _: u64) -> u64 {
        0
    }

    fn phase(&self) -> u64 {
        0
    }

    fn report(&self, _: Event) {}
}

/// A session whose client has seat 0.
fn connect(round_trip: Duration) -> (Rc<Distant>, Connection) {
    let (pool, pool_id, history, server, revision, earlier_formats) = Default::default();
    let header = Header {
        pool,
        pool_id,
        history,
        server,
        revision,
        earlier_formats,
        format_id: FORMAT_ID,
        geometry: Geometry::new(1024),
    };
    let link = Rc::new(Distant { round_trip, ..Distant::default() });
    let conn = Connection::new(link.clone(), link.clone(), &header).unwrap();
    conn.own.seat.set(Some(0));
    (link, conn)
}

/// Renews five times in a row, and says after which renewals the acknowledgement waits.
fn unsent_acks(round_trip: Duration) -> [bool; 5] {
    let (link, conn) = connect(round_trip);
    let word = LeaseWord { state: SeatState::Live, ..LeaseWord::from_word(0) };
    let mut lease = Lease::seen(&conn, 0, word);
    lease.joined_as(HolderWord(1), 0);
    std::array::from_fn(|_| {
        let renewal = lease.cas(&conn, WorkList::labelled("renew"), lease.word().renewed());
        assert!(matches!(renewal.now_or_never(), Some(Ok(Ok(_)))));
        link.has_unsent_ack.get()
    })
}

#[test]
fn an_acknowledgement_waits_for_a_request_only_while_the_session_has_time() {
    assert_eq!(unsent_acks(Duration::from_millis(10)), [true; 5]);
    assert_eq!(unsent_acks(Duration::from_millis(850)), [true, false, false, false, false]);
}

/// If the next renewal loses, the session must still die before the lease does.
#[test]
fn an_acknowledgement_reaches_at_most_a_prompt_reply_beyond_its_renewal() {
    let (link, conn) = connect(Duration::from_millis(10));
    let word = LeaseWord { state: SeatState::Live, ..LeaseWord::from_word(0) };
    let mut lease = Lease::seen(&conn, 0, word);
    lease.joined_as(HolderWord(1), 0);
    for now in [Instant(0), Instant(0) + PAUSE] {
        link.now.set(now);
        let renewal = lease.cas(&conn, WorkList::labelled("renew"), lease.word().renewed());
        assert!(matches!(renewal.now_or_never(), Some(Ok(Ok(_)))));
    }
    assert_eq!(Duration::from_nanos(link.sent_ack.get().0), PROMPT_REPLY);
}

/// A pause that is too short to notice makes a renewal slow. A longer pause may follow.
#[test]
fn a_client_guesses_until_three_slow_renewals_in_a_row_have_shown_a_slow_link() {
    let (link, conn) = connect(PROMPT_REPLY + TICK);
    let word = LeaseWord { state: SeatState::Live, ..LeaseWord::from_word(0) };
    let mut lease = Lease::seen(&conn, 0, word);
    lease.joined_as(HolderWord(1), 0);
    let wants_to_guess = [(); 4].map(|()| {
        let renewal = lease.cas(&conn, WorkList::labelled("renew"), lease.word().renewed());
        assert!(matches!(renewal.now_or_never(), Some(Ok(Ok(_)))));
        link.now.set(link.now.get() + RENEWAL);
        lease.wants_to_guess(&conn)
    });
    assert_eq!(wants_to_guess, [true, true, false, false]);
}

#[test]
fn a_fenced_client_that_borrows_its_own_former_seat_has_not_renewed() {
    for state in [SeatState::Quarantined, SeatState::Free] {
        let (link, conn) = connect(Duration::from_millis(10));
        let word = LeaseWord { state, ..LeaseWord::from_word(0) };
        let mut borrowed = Lease::seen(&conn, 0, word);
        let cas =
            borrowed.cas(&conn, WorkList::labelled("join"), word.next_generation(SeatState::Live));
        assert!(matches!(cas.now_or_never(), Some(Ok(Ok(_)))));
        assert!(conn.own.renewed.notified().now_or_never().is_none() && !link.has_unsent_ack.get());
    }
}
