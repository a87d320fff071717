//! The run for promise 7: a drain, the wardens' absence, and the loss of a rack and of servers.
//!
//! A repair is seen from outside. Each rack in turn is frozen, and everything must still be read.

use std::fs;
use std::os::fd::AsRawFd;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread;

use anyhow::{Result, ensure};
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, Signal, pidfd_getfd, pidfd_open};

use super::{DIRECTOR, World, wait};
use crate::changes::client::stock::Stock;
use crate::changes::record::{Call, Event, REPAIR, Record, SECOND, SERVERS, Time, What, now};
use crate::process::{FIRST_WARDEN, Process};

const CLIENTS: usize = 4;
const DRAINS_MAX: usize = 10;
const RACKS: [&[usize]; 4] = [&[0, 1], &[2], &[3], &[4]];

pub fn play(directory: &Path, seed: u64) -> Result<Record> {
    let world = World::blank(directory, seed, CLIENTS, true, ("changes", SERVERS))?;
    let wardens = (0..3).map(|number| warden(world, number)).collect::<Result<_>>()?;
    world.format(seed)?;
    declare_racks(world)?;
    let client = crate::changes::client::connect(&world.path("pool.toml"), DIRECTOR)?.into();
    let stock = Stock::fill(&client, directory, DIRECTOR)?;
    let mut script = Script { world, wardens, stock: &stock };
    thread::scope(|scope| {
        for task in [Stock::read_any, Stock::read_pair, Stock::replace_parcel, Stock::grow_stream] {
            let (stock, seed) = (&stock, fastrand::u64(..));
            scope.spawn(move || {
                fastrand::seed(seed);
                while !world.calm.load(SeqCst) {
                    task(stock);
                }
            });
        }
        // A free waits for a silent copy, so it takes many threads to have frees race a repair.
        for _ in 0..32 {
            scope.spawn(|| while stock.free_one() || !world.calm.load(SeqCst) {});
        }
        world.under_storms(&[World::strike_client], || script.run());
    });
    let _wardens = script.wardens;
    drop(stock);
    let client = std::sync::Arc::into_inner(client).expect("the streams are closed");
    world.end(client)
}

pub(super) fn warden(world: &World, number: usize) -> Result<Process> {
    let listen = crate::process::address(FIRST_WARDEN + number);
    let mut command = world.keelring(&format!("warden --listen {listen} --dir"))?;
    Process::spawn(command.arg(world.path(&format!("warden{number}"))))
}

/// A server is added without a rack, so the leader needs a moment to part the copies that share one.
fn declare_racks(world: &World) -> Result<()> {
    for (rack, servers) in RACKS.iter().enumerate() {
        servers.iter().try_for_each(|n| world.command(&format!("server rack {n} rack-{rack}")))?;
    }
    wait(3.0);
    Ok(())
}

/// What a child has sent on its open TCP connections.
fn bytes_sent(child: &Process) -> Option<u64> {
    let process = pidfd_open(Pid::from_child(&child.0), PidfdFlags::empty()).ok()?;
    let each = fs::read_dir(format!("/proc/{}/fd", child.0.id())).ok()?.filter_map(|entry| {
        let number = entry.ok()?.file_name().to_str()?.parse().ok()?;
        let socket = pidfd_getfd(&process, number, PidfdGetfdFlags::empty()).ok()?;
        // `struct tcp_info`, as far as `tcpi_bytes_acked`.
        let (mut info, mut len) = ([0u64; 16], 128);
        let (socket, into) = (socket.as_raw_fd(), info.as_mut_ptr().cast());
        // SAFETY: the call writes at most `len` bytes, which is the size of `info`.
        unsafe { libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, into, &mut len) };
        Some(info[15])
    });
    Some(each.sum())
}

/// Drains and removes a server while leaders are killed, and adds it again with a new region.
pub(super) fn replace(world: &World, wardens: &mut Vec<Process>, server: usize) -> Result<()> {
    let is_done = AtomicBool::new(false);
    let from = thread::scope(|scope| {
        let removal = scope.spawn(|| {
            let removed = world.remove(server, || Ok(()));
            is_done.store(true, SeqCst);
            removed
        });
        kill_movers(world, wardens, || is_done.load(SeqCst))?;
        removal.join().expect("the removal panicked")
    })?;
    world.add_again(server, from)
}

/// All moved bytes pass through the leader. So a warden that suddenly sends a MiB is in the
/// middle of a move. The first is killed at once, and its successor at some later step.
fn kill_movers(
    world: &World,
    wardens: &mut Vec<Process>,
    is_over: impl Fn() -> bool,
) -> Result<()> {
    let mut delays = vec![0.3 * fastrand::f64(), 0.0];
    while let Some(&delay) = delays.last().filter(|_| !is_over()) {
        let before: Vec<_> = wardens.iter().map(bytes_sent).collect();
        let mover = (0..50).find_map(|_| {
            wait(0.004);
            (0..3).find(|&n| bytes_sent(&wardens[n]) > before[n].map(|b| b + (1 << 20)))
        });
        let Some(number) = mover else { continue };
        wait(delay);
        drop(wardens.remove(number));
        world.note(What::MoverKilled, now(), now());
        world.say(&format!("warden {number} was killed {delay:.3} s into a move"));
        wardens.insert(number, warden(world, number)?);
        delays.pop();
    }
    Ok(())
}

