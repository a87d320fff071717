//! Random faults. They keep to the one limit of the wardens' promise: most voters' disks stay current.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use keelring_executor::{Time, ms};

use crate::world::{MACHINES, Party, World};

/// How long the faults go on.
const LENGTH: Time = ms(50_000);

/// What a leader has reported for so long is no leftover from before a fault.
const STEADY: Time = ms(2000);

struct Storm {
    world: Rc<World>,
    /// Whether wardens come, go and move.
    churns: bool,
    wardens: BTreeSet<usize>,
    backups: [Vec<Vec<u8>>; MACHINES],
    /// The wardens whose disks were replaced, or that have moved, and that have not caught up since.
    stale: BTreeSet<usize>,
    /// The addresses of wardens that are gone for good, and are still listed.
    retired: Vec<String>,
    /// At least so many wardens vote.
    voters: usize,
    /// Since when the leader has reported each warden as up, and this number of voters.
    up_since: BTreeMap<usize, Time>,
    voters_since: (usize, Time),
}

pub async fn storm(world: Rc<World>, wardens: usize, churns: bool) {
    world.needs_marks.set(churns);
    world.settle(0..wardens).await;
    let (backups, stale, retired, up_since, voters_since) = Default::default();
    let (wardens, voters) = ((0..wardens).collect(), world.voters());
    let mut storm = Storm {
        world: world.clone(),
        churns,
        wardens,
        backups,
        stale,
        retired,
        voters,
        up_since,
        voters_since,
    };
    world.is_rough.set(true);
    let until = world.executor.now() + LENGTH;
    while world.executor.now() < until {
        world.nap(200).await;
        storm.observe();
        if world.below(8) == 0 {
            storm.strike().await;
        }
    }
    world.is_rough.set(false);
    storm.mend();
    if !storm.retired.is_empty() {
        world.sleep(ms(4000)).await;
        world.change(&storm.retired, &[]).await.unwrap();
    }
    world.settle(storm.wardens).await;
}

impl Storm {
    fn observe(&mut self) {
        let (now, standings) =
            (self.world.executor.now(), self.world.leader().unwrap_or_default().1);
        let is_current = |address: &str| self.world.address(World::machine_at(address)) == address;
        let up = standings.iter().filter(|it| it.is_up && is_current(&it.address));
        let up = up.map(|it| World::machine_at(&it.address));
        self.up_since =
            up.map(|machine| (machine, *self.up_since.get(&machine).unwrap_or(&now))).collect();
        self.stale
            .retain(|machine| self.up_since.get(machine).is_none_or(|&since| now < since + STEADY));
        let is_listed =
            standings.iter().map(|it| &it.address).eq(&self.world.file.borrow().addresses);
        let voters = if is_listed { standings.len() } else { 0 };
        if voters != self.voters_since.0 {
            self.voters_since = (voters, now);
        } else if voters > 0 && now > self.voters_since.1 + STEADY {
            self.voters = voters;
        }
    }

    fn mend(&self) {
        self.world.heal();
        for &machine in &self.wardens {
            let disk = self.world.disk(machine);
            disk.platter().is_full = false;
            disk.platter().fuse = None;
            self.world.start(machine);
        }
    }

    /// Notes that a disk is about to be lost, if the promise allows that. While the list changes,
    /// only the maps tell an old disk of that, so they must not be lost together with it.
    fn may_lose(&mut self, machine: usize) -> bool {
        let lost =
            self.stale.iter().filter(|other| **other != machine).count() + self.retired.len();
        let has_maps = self.world.maps.iter().all(|map| map.borrow().is_some());
        let may = 2 * (lost + 1) < self.voters && (has_maps || !self.churns);
        if may {
            self.stale.insert(machine);
            self.up_since.remove(&machine);
            self.voters_since.0 = 0;
        }
        may
    }

    /// No disk is lost from then until the wardens have taken the new list.
    async fn change(&mut self, leaving: &[String], joining: &[String]) {
        (self.voters, self.voters_since.0) = (1, 0);
        self.world.change(leaving, joining).await.unwrap();
    }

    fn spoil(&mut self, machine: usize) {
        self.world.kill(machine);
        let current = self.world.disk(machine).platter().bytes.clone();
        if self.may_lose(machine) {
            let backups = &self.backups[machine];
            let older = backups.get(self.world.pick(backups.len() + 1));
            self.world.replace_disk(machine, older.cloned().unwrap_or_default());
        }
        self.backups[machine].push(current);
    }

    async fn strike(&mut self) {
        let world = self.world.clone();
        let anyone = *self.wardens.iter().nth(world.pick(self.wardens.len())).unwrap();
        let victim = world.leader().filter(|_| world.below(3) == 0).map_or(anyone, |it| it.0);
        match world.below(if self.churns { 25 } else { 19 }) {
            0 => world.kill(victim),
            1 => {
                self.wardens.iter().for_each(|&machine| world.kill(machine));
                self.spoil(victim);
                self.wardens.iter().filter(|_| world.below(5) > 0).for_each(|&it| world.start(it));
            }
            2..=4 => {
                self.spoil(victim);
                world.start(victim);
            }
            5 => world.isolate(victim),
            6 => world.partition(),
            7 => world.cut_one_way(Party::Warden(victim), Party::Warden(anyone)),
            8 => world.freeze(victim, ms(world.below(5000))),
            9 => world.disk(victim).platter().is_full = true,
            10 | 11 => world.disk(victim).platter().fuse = Some(world.below(30) as u32),
            12 if !self.churns || self.stale.is_empty() && self.retired.is_empty() => {
                world.maps.iter().filter(|_| world.below(2) == 0).for_each(|map| drop(map.take()));
            }
            19..=21 if world.file.borrow().addresses.len() < 5 => {
                world.count("growth");
                let count = 1 + world.file.borrow().addresses.len() % 2;
                let newcomers = Vec::from_iter(
                    (0..MACHINES).filter(|it| !self.wardens.contains(it)).take(count),
                );
                self.change(&[], &Vec::from_iter(newcomers.iter().map(|&it| world.address(it))))
                    .await;
                self.wardens.extend(&newcomers);
                self.stale.extend(newcomers);
            }
            22 if self.may_lose(victim) => {
                world.count("move");
                world.kill(victim);
                let old = world.address(victim);
                world.machines[victim].borrow_mut().port += 1;
                self.change(&[old], &[world.address(victim)]).await;
            }
            23 if self.may_lose(victim) => {
                world.count("retirement");
                self.retired.push(world.address(victim));
                world.replace_disk(victim, Vec::new());
                world.machines[victim].borrow_mut().port += 1;
                self.backups[victim].clear();
                self.stale.remove(&victim);
                self.wardens.remove(&victim);
            }
            24 if !self.retired.is_empty() && self.stale.is_empty() => {
                world.count("removal");
                let retired = std::mem::take(&mut self.retired);
                self.change(&retired, &[]).await;
            }
            _ => self.mend(),
        }
    }
}
