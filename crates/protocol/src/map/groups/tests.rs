use super::*;
use crate::base::timing::LEASE;
use crate::map::Map;

#[test]
fn a_tick_that_was_decided_before_a_join_ends_no_group() {
    let (mut groups, map) = (Groups::default(), Map::default());
    let join = |ticket| {
        let (name, stay, homes) = ("client".into(), Stay::Except(Vec::new()), Vec::new());
        let joins = vec![("job".into(), LEASE)];
        let attendance = Attendance {
            client: 1,
            name,
            ticket,
            call: ticket,
            stay,
            joins,
            homes,
            renews: Vec::new(),
        };
        Change::Attend { attendance, random: 7 }
    };
    let absence = |seen| Change::Tick(Tick { seen, absent: vec![(1, LEASE)], ..Tick::default() });
    groups.apply(join(1), &map);
    let seen = groups.serial();
    groups.apply(join(2), &map);
    groups.apply(absence(seen), &map);
    assert!(groups.named("job").is_some());
    groups.apply(absence(groups.serial()), &map);
    assert_eq!(groups.named("job"), None);
}
