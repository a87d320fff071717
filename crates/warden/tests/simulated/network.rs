//! One process's view of the world: its clock, its lossy network and the servers' maps.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;

use keelring_executor::{Life, Time, ms, us};
use keelring_protocol::council::{Probe, Reach, Sight, WardenList};
use keelring_protocol::{Event, Fault, Instant, Runtime, Unusable};
use keelring_verbs::{ConnectError, Pending};
use keelring_warden::{Host, hosted};
use tokio::sync::oneshot;

use crate::world::{Party, World};

/// How a look at a server went, and how long it took.
type Look = (Result<(), Fault>, Time);

#[derive(Clone)]
pub struct Process {
    pub world: Rc<World>,
    pub party: Party,
    pub life: Rc<Life>,
    /// For how long the clock has stood still.
    pub lag: Rc<Cell<Time>>,
    pub disk_busy_until: Rc<Cell<Time>>,
    /// Whether its pool file lists no warden.
    pub has_old_file: Cell<bool>,
    /// The last look at each server.
    looks: Rc<RefCell<BTreeMap<usize, Look>>>,
    published: Rc<RefCell<WardenList>>,
}

impl Process {
    pub fn new(world: &Rc<World>, party: Party) -> Rc<Process> {
        let (life, lag, disk_busy_until, has_old_file, looks, published) = Default::default();
        Rc::new(Process {
            world: world.clone(),
            party,
            life,
            lag,
            disk_busy_until,
            has_old_file,
            looks,
            published,
        })
    }

    /// Does the part of a failure detector that a warden's [`Sight`] comes from.
    pub async fn watch(self: Rc<Self>, server: usize) {
        loop {
            let began = self.world.executor.now();
            let list = ServerMap((*self).clone(), server).wardens().await;
            let look = list.map(|list| _ = self.published.borrow_mut().advance(&list));
            self.looks.borrow_mut().insert(server, (look, self.world.executor.now() - began));
            self.world.sleep(ms(150)).await;
        }
    }

    /// Carries a request to `to`, where `serve` answers it, and the answer back. Both outlive this process.
    async fn round_trip<T: 'static>(
        &self,
        to: Party,
        serve: impl Future<Output = Option<T>> + 'static,
    ) -> Option<T> {
        let (world, from, (sender, receiver)) =
            (self.world.clone(), self.party, oneshot::channel());
        self.world.executor.spawn(&Rc::default(), async move {
            let trip = async {
                world.carry(from, to).await?;
                let answer = serve.await;
                world.carry(to, from).await.map(|()| answer)
            };
            match trip.await {
                Some(answer) => drop(sender.send(answer)),
                None => world.sleep(ms(1100)).await,
            }
        });
        receiver.await.ok()?
    }

    /// Does something to the list in a server's map, which is `None` while the server is blank.
    pub async fn on_server<T: 'static>(
        &self,
        server: usize,
        verb: impl FnOnce(&mut Option<WardenList>) -> T + 'static,
    ) -> Result<T, Fault> {
        let world = self.world.clone();
        let serve = async move { Some(verb(&mut world.maps[server].borrow_mut())) };
        self.round_trip(Party::Server(server), serve)
            .await
            .ok_or(Fault::Unreachable("silent".into()))
    }
}

impl Runtime for Process {
    fn now(&self) -> Instant {
        Instant(0) + (self.world.executor.now() - self.lag.get())
    }

    fn sleep_until(&self, deadline: Instant) -> Pending<'_, ()> {
        Box::pin(async move {
            while self.now() < deadline {
                self.world.sleep(deadline - self.now()).await;
            }
        })
    }

    fn yield_now(&self) -> Pending<'_, ()> {
        Box::pin(self.world.sleep(us(1)))
    }

    fn random(&self, bound: u64) -> u64 {
        self.world.below(bound)
    }

    fn phase(&self) -> u64 {
        0
    }

    fn report(&self, _: Event) {}
}

impl Reach for Process {
    fn runtime(&self) -> &dyn Runtime {
        self
    }

    fn listed(&self) -> WardenList {
        if self.has_old_file.get() {
            WardenList::default()
        } else {
            self.world.file.borrow().clone()
        }
    }

    fn servers(&self) -> Vec<Rc<dyn Probe>> {
        (0..self.world.maps.len())
            .map(|server| Rc::new(ServerMap(self.clone(), server)) as _)
            .collect()
    }

    fn send<'a>(
        &'a self,
        address: &'a str,
        request: &'a [u8],
    ) -> Pending<'a, Result<Vec<u8>, ConnectError>> {
        let (world, address, request) = (self.world.clone(), address.to_owned(), request.to_vec());
        let to = World::machine_at(&address);
        let serve = async move {
            let running = world.machines[to].borrow().running.clone();
            let (process, replica) = running.filter(|_| world.address(to) == address)?;
            let (sender, receiver) = oneshot::channel();
            let serving = async move { drop(sender.send(replica.serve(&request).await)) };
            process.spawn(Box::pin(hosted(process.clone(), serving)));
            receiver.await.ok().inspect(|reply| world.trace(reply))
        };
        Box::pin(async move {
            let reply = self.round_trip(Party::Warden(to), serve).await;
            reply.ok_or(ConnectError::Unreachable("silent".into()))
        })
    }
}

impl Host for Process {
    fn reach(&self) -> &dyn Reach {
        self
    }

    fn sight(&self) -> Sight {
        let (looks, servers) = (self.looks.borrow(), self.world.maps.len());
        let reached = || looks.values().filter(|it| !matches!(it.0, Err(Fault::Unreachable(_))));
        Sight {
            wardens: self.published.borrow().clone(),
            has_looked: 2 * reached().filter(|it| it.0.is_ok()).count() > servers
                || looks.len() == servers,
            reached: reached().count(),
            slowest: reached().map(|it| it.1).max().unwrap_or_default(),
        }
    }

    fn spawn(&self, task: Pending<'static, ()>) {
        self.world.executor.spawn(&self.life, task);
    }

    fn offload(&self, work: Box<dyn FnOnce() + Send>) {
        let (world, Party::Warden(machine)) = (self.world.clone(), self.party) else { return };
        let longest = if world.is_rough.get() && world.below(100) == 0 { 700_000 } else { 12_000 };
        let start = self.disk_busy_until.get().max(world.executor.now());
        let (end, life) = (start + us(1 + world.below(longest)), self.life.clone());
        self.disk_busy_until.set(end);
        // The kernel finishes a sync even for a process that is frozen.
        self.world.executor.spawn(&Rc::default(), async move {
            world.executor.sleep_until(end).await;
            if !life.is_dead() {
                work();
                if world.disk(machine).platter().fuse == Some(0) {
                    world.count("torn write");
                    world.kill(machine);
                }
            }
        });
    }
}

struct ServerMap(Process, usize);

impl Probe for ServerMap {
    fn wardens(&self) -> Pending<'_, Result<WardenList, Fault>> {
        Box::pin(async {
            self.0.on_server(self.1, |map| map.clone()).await?.ok_or(Unusable::Blank.into())
        })
    }

    fn sample(&self) -> Pending<'_, Result<(), Fault>> {
        Box::pin(async { self.wardens().await.map(drop) })
    }
}
