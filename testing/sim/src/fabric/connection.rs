//! Sessions: how they begin, how the keep-alive works, and the ways in which they end.

use std::cell::Cell;
use std::rc::Rc;

use keelring_verbs::keep_alive::SessionDeadline;
use keelring_verbs::{
    ConnectError, Fabric, InDoubt, KeepAliveToken, Pending, Replies, SILENCE_MAX, ServerHello,
    Session, WORK_LIST_BYTES_MAX, WORK_LIST_VERBS_MAX, WorkList,
};

use super::pipeline::Pipeline;
use crate::executor::{Time, extend, ms};
use crate::process::Process;
use crate::trace::trace;
use crate::world::World;

/// Attempts to reach the node within one connect.
const DIALS: u32 = 4;

/// A process's fabric.
pub(crate) struct Port(pub Rc<Process>);

impl Fabric for Port {
    fn connect(&self) -> Pending<'_, Result<Rc<dyn Session>, ConnectError>> {
        let (process, world) = (&self.0, &self.0.world);
        Box::pin(async move {
            for _ in 0..DIALS {
                world.executor.sleep_until(process.time() + world.flight()).await;
                if !shakes_hands(process).await {
                    break;
                }
                let cut_until = process.requests_cut.until().max(process.replies_cut.until());
                let is_misplaced = world.now() < world.node.misplaced.until();
                if world.now() >= cut_until
                    && (is_misplaced || world.now() >= world.node.closed_until())
                {
                    let session = Handle(Connection::open(process));
                    world.sleep(process.flight()).await;
                    return Ok(Rc::new(session) as _);
                }
                if (world.node.away.until()..world.node.deaf.until()).contains(&world.now()) {
                    // Others' sessions work, so to this process a deaf node is a cut.
                    process.cut_off(world.node.deaf.until());
                }
                if world.now() >= cut_until && world.now() < world.node.started_at.get() {
                    break;
                }
                world.sleep(SILENCE_MAX / DIALS).await;
            }
            Err(ConnectError::Unreachable("no answer".into()))
        })
    }
}

/// Spends the time that a slow link, a slow server or a queue at the node adds to a handshake.
/// Says whether the client was patient enough, and the node lasted.
async fn shakes_hands(process: &Process) -> bool {
    let (world, node) = (&process.world, &process.world.node);
    let (delay, incarnation) = (process.delay(), node.incarnation.get());
    let admission = node.admission.delay_since(world.now());
    if (delay + admission).is_zero() || world.now() < node.started_at.get() {
        return true;
    }
    let admitted_at = node.admits_until.get().max(world.now()) + admission;
    let wait = admitted_at - world.now();
    if delay.max(wait) > SILENCE_MAX {
        // Those that give up come back in another order.
        world.sleep(SILENCE_MAX).await;
        return false;
    }
    node.admits_until.set(admitted_at);
    world.sleep(wait).await;
    // TCP's handshake and ours take three round trips. The caller spends the last way back.
    for _ in 0..5 {
        world.sleep(process.delay() / 2).await;
    }
    incarnation == node.incarnation.get()
}

/// The two ways along which a session's verbs travel.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Queue {
    /// The session itself.
    Control,
    /// Its channels.
    Data,
}

/// Both ends of a session, and what is on its way between them.
pub(crate) struct Connection {
    pub(super) process: Rc<Process>,
    server_hello: ServerHello,
    pipelines: [Pipeline; 2],
    session_deadline: SessionDeadline,
    pub(super) token: Cell<KeepAliveToken>,
    /// An ack that waits for the next work list.
    pub(super) ack: Cell<KeepAliveToken>,
    /// When the client's end closed.
    pub(super) ended_at: Cell<Option<Time>>,
}

impl Connection {
    fn open(process: &Rc<Process>) -> Rc<Connection> {
        let world = &process.world;
        let (keep_alive, token) = (world.scenario.keep_alive, timestamp(world.now()));
        let connection = Rc::new(Connection {
            process: process.clone(),
            server_hello: world.node.server_hello(world.now(), keep_alive),
            pipelines: Default::default(),
            session_deadline: SessionDeadline::new(token, keep_alive),
            token: Cell::new(token),
            ack: Cell::default(),
            ended_at: Cell::new(None),
        });
        trace!(world, process, "opens a session");

        extend(&process.link_troubled_until, process.stalled_until.take().min(world.now()));

        let mut connections = process.connections.borrow_mut();
        connections.retain(|earlier| earlier.strong_count() > 0);
        for earlier in connections.iter().filter_map(|at| at.upgrade()).filter(|_| keep_alive) {
            earlier.session_deadline.cut();
        }
        connections.push(Rc::downgrade(&connection));

        for queue in [Queue::Control, Queue::Data] {
            let connection = connection.clone();
            world.spawn(async move { connection.pipelines[queue as usize].run(&connection).await });
        }
        process.spawn(connection.clone().end_on_silence());
        connection
    }

