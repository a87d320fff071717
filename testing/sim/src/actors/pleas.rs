//! The connections that end at a warden's listener: the clients' for pleas, and the other wardens' for polls.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeSet, VecDeque};
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::select;
use keelring_protocol::Runtime;
use keelring_protocol::council::pleas::{Hello, Plea, PleaDialer, PleaLine};
use keelring_protocol::council::{PATIENCE, Reach, Request, decode, encode, within};
use keelring_verbs::{ConnectError, Pending};

use crate::base::executor::{Signal, Time, ms};
use crate::base::trace::trace;
use crate::machines::process::Process;
use crate::world::World;
use crate::world::council::Warden;

/// A connection breaks when what was sent on it has gone unacknowledged for so long.
const UNACKNOWLEDGED_MAX: Duration = ms(3_000);

/// Until when no packet gets from one process to the other.
fn cut_until(from: &Process, to: &Process) -> Time {
    let own = |one: &Process, other: &Process| one.pleas.cuts.borrow().get(&other.id()).copied();
    let own = own(from, to).max(own(to, from)).unwrap_or_default();
    from.mute_until().max(to.deaf_until()).max(own)
}

/// When a packet arrives that is sent at a certain time. Each end is as slow as its best link.
fn arrival(from: &Process, to: &Process, sent_at: Time) -> Time {
    let leaves_at = sent_at.max(cut_until(from, to));
    let delay = |it: &Process| {
        it.facets().iter().map(|it| it.slow_link.delay_since(leaves_at)).min().unwrap_or_default()
    };
    let arrives_at = leaves_at + from.env.flight() + (delay(from) + delay(to)) / 2;
    if arrives_at > sent_at + ms(10) {
        from.pleas.note(to, |it| it.delays.push(sent_at..arrives_at));
        to.pleas.note(from, |it| it.delays.push(sent_at..arrives_at));
    }
    arrives_at
}

/// Waits until that time, and until the receiver runs.
async fn arrive(to: &Process, at: Time) {
    to.env.executor.sleep_until(at).await;
    while to.time() > to.env.now() && !to.life.is_dead() {
        to.env.executor.sleep_until(to.time()).await;
    }
}

async fn travel(from: &Process, to: &Process) {
    arrive(to, arrival(from, to, from.time())).await;
}

/// A process's way to the wardens' listeners.
pub(crate) struct Dialer(pub Rc<World>, pub Rc<Process>);

impl Dialer {
    /// Sends a first packet. A dead process's machine refuses that, and a dead machine says nothing.
    async fn reach(&self, address: &str) -> Option<Rc<Warden>> {
        let warden = self.0.council.listener(address)?;
        travel(&self.1, &warden.process).await;
        match (warden.process.life.is_dead(), warden.process.pleas.sends_fin.get()) {
            (false, _) => Some(warden),
            (true, true) => None,
            (true, false) => std::future::pending().await,
        }
    }
}

impl Reach for Dialer {
    fn runtime(&self) -> &dyn Runtime {
        &*self.1
    }

    fn send<'a>(
        &'a self,
        address: &'a str,
        request: &'a [u8],
    ) -> Pending<'a, Result<Vec<u8>, ConnectError>> {
        Box::pin(async move {
            let Some(Request::Poll(queries)) = decode(request) else { unreachable!("only polls") };
            let refusal = || ConnectError::Unreachable("refused".into());
            let voter = self.reach(address).await.ok_or_else(refusal)?;
            let votes = voter.verdicts.vote(&queries, voter.process.now());
            trace!(self.0, voter.process, "tells {} {:?}", self.1, votes.votes);
            travel(&voter.process, &self.1).await;
            Ok(encode(&Some(votes)))
        })
    }
}

impl PleaDialer for Dialer {
    fn may_leave_notes(&self) -> bool {
        !self.0.scenario.drops_pleas && !self.1.pleas.leaves_no_notes.get()
    }

    fn voters<'a>(&'a self, address: &'a str) -> Pending<'a, Option<BTreeSet<String>>> {
        Box::pin(async move {
            let warden = self.reach(address).await?;
            let voters = warden.verdicts.voters();
            travel(&warden.process, &self.1).await;
            Some(voters)
        })
    }

    fn dial<'a>(&'a self, address: &'a str, hello: Hello) -> Pending<'a, Option<Rc<dyn PleaLine>>> {
        let dialling = async move {
            if self.0.scenario.drops_pleas {
                return std::future::pending().await;
            }
            // The handshakes of TCP and of TLS.
            let (client, warden) = (self.1.clone(), self.reach(address).await?);
            travel(&warden.process, &client).await;
            travel(&client, &warden.process).await;
            travel(&warden.process, &client).await;
            let (breaks, (queue, is_broken, broken)) =
                (client.pleas.breaks.get().0, Default::default());
            let wire = Rc::new(Wire { client, warden, hello, breaks, queue, is_broken, broken });
            wire.push(Message::Hello);
            self.0.spawn(wire.clone().deliver());
            Some(Rc::new(Line(wire)) as _)
        };
        Box::pin(async move { within(&*self.1, 3 * PATIENCE, dialling).await.flatten() })
    }
}

