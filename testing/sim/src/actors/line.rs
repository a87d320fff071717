//! A client's way to the wardens. It is as slow as the client's best link, and can be cut by itself.

use std::cell::Cell;
use std::rc::Rc;

use keelring_protocol::council::{Office, PATIENCE, Unanswered, Wardens, within};
use keelring_verbs::Pending;

use crate::actors::wardens;
use crate::base::executor::{Signal, Time, ms};
use crate::machines::process::Process;
use crate::world::World;

#[derive(Clone)]
pub(crate) struct ClientLine(pub Rc<World>, pub Rc<Process>);

impl ClientLine {
    /// Waits until a message has arrived.
    async fn travel(&self, cut_until: impl Fn(&Process) -> Time) {
        let ClientLine(world, client) = self;
        let unled = world.council.unled_until.borrow().get(&client.id()).copied();
        let (facets, healed) = (client.facets(), cut_until(client).max(unled.unwrap_or_default()));
        let delay = facets.iter().map(|it| it.slow_link.delay_since(world.now())).min();
        let flight = world.flight() + delay.unwrap_or_default() / 2;
        world.executor.sleep_until(client.time().max(healed) + flight).await;
        world.council.pass_a_point().await;
    }

    /// Asks any warden that believes that it leads. What has been sent arrives, even if the caller is gone.
    async fn ask(&self, request: &[u8], delay: Time) -> Option<Vec<u8>> {
        let (answer, is_answered) = (Rc::new(Cell::new(None)), Rc::<Signal>::default());
        let (line, request) = (self.clone(), request.to_vec());
        let (kept, raised, world) = (answer.clone(), is_answered.clone(), &self.0);
        let term = world.council.term.get();
        world.spawn(async move {
            line.0.sleep(delay).await;
            let is_frozen = line.1.time() > line.0.now();
            line.travel(Process::mute_until).await;
            // A process that dies in a pause has sent nothing since that began.
            if is_frozen && line.1.life.is_dead() {
                return;
            }
            if delay.is_zero() && line.1.life.is_dead() {
                line.0.parcels.borrow_mut().late_call_at = line.0.now();
            }
            let Some((office, leader)) = wardens::any_leader(&line.0) else {
                return raised.raise();
            };
            leader.spawn(async move {
                kept.set(office.answer(&request).await.ok());
                line.0.clone().spawn(async move {
                    line.travel(Process::deaf_until).await;
                    raised.raise();
                });
            });
        });
        // Like the shipped caller, it waits for one leader until another is elected.
        while delay.is_zero() && within(&*self.1, PATIENCE, is_answered.wait()).await.is_none() {
            if world.council.term.get() != term || world.council.leaders.borrow().len() > 1 {
                return None;
            }
        }
        answer.take()
    }
}

impl Wardens for ClientLine {
    fn have_a_leader(&self) -> Pending<'_, bool> {
        Box::pin(async { !self.0.council.leaders.borrow().is_empty() })
    }

    fn call<'a>(&'a self, request: &'a [u8]) -> Pending<'a, Result<Vec<u8>, Unanswered>> {
        let (world, mut pause) = (&self.0, ms(1));
        let calling = async move {
            loop {
                wardens::start(world);
                if let Some(answer) = self.ask(request, ms(0)).await {
                    if world.rng.percent(20) {
                        self.ask(request, ms(1) + world.rng.up_to(ms(3_000))).await;
                    }
                    return answer;
                }
                world.sleep(pause).await;
                pause = ms(250).min(2 * pause);
            }
        };
        Box::pin(async {
            within(&*self.1, wardens::PATIENCE, calling).await.ok_or(Unanswered::Busy)
        })
    }
}