    pub(super) fn world(&self) -> &Rc<World> {
        &self.process.world
    }

    /// Makes the network deliver nothing that is sent on a queue from now on, until then.
    pub fn hold(&self, queue: Queue, until: Time) {
        extend(&self.pipelines[queue as usize].held_until, until);
    }

    /// Sends a list on a channel. All of the session's channels are one queue here, so a delay
    /// holds all of them up.
    pub fn post_on_channel(
        &self,
        work: WorkList,
        revoked: Rc<Cell<bool>>,
    ) -> impl Future<Output = Result<Replies, InDoubt>> + use<'_> {
        self.check(&work);
        self.pipelines[Queue::Data as usize].post(self, work, Some(revoked))
    }

    fn check(&self, work: &WorkList) {
        for &verb in work.verbs() {
            if let Err(what) = self.world().node.check(verb, work.labels() == ["format"]) {
                self.world().fail("bad_verb", format!("{verb:?} of {} {what}", self.process));
            }
        }
    }

    /// Whether the client's end is open.
    pub fn is_open(&self) -> bool {
        self.ended_at.get().is_none()
    }

    /// Whether the node still executes its verbs.
    pub(super) fn is_served(&self) -> bool {
        let world = self.world();
        let early = if world.scenario.rdma { ms(50) } else { ms(0) };
        self.server_hello.incarnation == world.node.incarnation.get()
            && !self.session_deadline.is_dead(timestamp(world.now() + early).0)
    }

    pub(super) fn hear_ack(&self, ack: KeepAliveToken) {
        if self.is_served() {
            self.session_deadline.ack(ack, timestamp(self.world().now()).0);
        }
    }

    /// Closes the client's end. What is in the network may still arrive.
    pub fn end(&self) {
        if self.is_open() {
            self.ended_at.set(Some(self.world().now()));
            self.process.session_ended_at.set(self.world().now());
            let control = &self.pipelines[Queue::Control as usize];
            if !self.server_hello.keep_alive && control.has_unanswered_write(self.world().now()) {
                self.process.commit_broke();
            }
            self.pipelines.iter().for_each(Pipeline::abandon);
        }
    }

    async fn end_on_silence(self: Rc<Self>) {
        let world = self.world();
        let patience = if world.scenario.rdma { ms(950) } else { SILENCE_MAX };
        while self.is_open() {
            let since = self.pipelines[Queue::Control as usize].silent_since(world.now());
            let since = since.unwrap_or(world.now()).max(self.process.life.frozen_until.get());
            if world.now() >= since + patience {
                trace!(world, self.process, "hears nothing, and ends its session");
                self.end();
            }
            world.executor.sleep_until(since + patience).await;
        }
    }
}

/// The node's clock.
pub(super) fn timestamp(time: Time) -> KeepAliveToken {
    KeepAliveToken(time.as_nanos() as u64)
}

/// The client's hold on a connection.
struct Handle(Rc<Connection>);

impl Session for Handle {
    fn server_hello(&self) -> ServerHello {
        self.0.server_hello
    }

    fn post(&self, work: WorkList) -> Pending<'_, Result<Replies, InDoubt>> {
        let connection = &*self.0;
        assert!(
            work.verbs().len() <= WORK_LIST_VERBS_MAX
                && work.payload().len().max(work.reply_len()) <= WORK_LIST_BYTES_MAX,
            "a work list is too large"
        );
        connection.check(&work);
        Box::pin(connection.pipelines[Queue::Control as usize].post(connection, work, None))
    }

    fn token(&self) -> KeepAliveToken {
        self.0.token.get()
    }

    fn ack(&self, token: KeepAliveToken) {
        self.0.ack.update(|waiting| waiting.max(token));
    }

    fn end(&self) {
        self.0.end();
    }
}

impl Drop for Handle {
    fn drop(&mut self) {
        self.0.end();
    }
}
