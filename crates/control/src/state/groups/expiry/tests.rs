use std::collections::BTreeMap;

use super::*;
use crate::state::Era;
use crate::state::groups::{GROUPS_MAX, ImportedGroup, ImportedGroups};
use crate::state::import::Import;
use keelring_protocol::council::Replicated;
use keelring_protocol::layout::Label;
use keelring_protocol::map::{FormatRecord, Map};

const KEEP: Duration = Duration::from_secs(20);
const SECOND: Duration = Duration::from_secs(1);

/// A leader's draft, and a follower that gets its batches.
struct Wardens {
    draft: State,
    follower: State,
}

fn era(id: u64) -> Era {
    Era { id, number: id as u32, wardens: Default::default() }
}

impl Wardens {
    /// A [handover](Self::after_a_handover), and the last request of its command.
    fn after_an_import(count: usize) -> Wardens {
        let mut wardens = Wardens::after_a_handover(count);
        wardens.attend(Attendance { client: 2, ..attendance(1, Stay::Only(Vec::new())) });
        wardens
    }

    fn attend(&mut self, attendance: Attendance) {
        self.command(Command::Groups(Change::Attend { attendance, random: 0 }));
    }

    /// An upgrade has just handed over two servers, and so many groups with one share each.
    fn after_a_handover(count: usize) -> Wardens {
        let group = |id: u64| {
            let label = Label { name: id.to_string(), owner: String::new(), keep: KEEP, born: id };
            let shares = [(id as usize % 2, (id / 2) as u16)].into();
            let exposure = Default::default();
            (
                GroupId(id + 1),
                ImportedGroup { label, has_name: true, shares, lost_on: None, exposure },
            )
        };
        let (serial, (ended, outdated_groups, forgotten_loss)) = (count as u64, Default::default());
        let living = (0..serial).map(group).collect();
        let groups = ImportedGroups { living, ended, outdated_groups, forgotten_loss, serial };
        let file = ["a:1".into(), "b:1".into()];
        let mut map = Map::first(0, (&file, &[].into()), &[].into(), &[].into()).unwrap();
        let (revision, earlier) = Default::default();
        let format = FormatRecord { revision, id: 7, place: 0, pages: 9, earlier };
        map.servers.values_mut().for_each(|it| it.format = Some(format.clone()));
        let mut draft = State::default();
        draft.import(Import { map, geometries: BTreeMap::new(), groups }, &era(1)).unwrap();
        draft.take_changes();
        Wardens { follower: draft.clone(), draft }
    }

    /// Fails if the decision is too large.
    fn decide<T>(&mut self, decide: impl FnOnce(&mut State) -> T) -> T {
        let (outcome, batch) = (decide(&mut self.draft), self.draft.take_changes());
        assert!(batch.rows.len() <= 2 * State::ROWS_AT_ONCE, "{} rows", batch.rows.len());
        assert!(self.follower.apply(batch));
        outcome
    }

    fn command(&mut self, command: Command) {
        self.decide(|it| it.decide(Order { nonce: fastrand::u64(..), command })).unwrap();
    }

    fn meet(&mut self, server: usize) {
        self.command(Command::Ran { server, run: 1, after: None });
    }

    /// Ticks as a leader does, and gives how many groups live then.
    fn tick(&mut self, tick: Tick) -> usize {
        let seen = self.draft.groups.serial();
        let mut tick = Tick { seen, ..tick };
        while self.decide(|it| it.tick(tick)) {
            tick = Tick { seen, ..Tick::default() };
        }
        self.follower.groups.living.len()
    }

    fn pass(&mut self, elapsed: Duration) -> usize {
        self.tick(Tick { elapsed, ..Tick::default() })
    }

    /// The most groups, after their upgrade, with one client as their only member.
    fn with_a_member_of_all() -> Wardens {
        let mut wardens = Wardens::after_an_import(GROUPS_MAX);
        (0..2).for_each(|server| wardens.meet(server));
        wardens.pass(SECOND);
        let all = Vec::from_iter(wardens.draft.groups.living.keys().copied());
        let attend = Change::Attend { attendance: attendance(1, Stay::Only(all)), random: 0 };
        wardens.draft.decide(Order { nonce: 0, command: Command::Groups(attend) }).unwrap();
        assert!(wardens.follower.apply(wardens.draft.take_changes()));
        assert_eq!(wardens.pass(100 * SECOND), GROUPS_MAX);
        wardens
    }
}

fn attendance(ticket: u64, stay: Stay) -> Attendance {
    let (name, joins, lease) = Default::default();
    Attendance { client: 1, name, ticket, call: ticket, stay, joins, lease }
}

