//! What a play demands of the pool: for how long pages stay, and when they are back.

use std::rc::Rc;
use std::time::Duration;

use keelring_control::state::groups::Group;
use keelring_protocol::admin::{self, Holder};
use keelring_protocol::base::timing::LEASE;
use keelring_protocol::layout::{Slot, SlotState};
use keelring_protocol::map::groups::INDEXES;

use super::{HOUR, Stage};
use crate::actors::wardens;
use crate::base::executor::{Time, ms};
use crate::machines::direct::{Direct, at_once};
use crate::run::lifecycle::snapshot;
use crate::suites::groups::oracle::Run;
use crate::suites::groups::script::Words;
use crate::world::World;

/// Pages must be back this long after their group's end.
const RECLAIM: Duration = ms(5_000);

/// A leader leaves a blank server alone for four leases. It may then have to outwait a dead formatter's session.
const FORMAT: Duration = ms(25_000);

/// A member may have renewed its lease this long before it stopped.
const RENEWAL: Duration = ms(500);

/// A fault that ends later than this stands for one that never does.
const FOR_GOOD: Time = ms(3_000_000);

/// The first word of each page that an audit finds sealed, except in an index. A share of those is left if any is.
pub(super) fn sealed_words(world: &World) -> Vec<u64> {
    let (state, node, mut words) = (world.council.state.borrow(), &world.node, Vec::new());
    let indexes = state
        .groups()
        .named(INDEXES)
        .and_then(|it| state.groups().get(it)?.shares.get(&world.index));
    let mut note = |holder, pages: &[u32]| {
        if matches!(holder, Holder::Group(place) if Some(&place) != indexes) {
            words
                .extend(pages.iter().map(|&id| node.word(node.layout.page(0) + 8 * u64::from(id))));
        }
    };
    let conn = at_once(Direct(world.env.clone()).server().open());
    _ = conn.and_then(|conn| at_once(admin::audit(&conn, &mut note)));
    words
}

fn sealed_pages(world: &World) -> u64 {
    sealed_words(world).len() as u64
}

impl Stage {
    /// Performs a step, if it is a demand.
    pub async fn demand(self: &Rc<Self>, verb: &str, words: &mut Words<'_>) -> bool {
        let (world, job) = (self.world(), self.oracle().named.get("job").copied());
        let job = || job.expect("somebody has joined the job");
        match verb {
            "sealed" => self.expect_sealed(words.number() as u64),
            "at-most" => {
                let most = words.number() as u64;
                self.expect_count("over_limit", "pages are sealed", self.sealed().max(most), most);
            }
            "counted" => {
                let counted = self
                    .pool
                    .iter()
                    .filter_map(snapshot)
                    .map(|it| {
                        it.sealed
                            - it.groups
                                .iter()
                                .filter(|it| it.name == INDEXES)
                                .map(|it| it.pages)
                                .sum::<u64>()
                    })
                    .sum();
                self.expect_count("corrupt", "pages are counted", counted, words.number() as u64);
            }
            "uncounted" => {
                let counted: u64 = self.pool.iter().filter_map(snapshot).map(|it| it.sealed).sum();
                let (lack, most) = (self.sealed().saturating_sub(counted), words.number() as u64);
                self.expect_count("over_limit", "pages are not counted", lack.max(most), most);
            }
            "collected" => {
                let shares = self.pool.iter().filter_map(snapshot).flat_map(|it| it.groups);
                let left = shares.filter(|it| it.name == "job").count() as u64;
                self.expect_count("late_reclaim", "shares are left", left, 0);
            }
            "living" => {
                let living = world.council.state.borrow().groups().living().count() as u64;
                self.expect_count("parcel_gone", "groups live", living, words.number() as u64);
            }
            "whole" => self.expect_whole(words.span()).await,
            "lacking" => self.expect_lacking(job(), words.number() as u64, words.span()).await,
            "never-none" => self.expect_no_zero(job(), words.span()).await,
            "holds" => {
                let pages = sealed_pages(&self.pool[words.number()]);
                self.expect_count(
                    "corrupt",
                    "pages are on the server",
                    pages,
                    words.number() as u64,
                );
            }
            "risky" => self.oracle().risk(|it| it.is_pair),
            "bare" => self.expect_bare(words.number(), words.span()).await,
            "safe" => self.oracle().parcels.iter_mut().for_each(|it| it.is_at_risk = false),
            "moving" | "moved" => {
                let until = world.now() + ms(30_000);
                while world.now() < until
                    && !wardens::map(world)
                        .forwardings()
                        .values()
                        .any(|it| verb == "moving" || !it.index.is_empty())
                {
                    world.sleep(ms(1)).await;
                }
            }
            "used" => {
                let used = wardens::map(world).teams().map(|(_, team)| team.used).sum();
                self.expect_count(
                    "over_limit",
                    "pages count for teams",
                    used,
                    words.number() as u64,
                );
            }
            "back" => self.expect_back(world.now() + words.span(), ms(0)).await,
            "kept" | "expires" => {
                let (from, left_at, keep) = {
                    let run = &self.oracle().runs[&job()];
                    (run.joined_at.max(run.left_at - RENEWAL), run.left_at, run.keep)
                };
                world.executor.sleep_until(from + keep).await;
                let pages = self
                    .oracle()
                    .kept(job(), from + keep)
                    .map(|it| it.1.servers.len())
                    .sum::<usize>();
                if self.sealed() < pages as u64 {
                    world.fail("parcel_gone", format!("a group has ended within its {keep:?}"));
                }
                self.oracle().run(job()).may_have_expired = true;
                if verb == "expires" {
                    let excused = if words.has("after") { words.span() } else { ms(0) };
                    self.expect_back(left_at + excused + RECLAIM + keep, keep).await;
                    self.oracle().run(job()).end.confirm(world.now());
                }
            }
            "intact" => {
                self.oracle().runs.values_mut().for_each(|it| it.may_be_partly_lost = false)
            }
            "lapsing" => self.oracle().runs.values_mut().for_each(|it| it.may_have_expired = true),
            "lost" => {
                words.servers().into_iter().for_each(|at| self.oracle().lose(at, world.now()))
            }
            "over" => self.oracle().run(job()).end.confirm(world.now()),
            _ => return false,
        }
        true
    }

