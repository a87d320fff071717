use super::*;
use crate::base::timing::LEASE;
use crate::map::Map;

fn attend(ticket: u64, stay: Stay, joins: Vec<(String, std::time::Duration)>) -> Change {
    let (name, (homes, renews)) = ("client".into(), Default::default());
    let attendance =
        Attendance { client: 1, name, ticket, call: ticket, stay, joins, homes, renews };
    Change::Attend { attendance, random: 7 }
}

fn join(ticket: u64) -> Change {
    attend(ticket, Stay::Except(Vec::new()), vec![("job".into(), LEASE)])
}

#[test]
fn a_departure_that_arrives_after_a_later_join_is_ignored() {
    let (mut groups, map) = (Groups::default(), Map::default());
    let leave = |ticket| attend(ticket, Stay::Only(Vec::new()), Vec::new());
    let members = [join(1), join(3), leave(2), leave(4)].map(|change| {
        groups.apply(change, &map, LEASE);
        groups.living.values().map(|group| group.members.len()).sum::<usize>()
    });
    assert_eq!(members, [1, 1, 1, 0]);
}

#[test]
fn a_tick_that_was_decided_before_a_join_ends_no_group() {
    let (mut groups, map) = (Groups::default(), Map::default());
    let absence = |seen| Change::Tick(Tick { seen, absent: vec![(1, LEASE)], ..Tick::default() });
    groups.apply(join(1), &map, LEASE);
    let seen = groups.serial();
    groups.apply(join(2), &map, LEASE);
    groups.apply(absence(seen), &map, LEASE);
    assert!(groups.named("job").is_some());
    groups.apply(absence(groups.serial()), &map, LEASE);
    assert_eq!(groups.named("job"), None);
}

#[test]
fn a_server_with_a_longer_lease_lengthens_the_keep_times_of_older_groups() {
    let (mut groups, map, lease) = (Groups::default(), Map::default(), 5 * LEASE);
    groups.apply(join(1), &map, LEASE);
    let lives = [lease - Duration::from_millis(1), lease].map(|silence| {
        let tick = Tick { seen: groups.serial(), absent: vec![(1, silence)], ..Tick::default() };
        groups.apply(Change::Tick(tick), &map, lease);
        groups.named("job").is_some()
    });
    assert_eq!(lives, [true, false]);
}