#[test]
fn the_most_groups_expire_together_in_small_decisions() {
    let mut wardens = Wardens::with_a_member_of_all();
    let absent = vec![(1, Duration::ZERO)];
    assert_eq!(wardens.tick(Tick { absent, ..Tick::default() }), GROUPS_MAX);
    assert_eq!([wardens.pass(KEEP - SECOND), wardens.pass(SECOND)], [GROUPS_MAX, 0]);
    assert!(wardens.draft == wardens.follower);
}

#[test]
fn a_client_leaves_the_most_groups_in_small_decisions() {
    let mut wardens = Wardens::with_a_member_of_all();
    assert!(!wardens.draft.groups.leaves_many(&attendance(1, Stay::Only(Vec::new()))));
    let attendance = attendance(2, Stay::Only(vec![GroupId(5)]));
    while wardens.follower.groups.leaves_many(&attendance) {
        wardens.decide(|it| it.leave_ahead(&attendance));
    }
    wardens.command(Command::Groups(Change::Attend { attendance, random: 0 }));
    let left = [SECOND, KEEP - SECOND, SECOND].map(|it| wardens.pass(it));
    assert_eq!(left, [GROUPS_MAX, GROUPS_MAX, 1]);
    assert!(wardens.draft == wardens.follower);
}

#[test]
fn no_keep_time_runs_until_an_upgrade_has_reached_every_server() {
    let mut wardens = Wardens::after_an_import(3);
    wardens.meet(0);
    assert_eq!([wardens.pass(SECOND), wardens.pass(3_600 * SECOND)], [3; 2]);
    wardens.decide(|it| it.resume(&era(2), true));
    assert_eq!([wardens.pass(SECOND), wardens.pass(3_600 * SECOND)], [3; 2]);
    wardens.meet(1);
    let left = [SECOND, 29 * SECOND + KEEP, SECOND].map(|it| wardens.pass(it));
    assert_eq!(left, [3, 3, 0]);
}

#[test]
fn a_server_that_is_given_up_holds_no_keep_time_after_an_upgrade() {
    let mut wardens = Wardens::after_an_import(3);
    wardens.meet(0);
    assert_eq!(wardens.pass(3_600 * SECOND), 3);
    wardens.decide(|it| it.give_up(&[1])).unwrap();
    let left = [SECOND, 29 * SECOND + KEEP, SECOND].map(|it| wardens.pass(it));
    assert_eq!(left, [3, 3, 0]);
}

#[test]
fn a_member_that_comes_and_goes_cuts_no_grace_of_an_upgrade_short() {
    for is_before_the_end in [true, false] {
        let mut wardens = Wardens::after_an_import(3);
        let attend = |wardens: &mut Wardens, ticket, groups| {
            let attendance = attendance(ticket, Stay::Only(groups));
            wardens.command(Command::Groups(Change::Attend { attendance, random: 0 }));
        };
        wardens.meet(0);
        wardens.pass(3_600 * SECOND);
        let all = Vec::from_iter(wardens.draft.groups.living.keys().copied());
        attend(&mut wardens, 1, all);
        if is_before_the_end {
            attend(&mut wardens, 2, Vec::new());
        }
        wardens.meet(1);
        wardens.pass(SECOND);
        attend(&mut wardens, 3, Vec::new());
        let left = [SECOND, 28 * SECOND + KEEP, SECOND].map(|it| wardens.pass(it));
        assert_eq!(left, [3, 3, 0]);
    }
}

#[test]
fn no_keep_time_runs_until_an_upgrade_has_made_its_last_request() {
    let mut wardens = Wardens::after_a_handover(3);
    (0..2).for_each(|server| wardens.meet(server));
    assert_eq!([wardens.pass(SECOND), wardens.pass(3_600 * SECOND)], [3; 2]);
    wardens.attend(attendance(1, Stay::Only(Vec::new())));
    let left = [SECOND, 29 * SECOND + KEEP, SECOND].map(|it| wardens.pass(it));
    assert_eq!(left, [3, 3, 0]);
}

#[test]
fn a_group_that_its_job_has_joined_expires_beside_a_server_that_an_upgrade_has_lost() {
    let mut wardens = Wardens::after_an_import(3);
    wardens.meet(0);
    wardens.pass(3_600 * SECOND);
    let joins = vec![("0".into(), KEEP)];
    wardens.attend(Attendance { joins, ..attendance(1, Stay::Only(Vec::new())) });
    wardens.attend(attendance(2, Stay::Only(Vec::new())));
    let left = [SECOND, KEEP - SECOND, SECOND, 3_600 * SECOND].map(|it| wardens.pass(it));
    assert_eq!(left, [3, 3, 2, 2]);
}
