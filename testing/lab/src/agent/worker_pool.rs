//! A loaded client's threads, from filling up to going idle.

use std::sync::Barrier;
use std::thread;

use anyhow::{Context, Result};

use super::worker::Worker;
use super::{Allocator, Order, Site};

/// Thirty thousand threads must fit in memory, and a worker calls nothing deep.
const STACK_BYTES: usize = 256 << 10;

/// Plays the workload's client with this number. The main thread is one of the workers: with the
/// library's own thread, 640 clients of 48 workers then fit under the usual `kernel.pid_max`.
pub(super) fn work<A: Allocator>(site: Site<'_, A>, number: u32) -> Result<()> {
    let (agent, workload) = (site.agent, &site.agent.assignment.workload);
    let deck = workload.load.deck(workload.seed);
    let filled = Barrier::new(workload.clients.threads as usize);
    let live = |thread| {
        // On Linux this is the calling thread's alone, and lowering it needs no right.
        _ = rustix::process::nice(workload.clients.nice().into());
        let mut worker = Worker::new(site, &deck, number, thread);
        if !agent.assignment.replaces {
            worker.fill().unwrap_or_else(|error| agent.fail(&error));
        }
        filled.wait();
        if thread == 0 {
            agent.await_start().unwrap_or_else(|error| agent.fail(&error));
        }
        worker.work();
        worker
    };
    let mut workers = thread::scope(|scope| {
        let spawn = |thread| {
            let spawned = thread::Builder::new()
                .stack_size(STACK_BYTES)
                .spawn_scoped(scope, move || live(thread));
            let remedy =
                "cannot start a worker thread; use fewer, or see kernel.pid_max and `ulimit -u`";
            spawned.context(remedy).unwrap_or_else(|error| agent.fail(&error))
        };
        let siblings: Vec<_> = (1..workload.clients.threads).map(spawn).collect();
        let mut workers = vec![live(0)];
        workers.extend(
            siblings.into_iter().map(|sibling| sibling.join().expect("workers do not panic")),
        );
        workers
    });
    workers.iter_mut().for_each(Worker::settle);
    site.recorder.flush();
    agent.idle(|order| {
        if let Order::Reaffirm = order {
            let mut tried = Vec::new();
            workers.iter_mut().try_for_each(|worker| worker.reaffirm(&mut tried))?;
            site.recorder.flush();
        } else {
            workers.iter_mut().any(Worker::return_one);
        }
        Ok(())
    })?;
    workers.iter_mut().for_each(Worker::return_all);
    Ok(())
}