struct Script<'a> {
    world: &'static World,
    wardens: Vec<Process>,
    stock: &'a Stock<'a>,
}

impl Script<'_> {
    fn run(&mut self) -> Result<()> {
        self.world.start_clients()?;
        wait(3.0);
        // A move can begin and end between two looks at the wardens, so it may take several drains to interrupt one.
        for _ in 0..DRAINS_MAX {
            replace(self.world, &mut self.wardens, fastrand::usize(..4))?;
            declare_racks(self.world)?;
            if self.has_killed_a_mover() {
                break;
            }
        }
        self.stop_wardens()?;
        self.lose_rack()?;
        self.silence(fastrand::usize(2..5))?;
        self.world.lose_memory(fastrand::usize(..5), true)?;
        self.await_repair(now() - 3 * SECOND, 6, &[])?;
        self.stop_wardens()?;
        ensure!(self.has_killed_a_mover(), "no move was interrupted");
        Ok(())
    }

    fn has_killed_a_mover(&self) -> bool {
        self.world.notes.lock().unwrap().iter().any(|note| note.what == What::MoverKilled)
    }

    /// A new client, which knows nothing of any move, reads everything without the wardens.
    fn stop_wardens(&mut self) -> Result<()> {
        self.wardens.clear();
        let from = now();
        wait(1.0);
        self.stock
            .read_as(&crate::changes::client::connect(&self.world.path("pool.toml"), DIRECTOR)?)?;
        self.world.note(What::NoWardens, from, now());
        self.wardens = (0..3).map(|number| warden(self.world, number)).collect::<Result<_>>()?;
        self.world.check_parcels(self.stock.client, false).map(drop)
    }

    fn lose_rack(&mut self) -> Result<()> {
        let (world, rack, from) = (self.world, RACKS[0], now());
        for &server in rack {
            *world.nodes[server].lock().unwrap() = None;
            fs::remove_file(world.region(server))?;
        }
        kill_movers(world, &mut self.wardens, || now() > from + 22 * SECOND)?;
        self.await_repair(from, 25, rack)?;
        rack.iter().for_each(|&server| world.note(What::MemoryLost(server), from, now()));
        world.check_parcels(self.stock.client, false)?;
        rack.iter().try_for_each(|n| world.command(&format!("server drain {n}")))?;
        rack.iter()
            .try_for_each(|n| world.command(&format!("server remove {n} --force --stopped")))?;
        for &server in rack {
            *world.nodes[server].lock().unwrap() = Some(world.node(server)?);
            world.command(&format!("server add {} {}", world.addresses[server], world.shape()))?;
        }
        declare_racks(world)
    }

    /// The server comes back with copies that were replaced, and with those of freed parcels.
    fn silence(&mut self, server: usize) -> Result<()> {
        let (world, from) = (self.world, now());
        *world.nodes[server].lock().unwrap() = None;
        let sees_the_loss = !self.inspect(&[server])?;
        self.await_repair(from, 17, &[server])?;
        world.note(What::NodeKilled(server), from, now());
        *world.nodes[server].lock().unwrap() = Some(world.node(server)?);
        ensure!(sees_the_loss, "an inspection passed before any repair could have begun");
        self.stock.read_as(&crate::changes::client::connect(&world.path("pool.toml"), DIRECTOR)?)
    }

    /// Inspects from `first` seconds after a loss, until that succeeds or the repair is late.
    fn await_repair(&self, loss: Time, first: Time, absent: &[usize]) -> Result<()> {
        let (mut next, last) = (loss + first * SECOND, loss + REPAIR - SECOND / 2);
        loop {
            wait((next - now()).max(0) as f64 / SECOND as f64);
            if self.inspect(absent)? || now() > last {
                self.world.note(What::CopiesLost, loss, now());
                return Ok(());
            }
            next = last.min(now() + 5 * SECOND);
        }
    }

    /// Whether everything has a copy outside each rack.
    fn inspect(&self, absent: &[usize]) -> Result<bool> {
        let (world, asked) = (self.world, now());
        for rack in RACKS.into_iter().filter(|rack| *rack != absent) {
            let mut nodes: Vec<_> = rack.iter().map(|&n| world.nodes[n].lock().unwrap()).collect();
            let mut signal = |signal| {
                nodes.iter_mut().flat_map(|node| node.as_mut()).try_for_each(|node| {
                    let ended = node.0.try_wait()?;
                    ensure!(ended.is_none(), "a node of {rack:?} ended by itself: {ended:?}");
                    node.signal(signal)
                })
            };
            let from = now();
            signal(Signal::STOP)?;
            let is_whole = self.stock.is_readable();
            rack.iter().for_each(|&server| world.note(What::NodePaused(server), from, now()));
            signal(Signal::CONT)?;
            if !is_whole {
                world.say(&format!("without the servers {rack:?}, something cannot be read"));
                return Ok(false);
            }
        }
        world.say("everything has two copies");
        self.stock.worker.save(&[Event::new(DIRECTOR, Call::Inspected, 0, asked)]);
        Ok(true)
    }
}
