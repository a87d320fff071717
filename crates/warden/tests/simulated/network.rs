//! One process's view of the world: its clock, its lossy network and the servers' rolls.

use std::cell::Cell;
use std::rc::Rc;

use keelring_executor::{Life, Time, ms, us};
use keelring_protocol::council::{Board, Reach};
use keelring_protocol::{Event, Fault, Instant, Runtime, Unusable};
use keelring_verbs::{ConnectError, Pending};
use keelring_warden::{Host, hosted};
use tokio::sync::oneshot;

use crate::world::{Party, World};

#[derive(Clone)]
pub struct Process {
    pub world: Rc<World>,
    pub party: Party,
    pub life: Rc<Life>,
    /// For how long the clock has stood still.
    pub lag: Rc<Cell<Time>>,
    pub disk_busy_until: Rc<Cell<Time>>,
}

impl Process {
    pub fn new(world: &Rc<World>, party: Party) -> Rc<Process> {
        let (life, lag, disk_busy_until) = Default::default();
        Rc::new(Process { world: world.clone(), party, life, lag, disk_busy_until })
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

    /// Does something to a server's roll, which is `None` while the server is blank.
    pub async fn on_server<T: 'static>(
        &self,
        server: usize,
        verb: impl FnOnce(&mut Option<Vec<u8>>) -> T + 'static,
    ) -> Result<T, Fault> {
        let world = self.world.clone();
        let serve = async move { Some(verb(&mut world.rolls[server].borrow_mut())) };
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

    fn boards(&self) -> Vec<Rc<dyn Board>> {
        let servers = 0..self.world.rolls.len();
        servers.map(|server| Rc::new(ServerRoll(self.clone(), server)) as _).collect()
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

struct ServerRoll(Process, usize);

impl ServerRoll {
    fn verb<T: 'static>(
        &self,
        verb: impl FnOnce(&mut [u8]) -> T + 'static,
    ) -> Pending<'_, Result<T, Fault>> {
        Box::pin(async {
            let outcome = self.0.on_server(self.1, |roll| roll.as_deref_mut().map(verb)).await?;
            outcome.ok_or(Unusable::Blank.into())
        })
    }
}

impl Board for ServerRoll {
    fn read(&self) -> Pending<'_, Result<Vec<u8>, Fault>> {
        self.verb(|roll| roll.to_vec())
    }

    fn cas(&self, offset: usize, expect: u64, swap: u64) -> Pending<'_, Result<bool, Fault>> {
        self.verb(move |roll| {
            let word = &mut roll[offset..][..8];
            (*word == expect.to_le_bytes())
                .then(|| word.copy_from_slice(&swap.to_le_bytes()))
                .is_some()
        })
    }

    fn write(&self, offset: usize, bytes: Vec<u8>) -> Pending<'_, Result<(), Fault>> {
        self.verb(move |roll| roll[offset..][..bytes.len()].copy_from_slice(&bytes))
    }
}