enum Message {
    Hello,
    Plea(Plea),
    Fin,
    Reset,
}

/// One connection for pleas.
struct Wire {
    client: Rc<Process>,
    warden: Rc<Warden>,
    hello: Hello,
    /// How often the client's connections had been broken when this one was made.
    breaks: u32,
    /// Each message, with the times at which it was sent and at which it arrives.
    queue: RefCell<VecDeque<(Message, Time, Time)>>,
    is_broken: Cell<bool>,
    broken: Signal,
}

impl Wire {
    fn push(&self, message: Message) {
        // What a dead process's machine sends does not wait for the end of a pause.
        let client = &self.client;
        let sent_at = if client.life.is_dead() { client.env.now() } else { client.time() };
        let arrives_at = arrival(client, &self.warden.process, sent_at);
        self.queue.borrow_mut().push_back((message, sent_at, arrives_at));
        client.pleas.news.raise();
    }

    async fn deliver(self: Rc<Self>) {
        let has_ended = self.carry().await;
        self.is_broken.set(true);
        self.broken.raise();
        let (Warden { process: warden, verdicts, .. }, pleas) = (&*self.warden, &self.client.pleas);
        if let Some(has_ended) = has_ended.filter(|_| !warden.life.is_dead()) {
            let has_ended = has_ended && !pleas.is_relayed.get();
            trace!(warden.env, warden, "loses {}, and sees its end: {has_ended}", self.client);
            pleas.note(warden, |it| {
                it.ended_at = has_ended.then(|| warden.env.now()).or(it.ended_at)
            });
            verdicts.close(self.hello, has_ended, warden.now());
        }
    }

    /// Carries messages until the connection is over. Says whether the warden got a FIN, if it learns of the end at all.
    async fn carry(&self) -> Option<bool> {
        let (client, Warden { process: warden, verdicts, .. }) = (&self.client, &*self.warden);
        loop {
            let next = self.queue.borrow_mut().pop_front();
            let Some((message, sent_at, arrives_at)) = next else {
                match client.pleas.breaks.get() {
                    _ if warden.life.is_dead() && warden.pleas.sends_fin.get() => return None,
                    _ if client.life.is_dead() && !client.pleas.sends_fin.get() => return None,
                    _ if client.life.is_dead() => self.push(Message::Fin),
                    (breaks, with_fin) if breaks != self.breaks => {
                        arrive(warden, client.env.now()).await;
                        return Some(with_fin);
                    }
                    _ => {
                        _ = select(pin!(client.pleas.news.wait()), pin!(warden.pleas.news.wait()))
                            .await
                    }
                }
                continue;
            };
            let is_cut = cut_until(client, warden) > sent_at + UNACKNOWLEDGED_MAX;
            if is_cut || warden.life.is_dead() && !warden.pleas.sends_fin.get() {
                client.env.executor.sleep_until(sent_at + UNACKNOWLEDGED_MAX).await;
                return None;
            }
            arrive(warden, arrives_at).await;
            let now = client.env.now();
            match message {
                _ if warden.life.is_dead() => {}
                Message::Hello => {
                    client.pleas.note(warden, |it| _ = it.greeted_at.get_or_insert(now));
                    verdicts.greet(self.hello);
                }
                // The checker counts a dead client's lease from its death.
                Message::Plea(_) if client.life.is_dead() => {}
                Message::Plea(plea) => {
                    trace!(client.env, warden, "hears {client} plead for {:?}", plea.0);
                    client.pleas.note(warden, |it| it.pleaded_at = now);
                    verdicts.hear(self.hello, &plea, warden.now());
                }
                Message::Fin => return Some(true),
                Message::Reset => return Some(false),
            }
        }
    }
}

/// The client's end of a [`Wire`].
struct Line(Rc<Wire>);

impl PleaLine for Line {
    fn send(&self, plea: &Plea) {
        if !self.0.is_broken.get() {
            self.0.push(Message::Plea(plea.clone()));
        }
    }

    fn broken(&self) -> Pending<'_, ()> {
        Box::pin(async {
            while !self.0.is_broken.get() {
                self.0.broken.wait().await;
            }
        })
    }

    fn finish(&self) {
        self.0.push(Message::Fin);
    }
}

impl Drop for Line {
    fn drop(&mut self) {
        let Wire { client, is_broken, .. } = &*self.0;
        if !is_broken.get() && !client.life.is_dead() && !client.env.is_over.get() {
            self.0.push(Message::Reset);
        }
    }
}
