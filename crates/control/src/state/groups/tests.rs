use super::*;
use keelring_protocol::base::timing::LEASE;
use keelring_protocol::layout::{Copies, ShareWord};
use keelring_protocol::map::Map;

fn attend(ticket: u64, stay: Stay, joins: Vec<(String, std::time::Duration)>) -> Change {
    let (name, lease) = ("client".into(), Duration::ZERO);
    let attendance = Attendance { client: 1, name, ticket, call: ticket, stay, joins, lease };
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
fn a_join_changes_as_few_bytes_however_many_groups_its_client_is_in() {
    let (mut groups, map) = (Groups::default(), Map::default());
    let bytes_of_join = |ticket| {
        let joins = vec![(format!("job {ticket:03}"), LEASE)];
        groups.apply(attend(ticket, Stay::Except(Vec::new()), joins), &map, LEASE);
        let mut rows = Vec::new();
        groups.tables_mut().for_each(|it| it.take_changes(0, &mut rows));
        keelring_protocol::council::encode(&rows).len()
    };
    let bytes = Vec::from_iter((1..120).map(bytes_of_join));
    assert!(bytes[118] < bytes[1] + 20, "{bytes:?}");
}

/// A survey of this server that finds one share of group 5.
fn find(groups: &mut Groups, server: usize, label: Option<Label>) {
    let word = ShareWord::from_word(0).opened(GroupId(5), Copies::One);
    let found = vec![Found { place: 0, word, label }];
    groups.survey(Survey { server, format_id: 1, found, proven: Vec::new() });
}

#[test]
fn a_group_without_a_label_lasts_for_the_longest_keep_time() {
    let (mut groups, map) = (Groups::default(), Map::default());
    find(&mut groups, 0, None);
    let mut lives_after = |elapsed| {
        for elapsed in [Duration::ZERO, elapsed] {
            let tick = Tick { seen: groups.serial(), elapsed, ..Tick::default() };
            groups.apply(Change::Tick(tick), &map, LEASE);
        }
        groups.get(GroupId(5)).is_some()
    };
    assert!(lives_after(KEEP_MAX - LEASE));
    assert!(!lives_after(KEEP_MAX));
}

#[test]
fn a_label_without_a_name_replaces_no_real_one() {
    let mut groups = Groups::default();
    find(&mut groups, 0, None);
    let unknown = groups.living[&GroupId(5)].label.clone();
    let real = Label { name: "job".into(), owner: "client".into(), keep: LEASE, born: 3 };
    find(&mut groups, 1, Some(real.clone()));
    find(&mut groups, 0, Some(unknown));
    assert_eq!(groups.living[&GroupId(5)].label, real);
}
