//! What each kind of fault does.

use std::rc::Rc;
use std::time::Duration;

use keelring_protocol::base::timing::RENEWAL;
use keelring_verbs::{SHORTAGE_MAX, SILENCE_MAX};

use crate::actors::{fleet, wardens};
use crate::base::executor::{extend, ms};
use crate::base::trace::trace;
use crate::machines::link::Queue;
use crate::machines::process::Process;
use crate::world::World;
use crate::world::failpoints::Failpoint;
use crate::world::injection::{Injection, Kind};

/// How long a lost packet stalls a queue on Soft-RoCE, and on a ConnectX.
const RESEND: Duration = ms(134);
const RETRANSMISSION: Duration = ms(537);

/// Slow round trips, in milliseconds. A session ends when one takes a second.
const ROUND_TRIPS: [u64; 8] = [50, 210, 350, 500, 550, 900, 1_200, 3_000];

/// Makes a fault befall a process. `world` is any world of the pool.
pub(crate) fn inject(world: &World, injection: Injection, victim: &Rc<Process>) {
    let Injection { kind, span } = injection;
    trace!(victim.env, victim, "*** {kind:?} for {span:.3?}");
    world.count_fault(Kind::ALL[kind as usize].1);
    // What befalls a process does so on every server. A link or a server suffers alone.
    match kind {
        Kind::Crash | Kind::Pause | Kind::Close => {
            victim.facets().iter().for_each(|facet| land(&world.of(facet), injection, facet));
        }
        _ => land(&world.of(victim), injection, victim),
    }
    if victim.is_leader() {
        wardens::struck(&world.of(victim), injection);
    }
}

fn land(world: &Rc<World>, injection: Injection, victim: &Rc<Process>) {
    let Injection { kind, span } = injection;
    let now = world.now();
    if victim.reclaimed_at.get().is_some_and(|at| now < at + ms(50)) {
        world.count_fault(if kind == Kind::Crash { "adopter_death" } else { "adopter_struck" });
        world.checker(|checker| checker.reclaimer_struck(victim));
    }
    match kind {
        Kind::Crash => victim.kill(),
        Kind::MassCrash => {
            world.processes.take().iter().flat_map(|at| at.facets()).for_each(|at| at.kill());
        }
        Kind::Pause => {
            victim.pauses.borrow_mut().push(now..now + span);
            extend(&victim.life.frozen_until, now + span);
            world.checker(|checker| checker.paused(world, span));
        }
        Kind::Close => world.client(victim).iter().for_each(|client| world.close(client)),
        Kind::CutRequests | Kind::CutReplies | Kind::CutBoth => {
            let span = span + world.rng.up_to(RESEND);
            // A cut cannot be extended: what it holds back is already due at its end.
            if kind != Kind::CutReplies && now >= victim.requests_cut.until() {
                victim.requests_cut.begin(now, span);
            }
            if kind != Kind::CutRequests && now >= victim.replies_cut.until() {
                victim.replies_cut.begin(now, span);
            }
            victim.cut_off(now + span);
        }
        Kind::Flap => flap(world, victim, span),
        Kind::Reset | Kind::Stall | Kind::StallData => {
            for connection in victim.connections.borrow().iter().filter_map(|at| at.upgrade()) {
                connection.hold(Queue::Data, now + span);
                if kind != Kind::StallData {
                    connection.hold(Queue::Control, now + span);
                }
                match kind {
                    Kind::Reset => connection.end(),
                    // A stalled channel excuses nothing.
                    Kind::StallData => {}
                    _ if connection.is_open() => extend(&victim.stalled_until, now + span),
                    _ => {}
                }
            }
            extend(&victim.link_troubled_until, now);
            if kind == Kind::Stall {
                // The client's next renewal goes unanswered, and it opens a new session.
                victim.cuts.borrow_mut().push(now..now + span.min(RENEWAL + SILENCE_MAX));
            }
        }
        Kind::ServerPause => world.node.away.begin(now, span),
        Kind::ServerDeaf => admit_nobody(world, span),
        Kind::ServerRestart => world.node.restart(now, span),
        Kind::ServerBlank => restart_blank(world, span),
        Kind::ServerRollback => roll_back(world, span),
        // A second mistake could add up to more than a client waits for.
        Kind::ServerMisplaced if !world.node.misplaced.until().is_zero() => {}
        Kind::ServerMisplaced => {
            world.node.restart(now, span);
            world.node.misplaced.begin(now, span);
        }
        Kind::Retransmission => {
            for connection in victim.connections.borrow().iter().filter_map(|at| at.upgrade()) {
                connection.hold(Queue::Control, now + RETRANSMISSION);
            }
            victim.cut_off(now + RETRANSMISSION);
        }
        Kind::SlowLink => slow_link(victim, ms(world.rng.pick(&ROUND_TRIPS)), span),
        Kind::SlowServer => world.node.slow.begin(now, ms(world.rng.pick(&ROUND_TRIPS)), span),
        Kind::ServerCrashLoop => {
            let [up, down] = [(); 2].map(|()| ms(world.rng.pick(&[1, 10, 100, 700])));
            crash_loop(world, up, down, span);
        }
        Kind::SlowAdmission => {
            world.node.restart(now, ms(0));
            slow_admission(world, world.rng.up_to(ms(400)), span);
        }
    }
}

