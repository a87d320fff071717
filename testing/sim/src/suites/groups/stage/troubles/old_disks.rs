//! What follows when the wardens' disks have gone back: they must leave alone what they have forgotten, and an
//! operator runs `keelring recover` if `keelring doctor` shows a trouble. No other cold start has an operator.

use std::rc::Rc;
use std::time::Duration;

use keelring_protocol::admin::Operator;
use keelring_protocol::layout::Layout;

use crate::actors::{operator, wardens};
use crate::base::executor::{Time, ms};
use crate::base::trace::trace;
use crate::suites::groups::stage::Stage;
use crate::world::World;

/// How long the operator takes to notice a trouble, and to try again.
const REACTION: Duration = ms(300);

pub(super) fn is_current(world: &World) -> bool {
    world.council.state.borrow().is_current_in(world.council.current_era().id)
}

fn mark(world: &World) -> u64 {
    world.node.header().map_or(0, |_| world.node.word(Layout::MARK_WORD))
}

impl Stage {
    /// Runs `keelring recover`, and gives up the servers that the play has abandoned.
    pub(super) async fn recover(&self) {
        self.saved.borrow_mut().recovered_at = self.world().now();
        let lost = Vec::from_iter(self.saved.borrow().abandoned.iter().copied());
        let recover = async move |it: &Operator| it.recover(&lost).await;
        let outcome = operator::start(&self.pool, recover).outcome().await;
        trace!(self.world(), "operator", "recovers: {outcome:?}");
    }

    /// Whether `keelring doctor` says that the wardens wait for something.
    pub(super) async fn is_troubled(&self) -> bool {
        let ask = async |it: &Operator| it.troubles().await;
        operator::start(&self.pool, ask).outcome().await.is_ok_and(|it| it.wait.is_some())
    }

    /// Sees to wardens that start on old disks after `span`, until every server has a mark of their new era.
    pub(super) fn attend_to_old_disks(self: &Rc<Self>, span: Duration) {
        let (stage, world, since) = (self.clone(), self.world().clone(), self.world().now());
        let turn = self.saved.borrow().restores;
        self.world().spawn(async move {
            world.sleep(span + REACTION).await;
            let is_ours =
                || stage.saved.borrow().restores == turn && !stage.saved.borrow().is_unattended;
            let mut first_mark = None;
            while is_ours() {
                let is_troubled = stage.is_troubled().await;
                if !is_ours() {
                    return;
                } else if stage.saved.borrow().recovered_at < since {
                    stage.expect_no_decision(since);
                }
                if is_troubled {
                    stage.recover().await;
                } else if is_current(&world) {
                    let first = *first_mark.get_or_insert(world.council.state.borrow().mark());
                    // The eras of a run have rising ids, so an earlier era's marks are far lower.
                    let is_new = |at: usize| mark(&stage.pool[at]) >= first & !u64::from(u32::MAX);
                    if wardens::map(&world).members().all(is_new) {
                        return;
                    }
                }
                world.sleep(REACTION).await;
            }
        });
    }

    /// The disks went back at `since`. The wardens must not have gone on beside a server that answers, and knows more.
    fn expect_no_decision(&self, since: Time) {
        let (world, saved) = (self.world(), self.saved.borrow());
        let is_empty = !saved.disks.map().has_servers();
        let contradicts = |it: &Rc<World>| {
            saved.ahead.get(&it.index) == Some(&it.node.incarnation.get())
                && (is_empty || saved.disks.map().lists(it.index))
                && it.node.troubled_until() <= since
                && !it.is_removed.get()
        };
        let must_wait =
            (is_empty || saved.leader_struck_at < since) && self.pool.iter().any(contradicts);
        if must_wait && is_current(world) {
            world.fail(
                "guessed",
                "wardens with old disks decide beside a server that is ahead".into(),
            );
        }
    }

    /// Notes the servers whose marks are later than the disks that come back now.
    pub(super) fn note_the_servers_ahead(&self) {
        let mut saved = self.saved.borrow_mut();
        let ahead = self.pool.iter().filter(|it| mark(it) > saved.disks.mark());
        saved.ahead = ahead.map(|it| (it.index, it.node.incarnation.get())).collect();
    }
}
