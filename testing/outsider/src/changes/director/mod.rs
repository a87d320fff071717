//! Starts a pool, and runs the faults and the operator's script side by side.

pub mod copies;
pub mod upgraded;

use std::collections::HashSet;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU16, Ordering::SeqCst};
use std::time::Duration;
use std::{env, thread};

use anyhow::{Result, bail, ensure};
use keelring::admin::Geometry;
use keelring::{Error, ParcelError, Pool};
use rustix::process::Signal;

use crate::api::{Client, Group, Listed};
use crate::changes::client::{self, Worker};
use crate::changes::record::{
    Call, NEVER, Note, PAGES, Record, SECOND, SERVERS, Time, What, now, read_events,
};
use crate::process::{FIRST_WARDEN, Process, address};
use crate::proxy::{Cut, Proxy};

const CLIENTS: usize = 12;
const WARDENS: usize = 3;
/// The clients in the first places reach the first four servers through proxies.
const PROXIED: usize = 3;
const SEATS: u32 = 256;
const SLOTS: u32 = 4096;
/// The number under which the director records its own calls.
const DIRECTOR: u16 = 9999;

fn pause(process: &mut Process, seconds: f64) -> Result<()> {
    process.signal(Signal::STOP)?;
    wait(seconds);
    process.signal(Signal::CONT)
}

fn wait(seconds: f64) {
    thread::sleep(Duration::from_secs_f64(seconds));
}

type Storm = fn(&World) -> Result<()>;

struct World {
    /// Whether this is the run for promise 7, in which the parcel tables grow.
    copies: bool,
    directory: PathBuf,
    began: Time,
    addresses: Vec<String>,
    proxies: Vec<Proxy>,
    /// Whoever has a process's lock may harm it.
    nodes: Vec<Mutex<Option<Process>>>,
    clients: Vec<Mutex<Option<(u16, Process)>>>,
    started: AtomicU16,
    calm: AtomicBool,
    notes: Mutex<Vec<Note>>,
    failures: Mutex<Vec<String>>,
}

pub fn play(directory: &Path, seed: u64) -> Result<Record> {
    let world = World::blank(directory, seed, CLIENTS, false, ("changes", 4))?;
    let mut wardens = (0..WARDENS).map(|n| copies::warden(world, n)).collect::<Result<Vec<_>>>()?;
    world.format(seed)?;
    // The last warden comes and goes from now on.
    wardens.pop();
    world.start_clients()?;
    let own = Client::open(world.path("pool.toml"))?;
    wait(3.0);
    let storms = [
        World::strike_client,
        World::strike_client,
        World::strike_node,
        World::strike_warden,
        World::next_group,
    ];
    world.under_storms(&storms, || world.operate(&own));
    world.end(own)
}

/// Keeps the pool nearly dry for 15 s, so that each page that comes back is used again at once.
fn hoard(own: &Client) {
    let (mut pages, end) = (vec![], now() + 15 * SECOND);
    while now() < end {
        let _ = own.grab_up_to(4096, Duration::from_millis(60), &mut pages);
        pages.truncate(65_000);
        wait(0.01);
    }
}

impl World {
    fn format(&self, seed: u64) -> Result<()> {
        self.command(&format!("format {} --shuffle {seed}", self.shape()))
    }