/// A node that knows that it keeps clients out ends all its sessions after a while, as the real one does.
fn admit_nobody(world: &Rc<World>, span: Duration) {
    world.node.deaf.begin(world.now(), span);
    let (world, left) =
        (world.clone(), SHORTAGE_MAX.saturating_sub(world.node.deaf.age(world.now())));
    if left < span && world.scenario.has_running_node() {
        world.clone().spawn(async move {
            world.sleep(left).await;
            for process in world.processes.borrow().iter() {
                let connections = process.connections.borrow();
                connections.iter().filter_map(|at| at.upgrade()).for_each(|at| at.supersede());
            }
        });
    }
}

fn flap(world: &Rc<World>, victim: &Rc<Process>, span: Duration) {
    let (world, until) = (world.clone(), world.now() + span);
    victim.cut_off(until);
    let victim = victim.clone();
    world.clone().spawn(async move {
        while world.now() < until && !victim.life.is_dead() {
            // One of its next work lists is cut somewhere.
            let injection = Injection { kind: Kind::Reset, span: world.rng.up_to(ms(300)) };
            world.failpoints.disarm(&victim);
            world
                .failpoints
                .arm(Failpoint::after(world.rng.within(0..=30), injection).only_for(&victim));
            world.sleep(world.rng.up_to(ms(200))).await;
        }
        world.failpoints.disarm(&victim);
    });
}

pub(crate) fn slow_link(victim: &Process, round_trip: Duration, span: Duration) {
    victim.slow_link.begin(victim.env.now(), round_trip, span);
    extend(&victim.link_troubled_until, victim.slow_link.until());
}

/// Makes the node take `each` to let a client in.
pub(crate) fn slow_admission(world: &World, each: Duration, span: Duration) {
    world.node.admission.begin(world.now(), each, span);
}

pub(crate) fn crash_loop(world: &Rc<World>, up: Duration, down: Duration, span: Duration) {
    let (world, until) = (world.clone(), world.now() + span);
    extend(&world.node.crash_loops_until, until);
    world.clone().spawn(async move {
        while world.now() < until {
            world.node.restart(world.now(), down);
            world.sleep(down + up).await;
        }
    });
}

/// Reboots the node's machine.
pub(crate) fn restart_blank(world: &World, downtime: Duration) {
    world.node.boot.update(|boot| boot + 1);
    world.node.restart(world.now(), downtime);
    world.node.memory.borrow_mut().fill(0);
    world.node.rests.take();
    world.checker(|checker| checker.replaced(world.now(), false));
}

/// Puts an older copy in the place of the node's memory. A copy has only the start of each page.
pub(crate) fn restore(world: &World, copy: Vec<u8>) {
    world.node.memory.replace(copy);
    world.node.rests.take();
    world.node.changed.set(true);
    world.checker(|checker| checker.replaced(world.now(), true));
    world.checker(|checker| checker.stepped(&world.env, None));
}

/// Restores the whole machine. The hypervisor says so, and the node stops before its next reply.
pub(crate) fn restore_machine(world: &World, copy: Vec<u8>) {
    restore(world, copy);
    // The planted bug must be caught by what a client sees, and not by this flag.
    world.node.has_stopped.set(true);
    if !keelring_protocol::planted!("node-ignores-the-hypervisor") {
        world.node.restart(world.now(), Duration::from_secs(86_400));
    }
}

/// A real node refuses to vouch for a copy. This one is fooled, to try the clients' own defence.
fn roll_back(world: &Rc<World>, span: Duration) {
    let (world, copy) = (world.clone(), world.node.memory.borrow().clone());
    extend(&world.node.last_arrival, world.now() + span);
    world.clone().spawn(async move {
        world.sleep(span).await;
        trace!(world, "server", "*** restarts from the copy");
        world.node.restart(world.now(), world.rng.up_to(ms(100)));
        restore(&world, copy);
        // A newcomer has nothing by which to notice.
        world.executor.sleep_until(world.node.away.until()).await;
        if world.rng.percent(50) {
            fleet::start_client(&world);
        }
    });
}