    /// Demands that a server's table stays empty for so long.
    async fn expect_bare(&self, server: usize, span: Duration) {
        let (world, until) = (&self.pool[server], self.world().now() + span);
        let state = |slot| Slot::from_word(world.node.word(world.node.layout.slot(slot))).state;
        while world.now() < until {
            if world.node.layout.table().any(|slot| state(slot) != SlotState::Empty) {
                world.fail("parcel_gone", "a part is sealed where a removal would miss it".into());
            }
            world.sleep(ms(10)).await;
        }
    }

    fn sealed(&self) -> u64 {
        self.pool.iter().filter(|it| !it.is_removed.get()).map(|it| sealed_pages(it)).sum()
    }

    pub fn expect_sealed(&self, pages: u64) {
        let sealed = self.sealed();
        let violation = if sealed < pages { "parcel_gone" } else { "late_reclaim" };
        self.expect_count(violation, "pages are sealed", sealed, pages);
    }

    fn expect_count(&self, violation: &'static str, what: &str, found: u64, right: u64) {
        if found != right {
            self.world().fail(violation, format!("{found} {what}, and not {right}"));
        }
    }

    /// Demands that no server which answers has a share by then, or a page on its way back. Restless wardens
    /// calm down first, and the time that they may have let stand still begins again.
    async fn expect_back(&self, mut due: Time, stood_still: Duration) {
        let (world, was_restless) = (self.world(), self.is_restless.replace(false));
        if was_restless {
            due = due.max(world.now()) + ms(2_000) + stood_still;
        }
        world.executor.sleep_until(due).await;
        let answers =
            |it: &&Rc<World>| !it.is_removed.get() && it.node.closed_until() <= world.now();
        for (world, left) in
            self.pool.iter().filter(answers).filter_map(|it| Some((it, snapshot(it)?)))
        {
            let moving = left.seats.iter().filter(|it| !it.state.is_clients()).map(|it| it.held);
            let (shares, pages) = (left.groups.len(), sealed_pages(world) + moving.sum::<u64>());
            if shares > 0 || pages > 0 {
                world.fail("late_reclaim", format!("{shares} shares and {pages} pages are left"));
            }
        }
        self.is_restless.set(was_restless);
    }

    /// Once the faults have healed, a newcomer finds each group as it should be, and closes it. That
    /// must bring every page back, leave the wardens nothing, and make room for a whole, empty group.
    pub async fn conclude(self: &Rc<Self>) {
        let world = self.world();
        self.play("await").await;
        self.pool.iter().for_each(|it| it.failpoints.retire());
        let members = self.pool.iter().filter(|it| !it.is_removed.get());
        let healed = members
            .map(|it| it.node.troubled_until())
            .fold(world.council.down_until.get(), Ord::max);
        let names = Vec::from_iter(self.oracle().named.clone());
        if healed > FOR_GOOD || names.iter().any(|it| it.0.starts_with('#')) {
            return;
        }
        self.is_restless.set(false);
        world.executor.sleep_until(healed).await;
        // Leaders that keep changing format no server.
        let due = world.now() + FORMAT;
        let is_blank = |at: usize| self.pool[at].node.header().is_err();
        while wardens::map(world).members().any(is_blank) {
            if world.now() > due {
                world.fail("stuck", "a steady leader formats no blank server".into());
            }
            world.sleep(ms(1_000)).await;
        }
        self.expect_repairs().await;
        self.play("z start; wait 2s").await;
        for (name, group) in names {
            let is_kept = |(key, member): (
                &(char, String),
                &Rc<keelring_protocol::client::parcels::Member>,
            )| {
                let process = self.runner(&key.0.to_string()).client().process.clone();
                let facets = process.facets();
                let is_fit =
                    facets.iter().any(|it| it.is_listed() && it.fault_ends_at() <= world.now());
                is_fit && member.id == group
            };
            let is_kept =
                self.members.borrow().iter().any(is_kept) || self.oracle().run(group).keep >= HOUR;
            self.oracle().run(group).may_have_expired |= !is_kept;
            let steps = "z join 4s; z list; z close; z join 4s; z list; z close; z leave";
            self.play(&steps.replace("z ", &format!("z:{name} "))).await;
        }
        // No join leads to a namesake whose close was never confirmed, and was then forgotten. An operator ends it.
        let is_outdated = |(&id, run): (&_, &Run)| {
            let has_shares = |it: &Group| !it.shares.is_empty();
            let lives = world.council.state.borrow().groups().get(id).is_some_and(has_shares);
            (lives && run.may_be_forgotten && run.closed_at == Time::MAX).then_some(id)
        };
        let outdated = Vec::from_iter(self.oracle().runs.iter().filter_map(is_outdated));
        for group in outdated {
            self.end_group(group).await;
        }
        self.expect_back(world.now() + LEASE + RECLAIM, ms(0)).await;
        // Old disks may bring back a group that has neither a name nor a share.
        if !self.oracle().runs.values().any(|it| it.may_be_forgotten) {
            self.play("living 0").await;
        }
    }
}
