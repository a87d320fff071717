//! A loaded client's threads, from filling up to going idle.

use std::sync::Barrier;
use std::thread;

use anyhow::{Context, Result};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use super::meter::WORKER_NAME;
use super::notes::Notes;
use super::worker::Worker;
use super::worker_pool::{WorkerPool, spawn};
use super::{Allocator, Assignment, Order, Site};
use crate::record::lives::Stage;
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
    let worker_pool = WorkerPool::new(workload, number);
    // Threads inherit the name, so none of ours can be mistaken for the allocator's at any moment.
    rustix::thread::set_name(WORKER_NAME)?;
    let filled = Barrier::new(workload.clients.threads as usize);
    let live = |thread| {
        // On Linux this is the calling thread's alone, and lowering it needs no right.
        _ = rustix::process::nice(workload.clients.nice.into());
        let mut worker = Worker::new(site, &worker_pool, thread);
        if agent.assignment.start.is_none() {
            let mut fill = || worker.fill();
            let filled = if thread == 0 { agent.pass(Stage::Fill, fill) } else { fill() };
            filled.unwrap_or_else(|error| agent.fail(&error));
        }
        filled.wait();
        if thread == 0 {
            site.recorder.find_threads();
            agent.await_start().unwrap_or_else(|error| agent.fail(&error));
        }
        worker.work();
        worker
    };
    let workers = thread::scope(|scope| {
        let spawn = |thread| spawn(site, scope, move || live(thread));
        let siblings: Vec<_> = (1..workload.clients.threads).map(spawn).collect();
        let mut workers = vec![live(0)];
        workers.extend(
            siblings.into_iter().map(|sibling| sibling.join().expect("workers do not panic")),
        );
        workers
    });
    idle(site, workers)
}

/// Plays a client that starts while the load runs, and soon ends.
pub(super) fn work_briefly<A: Allocator>(site: Site<'_, A>) -> Result<()> {
    let Assignment { workload, client, start, .. } = &site.agent.assignment;
    let brief = workload.clients.brief.context("the workload has no brief clients")?;
    let start = start.context("a brief client starts during the load")?;
    site.agent.start.get_or_init(|| start);
    let worker_pool = WorkerPool::new(workload, client % workload.clients.count);
    let mut worker = Worker::new(site, &worker_pool, 0);
    worker.work_briefly(brief.life_s);
    worker.return_all();
    Ok(())
}

/// Plays the client that holds every page of the full servers.
pub(super) fn hoard<A: Allocator>(site: Site<'_, A>) -> Result<()> {
    let worker_pool = WorkerPool::new(&site.agent.assignment.workload, 0);
    let mut worker = Worker::new(site, &worker_pool, 0);
    worker.hoard()?;
    site.agent.await_start()?;
    site.recorder.tick_until(site.agent.end() + 0.01);
    site.recorder.add(&mut Notes::default());
    idle(site, vec![worker])
}

/// Obeys the orders that follow the load, and then returns every page.
fn idle<A: Allocator>(site: Site<'_, A>, mut workers: Vec<Worker<'_, A>>) -> Result<()> {
    let Site { agent, .. } = site;
    if agent.assignment.workload.drain {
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
