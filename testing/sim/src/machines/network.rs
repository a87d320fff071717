//! The link in front of a node, which all of its clients share. It is perfect unless a run says otherwise.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use crate::base::executor::{Time, ms};
use crate::base::rng::Rng;

/// TCP repeats a lost packet after this long and a round trip, and then waits twice as long each time.
const RETRANSMISSION_MIN: Duration = ms(200);

#[derive(Default)]
pub(crate) struct Network {
    /// The link's speed, if it has a limit. Its queue has none.
    pub bytes_per_s: Cell<Option<u64>>,
    /// The percentage of packets that are lost, each way.
    pub loss: Cell<u64>,
    /// Each session loses its list with this number, and every repeat that only a timer sends.
    pub lost_list: Cell<Option<u64>>,
    /// The node's time for one channel's handshake, which it spends even if the client has left.
    pub handshake: Cell<Duration>,
    link_free_at: RefCell<Rc<Cell<Time>>>,
    node_free_at: Cell<Time>,
}

impl Network {
    /// Queues some bytes, and says when they have crossed the link.
    pub fn transmit(&self, now: Time, bytes: usize) -> Time {
        let Some(rate) = self.bytes_per_s.get() else { return now };
        let span = Duration::from_secs_f64(bytes as f64 / rate as f64);
        let free_at = self.link_free_at.borrow();
        free_at.update(|at| at.max(now) + span);
        free_at.get()
    }

    /// Makes this link's bytes wait in the same queue as another's.
    pub fn share_queue_of(&self, other: &Network) {
        let queue = other.link_free_at.borrow().clone();
        self.link_free_at.replace(queue);
    }

    /// Queues a channel's handshake, and says when the node is done with it.
    pub fn shake_hands(&self, now: Time) -> Time {
        self.node_free_at.update(|at| at.max(now) + self.handshake.get());
        self.node_free_at.get()
    }

    /// What lost packets add to a round trip, if only the timer repeats them.
    pub fn retransmissions(&self, rng: &Rng, round_trip: Duration) -> Duration {
        let is_lost = || self.loss.get() > 0 && rng.percent(2 * self.loss.get());
        let repeats = (0..8).take_while(|_| is_lost()).count();
        (RETRANSMISSION_MIN + round_trip) * ((1 << repeats) - 1)
    }
}