    /// Starts the first servers of a pool of this name.
    fn blank(
        directory: &Path,
        seed: u64,
        clients: usize,
        copies: bool,
        (name, first): (&str, usize),
    ) -> Result<&'static World> {
        let addresses: Vec<_> = (0..SERVERS).map(address).collect();
        let world: &'static World = Box::leak(Box::new(World {
            directory: directory.into(),
            copies,
            began: now(),
            proxies: addresses[..4].iter().cloned().map(Proxy::start).collect::<Result<_, _>>()?,
            addresses,
            nodes: (0..SERVERS).map(|_| Mutex::default()).collect(),
            clients: (0..clients).map(|_| Mutex::default()).collect(),
            started: AtomicU16::new(0),
            calm: AtomicBool::new(false),
            notes: Mutex::default(),
            failures: Mutex::default(),
        }));
        fastrand::seed(seed);
        let mut pool = Pool::new(name, world.addresses[..first].to_vec());
        pool.wardens.addresses.extend((0..WARDENS).map(|number| address(FIRST_WARDEN + number)));
        pool.save(world.path("pool.toml"))?;
        world.copy_pool_file()?;
        File::create(world.path("board"))?;
        File::create(world.path("group"))?.set_len(1)?;
        for server in 0..first {
            *world.nodes[server].lock().unwrap() = Some(world.node(server)?);
        }
        Ok(world)
    }

    fn start_clients(&self) -> Result<()> {
        for (place, member) in self.clients.iter().enumerate() {
            *member.lock().unwrap() = Some(self.client(place)?);
        }
        Ok(())
    }

    fn under_storms(&'static self, storms: &[Storm], script: impl FnOnce() -> Result<()>) {
        let (done, ended) = std::sync::mpsc::channel();
        for &storm in storms {
            let (done, seed) = (done.clone(), fastrand::u64(..));
            thread::spawn(move || {
                fastrand::seed(seed);
                while !self.calm.load(SeqCst) {
                    storm(self).unwrap_or_else(|error| self.fail(format!("a fault: {error:#}")));
                }
                done.send(()).expect("the director waits");
                loop {
                    thread::park(); // Its children would end with it.
                }
            });
        }
        script().unwrap_or_else(|error| self.fail(format!("the operator: {error:#}")));
        self.calm.store(true, SeqCst);
        ended.iter().take(storms.len()).for_each(drop);
    }

    /// Takes the census, stops the servers, and gathers the record.
    fn end(&self, own: Client) -> Result<Record> {
        self.finish(own).unwrap_or_else(|error| self.fail(format!("the census: {error:#}")));
        for server in 0..SERVERS {
            *self.nodes[server].lock().unwrap() = None;
            let _ = fs::remove_file(self.region(server));
        }

        let events = read_events(&self.directory)?;
        let notes = self.notes.lock().unwrap().clone();
        let lines = notes.iter().map(|note| format!("{:?} {} {}\n", note.what, note.from, note.to));
        fs::write(
            self.path("notes"),
            format!("Began {}\n", self.began) + &lines.collect::<String>(),
        )?;
        let failures = self.failures.lock().unwrap().clone();
        Ok(Record { copies: self.copies, began: self.began, events, notes, failures })
    }

    fn shape(&self) -> String {
        let table = if self.copies { String::new() } else { format!(" --parcel-slots {SLOTS}") };
        format!("--pages {PAGES} --seats {SEATS} --lease-s 4{table}")
    }

    fn path(&self, name: &str) -> PathBuf {
        self.directory.join(name)
    }

    fn region(&self, server: usize) -> PathBuf {
        self.path(&format!("region{server}"))
    }

    fn note(&self, what: What, from: Time, to: Time) {
        self.notes.lock().unwrap().push(Note { what, from, to });
    }

    fn say(&self, text: &str) {
        println!("{:7.2} {text}", (now() - self.began) as f64 / SECOND as f64);
    }

    fn fail(&self, text: String) {
        self.say(&text);
        self.failures.lock().unwrap().push(text);
    }

    fn copy_pool_file(&self) -> Result<()> {
        let mut pool = Pool::load(self.path("pool.toml"))?;
        for (server, proxy) in pool.servers.iter_mut().zip(&self.proxies) {
            server.clone_from(&proxy.address);
        }
        Ok(pool.save(self.path("proxied.toml"))?)
    }

    fn keelring(&self, words: &str) -> Result<Command> {
        let log = File::options().create(true).append(true).open(self.path("log"))?;
        let mut command = Command::new(env::current_exe()?.with_file_name("keelring"));
        command.args(words.split(' ')).env("KEELRING_POOL", self.path("pool.toml"));
        command.env("STATE_DIRECTORY", self.path("state"));
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        Ok(command)
    }

    fn node(&self, server: usize) -> Result<Process> {
        let shape = Geometry::new(PAGES).with_seats(SEATS);
        let size = if self.copies { shape } else { shape.with_parcel_slots(SLOTS) }.region_len();
        let listen = &self.addresses[server];
        let mut command = self.keelring(&format!("memnode --size {size} --listen {listen}"))?;
        Process::spawn_node(command.arg("--region").arg(self.region(server)))
    }

    fn client(&self, place: usize) -> Result<(u16, Process)> {
        let id = self.started.fetch_add(1, SeqCst);
        let pool = self.path(if place < PROXIED { "proxied.toml" } else { "pool.toml" });
        let mut command = Command::new(env::current_exe()?);
        command.args(["changes", "--client", &id.to_string(), "--pool"]).arg(pool);
        command.args(self.copies.then_some("--copies"));
        Ok((id, Process::spawn(&mut command)?))
    }

    fn kill(&self, member: &mut Option<(u16, Process)>) {
        let Some((id, mut process)) = member.take() else { return };
        if let Ok(Some(status)) = process.0.try_wait() {
            self.fail(format!("client {id} ended by itself: {status}"));
        }
        self.note(What::Killed(id), now(), NEVER);
    }

    /// Runs a command until it succeeds, as a fault may be in its way.
    fn command(&self, words: &str) -> Result<()> {
        let end = now() + 45 * SECOND;
        loop {
            let output = self.keelring(words)?.stderr(Stdio::piped()).output()?;
            let error = String::from_utf8_lossy(&output.stderr);
            if output.status.success() {
                self.say(words);
                return Ok(());
            }
            self.say(&format!("  {words}: {}", error.lines().last().unwrap_or_default()));
            ensure!(now() < end, "`{words}` failed for 45 s: {error}");
            wait(0.7);
        }
    }

    /// The same, after a first try that is killed.
    fn interrupted(&self, words: &str) -> Result<()> {
        let mut first = Process::spawn(&mut self.keelring(words)?)?;
        thread::sleep(Duration::from_micros(fastrand::u64(1000..12_000)));
        if first.0.try_wait()?.is_none() {
            self.note(What::CommandKilled, now(), now());
        }
        drop(first);
        self.command(words)
    }

    fn strike_client(&self) -> Result<()> {
        wait(fastrand::f64());
        let place = fastrand::usize(..self.clients.len());
        let Ok(mut member) = self.clients[place].try_lock() else { return Ok(()) };
        let Some((id, process)) = member.as_mut() else {
            *member = Some(self.client(place)?);
            return Ok(());
        };
        let from = now();
        if fastrand::bool() {
            self.kill(&mut member);
            *member = Some(self.client(place)?);
        } else {
            pause(process, [0.3, 1.5, 4.2, 6.0][fastrand::usize(..4)])?;
            self.note(What::Paused(*id), from, now());
        }
        wait(1.0);
        Ok(())
    }

    fn strike_node(&self) -> Result<()> {
        wait(2.0 + 3.0 * fastrand::f64());
        let server = fastrand::usize(..SERVERS);
        let seconds = [0.05, 0.6, 1.5, 5.5][fastrand::usize(..4)];
        if server < self.proxies.len() && fastrand::u8(..5) < 2 {
            return self.cut(server, seconds);
        }
        let Ok(mut node) = self.nodes[server].try_lock() else { return Ok(()) };
        let Some(process) = node.as_mut() else { return Ok(()) };
        let from = now();
        if fastrand::bool() {
            pause(process, seconds)?;
            self.note(What::NodePaused(server), from, from + (seconds * 1e6) as Time);
        } else {
            *node = None;
            wait(seconds);
            self.note(What::NodeKilled(server), from, now());
            *node = Some(self.node(server)?);
        }
        Ok(())
    }

    fn cut(&self, server: usize, seconds: f64) -> Result<()> {
        let mut members: Vec<_> =
            self.clients[..PROXIED].iter().map(|m| m.lock().unwrap()).collect();
        let from = now();
        self.proxies[server].set(fastrand::choice([Cut::Requests, Cut::Replies, Cut::Both]));
        match members[0].as_mut().filter(|_| seconds > 4.0) {
            // A client that is only cut off pleads. This one loses its lease while its bytes are held back.
            Some((id, process)) => {
                pause(process, seconds)?;
                self.note(What::Paused(*id), from, now());
            }
            None => wait(seconds),
        }
        self.proxies[server].set(None);
        for (id, _) in members.iter().filter_map(|member| member.as_ref()) {
            self.note(What::Cut(*id), from, now());
        }
        wait(1.0);
        Ok(())
    }

    fn strike_warden(&self) -> Result<()> {
        let _warden = copies::warden(self, WARDENS - 1)?;
        wait(3.0 + 6.0 * fastrand::f64());
        self.note(What::WardenKilled, now(), now());
        Ok(())
    }

    /// The number of the passing group is the length of a file.
    fn next_group(&self) -> Result<()> {
        wait(7.0);
        let file = File::options().write(true).open(self.path("group"))?;
        let number = file.metadata()?.len();
        self.note(What::GroupLeft(number as u32), now(), NEVER);
        Ok(file.set_len(number + 1)?)
    }

    fn operate(&self, own: &Client) -> Result<()> {
        self.interrupted(&format!("limit {} --client even-*", crate::changes::record::LIMIT))?;
        let from = now();
        self.evict(false)?;
        self.evict(true)?;
        wait(4.0);
        self.note(What::Limited, from, now());
        self.command("limit --unset --client even-*")?;

        let mut node = self.nodes[4].lock().unwrap();
        *node = Some(self.node(4)?);
        drop(node);
        self.interrupted(&format!("server add {} {}", self.addresses[4], self.shape()))?;
        self.command("key add")?;
        self.copy_pool_file()?;
        self.command("key retire")?;
        self.copy_pool_file()?;
        wait(5.0);
        self.retire(own, fastrand::usize(..4))?;
        self.evict(false)?;
        for old in [true, false] {
            self.check_parcels(own, false)?;
            self.lose_memory(fastrand::usize(..SERVERS), old)?;
            wait(8.0);
        }
        self.give_up(fastrand::usize(..SERVERS))?;
        wait(10.0);
        self.evict_in_outage(fastrand::usize(..SERVERS))?;
        hoard(own);
        Ok(())
    }

    /// The node misses the eviction, and comes back while the victim is still writing.
    fn evict_in_outage(&self, server: usize) -> Result<()> {
        let mut node = self.nodes[server].lock().unwrap();
        let from = now();
        *node = None;
        thread::scope(|scope| {
            let eviction = scope.spawn(|| self.evict(false));
            wait(5.5);
            self.note(What::NodeKilled(server), from, now());
            *node = Some(self.node(server)?);
            eviction.join().expect("the eviction panicked")
        })
    }

    /// The victim goes on writing. A frozen one wakes after its pages have moved on.
    fn evict(&self, frozen: bool) -> Result<()> {
        let lock = || self.clients[fastrand::usize(PROXIED..CLIENTS)].lock().unwrap();
        let mut member = std::iter::repeat_with(lock).take(100).find(|member| member.is_some());
        let Some(member) = member.as_deref_mut() else { bail!("no client to evict") };
        let Some((id, process)) = member.as_mut() else { bail!("no client to evict") };
        // A client that has only just started has no seat to lose.
        let (events, end) = (self.path(&format!("{id}.events")), now() + 30 * SECOND);
        while fs::metadata(&events).map_or(0, |file| file.len()) < 100_000 {
            ensure!(now() < end, "client {id} has done nothing for 30 s");
            wait(0.05);
        }
        let from = now();
        if frozen {
            process.signal(Signal::STOP)?;
        }
        let result = self.command(&format!("evict {} --yes", client::name(*id)));
        self.note(What::Evicted(*id), from, if result.is_ok() { now() } else { NEVER });
        if frozen {
            self.note(What::Paused(*id), from, now());
            process.signal(Signal::CONT)?;
        }
        wait(4.0);
        self.kill(member);
        result
    }

    /// Drains and removes a server, and adds it again with a new region.
    fn retire(&self, own: &Client, server: usize) -> Result<()> {
        let from = self.remove(server, || self.check_parcels(own, true).map(drop))?;
        self.add_again(server, from)
    }

    /// Says from when the server was draining.
    fn remove(&self, server: usize, when_refused: impl Fn() -> Result<()>) -> Result<Time> {
        let asked = now();
        self.interrupted(&format!("server drain {server}"))?;
        let from = now();
        // This removal must wait for the holders. If it drops a parcel, the record will show that.
        let remove = format!("server remove {server} --wait-s 6");
        while !self.keelring(&remove)?.status()?.success() {
            self.say(&format!("  {remove}: refused"));
            ensure!(now() < from + 90 * SECOND, "server {server} could not be removed for 90 s");
            when_refused()?;
        }
        self.note(What::Emptied(server), asked, now());
        self.say(&remove);
        Ok(from)
    }

    fn add_again(&self, server: usize, from: Time) -> Result<()> {
        let mut node = self.nodes[server].lock().unwrap();
        *node = None;
        fs::remove_file(self.region(server))?;
        wait(2.0);
        *node = Some(self.node(server)?);
        self.note(What::Draining(server), from, now());
        self.interrupted(&format!("server add {} {}", self.addresses[server], self.shape()))
    }

    /// Restarts a node with its region of three seconds ago, or with none, and formats it later.
    fn lose_memory(&self, server: usize, old: bool) -> Result<()> {
        let mut node = self.nodes[server].lock().unwrap();
        let copy = fs::read(self.region(server))?;
        wait(3.0);
        let from = now();
        *node = None;
        if old {
            fs::write(self.region(server), copy)
        } else {
            fs::remove_file(self.region(server))
        }?;
        *node = Some(self.node(server)?);
        wait(3.0);
        self.note(What::MemoryLost(server), from, now());
        self.command(&format!("format --server {server} {}", self.shape()))
    }

    /// Removes a dead server by force. It comes back with its region, and is added again.
    fn give_up(&self, server: usize) -> Result<()> {
        let mut node = self.nodes[server].lock().unwrap();
        let from = now();
        *node = None;
        self.command(&format!("server drain {server}"))?;
        self.command(&format!("server remove {server} --force --stopped"))?;
        wait(8.0);
        *node = Some(self.node(server)?);
        wait(2.0);
        self.note(What::MemoryLost(server), from, now());
        self.command(&format!("server add {} --force {}", self.addresses[server], self.shape()))
    }

    /// Lists a group. A whole list may be refused only for a server that has lost its memory, and the
    /// parcels that survived must then be listed all the same. With two copies it may not be refused.
    fn list(&self, group: &Group) -> keelring::Result<Vec<Listed>> {
        let has_lost = |server| {
            let notes = self.notes.lock().unwrap();
            !self.copies && notes.iter().any(|note| note.what == What::MemoryLost(server))
        };
        match group.list() {
            Err(Error::Parcel(ParcelError::PartlyLost { server })) if has_lost(server) => {
                group.list_surviving()
            }
            listed => listed,
        }
    }

    /// Reads every parcel that the lasting group lists, and perhaps frees it.
    fn check_parcels(&self, own: &Client, free: bool) -> Result<Vec<u64>> {
        let worker = Worker::new(own, &self.directory, DIRECTOR)?;
        let end = now() + 30 * SECOND;
        let listed = loop {
            match client::join(own, 0).and_then(|group| self.list(&group)) {
                Ok(listed) => break listed,
                Err(error) => ensure!(now() < end, "no list for 30 s: {error}"),
            }
            wait(0.2);
        };
        let each = listed.iter().map(|parcel| {
            let [object, stamp] = bytemuck::pod_read_unaligned::<[u64; 2]>(&parcel.key);
            worker.read_parcel(object, stamp, &parcel.reference, true);
            let _ = free && worker.free(object, &parcel.reference);
            object
        });
        Ok(each.collect())
    }

    /// Kills every client, reads what they left, ends the groups, and drains the pool.
    fn finish(&self, own: Client) -> Result<()> {
        wait(3.0);
        self.clients.iter().for_each(|member| self.kill(&mut member.lock().unwrap()));
        let last = fs::metadata(self.path("group"))?.len();
        self.note(What::GroupLeft(last as u32), now(), NEVER);
        wait(9.0);
        let worker = Worker::new(&own, &self.directory, DIRECTOR)?;
        for object in self.check_parcels(&own, false)? {
            worker.note(Call::Listed, object, 0);
        }
        client::join(&own, 0)?.close()?;
        own.close()?;

        let fresh = Client::open(self.path("pool.toml"))?;
        let (mut pages, total, end) = (vec![], SERVERS * PAGES as usize, now() + 5 * SECOND);
        while now() < end {
            let _ = fresh.grab_up_to(4096, Duration::from_millis(100), &mut pages);
        }
        let ids: HashSet<_> = pages.iter().map(|page| (page.server(), page.index())).collect();
        let real = ids.iter().filter(|(server, index)| *server < SERVERS && *index < PAGES).count();
        self.say(&format!("drained {} pages, with {real} of the {total} ids", pages.len()));
        let is_exact = pages.len() == total && real == total;
        drop(pages);
        fresh.close()?;
        if !is_exact {
            self.keelring("status")?.status()?;
        }
        self.command("audit")?;
        ensure!(is_exact, "the drain was not exactly the pool");
        Ok(())
    }
}
