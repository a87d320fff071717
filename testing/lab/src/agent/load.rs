//! A loaded client's threads, from filling up to going idle.

use std::sync::{Barrier, Mutex};
use std::thread;

use anyhow::Result;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use super::meter::WORKER_NAME;
use super::worker::Worker;
use super::worker_pool::{WorkerPool, spawn};
use super::{Allocator, Order, Site};
use crate::workload::Clients;

/// Confines a busy client to a few cores. Threads that start later inherit that, the library's too.
pub(super) fn confine(clients: &Clients, number: u32) -> Result<()> {
    let Some(busy) = clients.busy.filter(|busy| number < busy.clients) else { return Ok(()) };
    let (allowed, mut own) = (sched_getaffinity(None)?, CpuSet::new());
    let cores = (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).cycle();
    cores
        .skip((number * busy.cores) as usize)
        .take(busy.cores as usize)
        .for_each(|core| own.set(core));
    Ok(sched_setaffinity(None, &own)?)
}

/// Plays the workload's client with this number. The main thread is one of the workers: with the
/// library's own thread, 640 clients of 48 workers then fit under the usual `kernel.pid_max`.
pub(super) fn work<A: Allocator>(site: Site<'_, A>, number: u32) -> Result<()> {
    let (agent, workload) = (site.agent, &site.agent.assignment.workload);
    let worker_pool = WorkerPool {
        number,
        deck: workload.load.deck(workload.seed),
        handed_over: Mutex::default(),
    };
    // Threads inherit the name, so none of ours can be mistaken for the allocator's at any moment.
    rustix::thread::set_name(WORKER_NAME)?;
    let filled = Barrier::new(workload.clients.threads as usize);
    let live = |thread| {
        // On Linux this is the calling thread's alone, and lowering it needs no right.
        _ = rustix::process::nice(workload.clients.nice.into());
        let mut worker = Worker::new(site, &worker_pool, thread);
        if agent.assignment.start.is_none() {
            worker.fill().unwrap_or_else(|error| agent.fail(&error));
        }
        filled.wait();
        if thread == 0 {
            site.recorder.find_threads();
            agent.await_start().unwrap_or_else(|error| agent.fail(&error));
        }
        worker.work();
        worker
    };
    let mut workers = thread::scope(|scope| {
        let spawn = |thread| spawn(site, scope, move || live(thread));
        let siblings: Vec<_> = (1..workload.clients.threads).map(spawn).collect();
        let mut workers = vec![live(0)];
        workers.extend(
            siblings.into_iter().map(|sibling| sibling.join().expect("workers do not panic")),
        );
        workers
    });
    if workload.drain {
        workers.iter_mut().for_each(Worker::settle);
    }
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
