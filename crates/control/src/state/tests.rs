use keelring_protocol::SERVERS_MAX;
use keelring_protocol::council::{decode, encode};
use keelring_protocol::layout::{
    ClientId, Copies, Forwarding, IndexCopy, Link, NAME_LEN_MAX, SettingsWord, Spot,
};
use keelring_protocol::map::codec::Index;
use keelring_protocol::map::groups::{Attendance, Change, Stay};
use keelring_protocol::map::servers::{EARLIER_MACHINES_MAX, SERVERS_WITH_HISTORY};
use keelring_protocol::map::{EVICTIONS_MAX, FormatRecord, Limit, Revision, machine_at};

use super::*;

/// Decides, and checks that a follower gets the same state from the changed rows.
fn replicated<T>(state: &mut State, decide: impl FnOnce(&mut State) -> T) -> T {
    let mut follower = state.clone();
    let outcome = decide(state);
    assert!(follower.apply(state.take_changes()) && follower == *state);
    outcome
}

fn apply(state: &mut State, command: Command) -> Result<(), String> {
    replicated(state, |it| it.decide(Order { nonce: fastrand::u64(..), command }))
}

fn era(id: u64) -> Era {
    Era { id, number: 1 << 16, wardens: Default::default() }
}

fn created(file: &[&str]) -> State {
    let (mut state, file) = (State::default(), Vec::from_iter(file.iter().map(|&at| at.into())));
    let first = Map::first(0, (&file, &[].into()), &[].into(), &[].into()).unwrap();
    replicated(&mut state, |it| it.create(first, u64::MAX, &era(1)));
    state
}

/// Adds a server whose record is as long as can be.
fn add(state: &mut State, server: usize, address: &str) -> Result<(), String> {
    apply(state, Command::Reserve { server, address: address.into() })?;
    let revision = Revision((1 << 52) + state.map().revision().0);
    let earlier = vec![u16::MAX; if server < SERVERS_WITH_HISTORY { 32 } else { 1 }];
    let (id, place, pages) = (fastrand::u64(1 << 62..1 << 63), u64::MAX, u32::MAX);
    let format = FormatRecord { revision, id, place, pages, earlier };
    apply(
        state,
        Command::Add {
            server,
            address: address.into(),
            rack: String::new(),
            format,
            geometry: Geometry::new(9),
            lifetime: Default::default(),
        },
    )
}

fn remove(state: &mut State, server: usize) {
    let added = state.map().added_at(server);
    apply(state, Command::Drain { server, added, is_draining: true }).unwrap();
    let drained = state.map().revised_at(server);
    apply(state, Command::Remove { server, drained, is_lost: false }).unwrap();
}

fn limit(pattern: &str, limit: Option<Limit>) -> Command {
    Command::Limit { pattern: pattern.into(), limit }
}

fn read(bytes: &[u8], context: [u64; 2]) -> Option<Map> {
    let (index, places) = Index::decode(bytes, context)?;
    let sections: Option<Vec<_>> = places.into_iter().map(|place| bytes.get(place)).collect();
    Map::decode(&index, &sections?)
}

#[test]
fn a_map_survives_its_bytes_and_no_damage_goes_unseen() {
    let mut state = created(&["a:1", "", "c:1"]);
    add(&mut state, 70, "d:1").unwrap();
    remove(&mut state, 0);
    apply(&mut state, limit("*", Some(Limit::Pages(7)))).unwrap();
    apply(&mut state, Command::Evict { client: 9 }).unwrap();
    assert_eq!(decode(&encode(&state)), Some(state.clone()));
    let bytes = state.map().encode([1, 2]);
    assert_eq!(read(&bytes, [1, 2]).as_ref(), Some(state.map()));
    assert_eq!(read(&bytes, [1, 6]), None);
    for bit in 0..8 * bytes.len() {
        let mut damaged = bytes.clone();
        damaged[bit / 8] ^= 1 << (bit % 8);
        assert_eq!(read(&damaged, [1, 2]), None);
    }
}

#[test]
fn text_with_a_terminal_escape_is_neither_committed_nor_decoded() {
    for text in ["\x1b[2J:7400", "\u{9b}2J"] {
        assert_eq!(read(&created(&[text]).map().encode([0, 0]), [0, 0]), None);
        let mut state = created(&["a:1"]);
        assert!(add(&mut state, 1, text).is_err());
        let rack = Command::Rack { server: 0, added: Revision(0), rack: text.into() };
        assert!(apply(&mut state, rack).is_err() && apply(&mut state, limit(text, None)).is_err());
        assert_eq!(state.map(), created(&["a:1"]).map());
    }
}

#[test]
fn the_largest_map_fits_its_buffer_and_a_reader_of_one_change_fetches_little_of_it() {
    let address = |server: usize| format!("{server:037}:7400");
    let mut state = created(&[&address(0)]);
    for server in 1..SERVERS_MAX {
        add(&mut state, server, &address(server)).unwrap();
    }
    assert!(add(&mut state, SERVERS_MAX, "more:1").is_err());
    let most = Some(Limit::Pages(u64::MAX));
    let mut limits = (0..).map(|job| apply(&mut state, limit(&format!("{job:064}"), most)));
    assert!(limits.find_map(Result::err).unwrap().contains("map is full"));
    for client in 0..=EVICTIONS_MAX as u64 {
        apply(&mut state, Command::Evict { client: !client }).unwrap();
    }
    let whole = state.map().encode([0, 0]);
    assert!(whole.len() <= SettingsWord::BUFFER_LEN, "{}", whole.len());
    assert!(Index::decode(&whole[..1024], [0, 0]).is_some());

    let drain = Command::Drain { server: 700, added: state.map().added_at(700), is_draining: true };
    for (command, most) in [(drain, 4_000), (Command::Evict { client: 1 }, 8_300)] {
        let before = state.map().sections();
        apply(&mut state, command).unwrap();
        let new = state.map().sections().into_iter().filter(|section| !before.contains(section));
        assert!((1..most).contains(&new.flatten().count()));
    }
}

/// Gives every server a forwarding, with as many copies of its index as the map allows.
fn forward_all(state: &mut State) -> Result<(), String> {
    let map = state.map().clone();
    let forwarding = |number: usize| {
        let nonce = fastrand::u64(1 << 63..);
        let copy = |at: usize| {
            let link = Link { server: (1_000 + at) as u16, slot: 1 << 24, stamp: u32::MAX };
            IndexCopy { root: Spot { link, format: u16::MAX }, nonce }
        };
        let kinds = [Copies::One, Copies::Two].into_iter().skip(number % 3);
        Forwarding {
            index: (0..map.index_copies()).map(copy).collect(),
            buckets: 1 << 20,
            is_moving: number % 2 == 1,
            has_strays: number % 5 > 1,
            stray_kinds: kinds.collect(),
            ..Forwarding::default()
        }
    };
    let changes = map.numbers().map(|at| (at, Some(forwarding(at)))).collect();
    apply(state, Command::Forward { changes })
}

fn expect_whole_copy(state: &mut State) {
    for client in 0..=EVICTIONS_MAX as u64 {
        state.map.obey(&Command::Evict { client: !client }).unwrap();
    }
    let whole = state.map().encode([0, 0]);
    assert!(whole.len() <= SettingsWord::BUFFER_LEN, "{}", whole.len());
    assert!(Index::decode(&whole[..1024], [0, 0]).is_some());
    assert!(read(&whole, [0, 0]).as_ref() == Some(state.map()));
}

#[test]
fn the_largest_pool_can_move_the_parcels_of_all_its_servers() {
    let file = (0..SERVERS_MAX).map(|at| format!("memory-{at:04}.b.datacenter.example:7400"));
    let file = Vec::from_iter(file);
    let mut state = created(&Vec::from_iter(file.iter().map(String::as_str)));
    for (&server, entry) in &mut state.map.servers {
        let (id, place, earlier) = (fastrand::u64(..), fastrand::u64(..), vec![u16::MAX]);
        entry.format = Some(FormatRecord { revision: Revision(9), id, place, pages: !0, earlier });
        entry.rack = format!("r{:03}", server % 50);
    }
    state.take_changes();
    let most = Some(Limit::Pages(u64::MAX));
    let mut limits = (0..).map(|job| apply(&mut state, limit(&format!("{job:064}"), most)));
    assert!(limits.find_map(Result::err).unwrap().contains("map is full"));
    apply(&mut state, Command::Silent { servers: (0..512).collect() }).unwrap();
    forward_all(&mut state).unwrap();
    (0..SERVERS_MAX).step_by(100).for_each(|server| remove(&mut state, server));
    expect_whole_copy(&mut state);
}

#[test]
fn a_pool_of_long_and_unlike_names_grows_only_while_all_its_parcels_can_move() {
    let (mut state, mut chance) = (created(&["a:1"]), fastrand::Rng::with_seed(1));
    let mut name = || String::from_iter((0..200).map(|_| chance.alphabetic()).chain(['é']));
    let refusal = (1..).find_map(|server| add(&mut state, server, &name()).err());
    assert!(refusal.unwrap().contains("map is full") && state.map().members().count() > 300);
    forward_all(&mut state).unwrap();
    expect_whole_copy(&mut state);
}

#[test]
fn the_closest_pattern_sets_a_clients_limit() {
    let mut state = created(&["a:1"]);
    let (pages, long) = (|count| Some(Limit::Pages(count)), "x".repeat(NAME_LEN_MAX));
    for (pattern, most) in [
        ("*", pages(1)),
        ("sort*", pages(20)),
        ("sorter*", pages(3)),
        ("sorter", Some(Limit::Unlimited)),
        ("sorted", None),
        (&long, pages(4)),
    ] {
        apply(&mut state, limit(pattern, most)).unwrap();
    }
    let names = ["join", "sorted", "sorter-7", "sorter", &format!("{long}y")];
    let found = names.map(|name| state.map().limit_of(name));
    assert_eq!(found, [Some(1), Some(20), Some(3), None, Some(4)]);
    assert!(apply(&mut state, limit("a*b", None)).is_err());
}

#[test]
fn only_a_later_addition_undoes_a_removal() {
    let file = ["a:1", "b:1", "c:1"];
    let (mut state, file) = (created(&file), file.map(String::from));
    remove(&mut state, 1);
    let undrain = Command::Drain { server: 1, added: Revision(0), is_draining: false };
    assert!(apply(&mut state, undrain).is_err());
    let removed = state.map().clone();
    assert_eq!(removed.addresses(&file), ["a:1", "", "c:1"]);
    add(&mut state, 1, "d:1").unwrap();
    let mut known = state.map().clone();
    assert!(!known.advance(&removed));
    assert_eq!(known.addresses(&file), ["a:1", "d:1", "c:1"]);
}

#[test]
fn a_reserved_number_is_for_one_node_only() {
    let mut state = created(&["a:1"]);
    apply(&mut state, Command::Reserve { server: 1, address: "b:1".into() }).unwrap();
    for (server, address) in [(1, "c:1"), (2, "b:1"), (2, "a:1"), (0, "c:1")] {
        assert!(add(&mut state, server, address).is_err());
    }
    add(&mut state.clone(), 1, "b:1").unwrap();
    apply(&mut state, Command::Remove { server: 1, drained: Revision(0), is_lost: true }).unwrap();
    add(&mut state, 1, "c:1").unwrap();
}

#[test]
fn a_number_remembers_its_last_machines_through_any_removal() {
    let (mut state, address) = (created(&["a:1"]), |machine| format!("{machine}:1"));
    for machine in 0..=EARLIER_MACHINES_MAX + 1 {
        add(&mut state, 1, &address(machine)).unwrap();
        remove(&mut state, 1);
    }
    let has_had = |machine| state.map().has_had(1, machine_at(&address(machine)));
    assert!(!has_had(0) && (1..=EARLIER_MACHINES_MAX + 1).all(has_had));
}

#[test]
fn months_of_changes_forget_no_limit_that_is_set() {
    let mut state = created(&["a:1"]);
    apply(&mut state, limit("*", Some(Limit::Pages(7)))).unwrap();
    for round in 0..3_000 {
        for most in [Some(Limit::Unlimited), None] {
            apply(&mut state, limit(&format!("{round:064}"), most)).unwrap();
        }
        apply(&mut state, Command::Evict { client: round }).unwrap();
    }
    let map = state.map();
    assert!(map.limits().eq([("*", Limit::Pages(7))]) && map.is_evicted(ClientId(2_999)));
    assert!(map.may_have_forgotten(2) && !map.may_have_forgotten(2_000));
}

#[test]
fn a_file_adds_no_server_to_a_pool_and_needs_to_list_only_one() {
    let file = ["route:1", "", "c:1"].map(String::from);
    assert_eq!(created(&["a:1", "b:1"]).map().addresses(&file), ["route:1", "b:1"]);
}

fn attend(state: &mut State, (client, ticket): (u64, u64), stay: Stay, job: Option<&str>) {
    let (name, lease) = Default::default();
    let joins = Vec::from_iter(job.map(|it| (it.into(), Default::default())));
    let attendance = Attendance { client, name, ticket, call: ticket, stay, joins, lease };
    apply(state, Command::Groups(Change::Attend { attendance, random: fastrand::u64(..) }))
        .unwrap();
}

fn join(state: &mut State, client: u64, job: &str) {
    attend(state, (client, 1), Stay::Except(Vec::new()), Some(job));
}

fn is_flagged(state: &State, job: &str) -> bool {
    state.groups().get(state.groups().named(job).unwrap()).unwrap().lost_on.is_some()
}

#[test]
fn only_a_proven_log_knows_what_an_unsurveyed_server_had() {
    let is_flagged_after = |proofs: &[bool]| {
        let mut state = created(&["a:1", "b:1", "c:1"]);
        join(&mut state, 1, "job");
        for (id, &is_proven) in (2..).zip(proofs) {
            replicated(&mut state, |it| it.resume(&era(id), is_proven));
            state = decode(&encode(&state)).unwrap();
        }
        replicated(&mut state, |it| it.give_up(&[2])).unwrap();
        is_flagged(&state, "job")
    };
    assert!(!is_flagged_after(&[true]) && !is_flagged_after(&[true, true]));
    assert!([&[false][..], &[true, false], &[false, true]].into_iter().all(is_flagged_after));
}

#[test]
fn a_join_writes_few_bytes_however_large_the_state_is() {
    let mut state = created(&["a:1"]);
    (1..300).for_each(|client| {
        join(&mut state, client, if client % 2 == 0 { "large" } else { "other" })
    });
    attend(&mut state, (2, 2), Stay::Only(Vec::new()), None);
    let (stay, joins, (name, lease)) =
        (Stay::Except(Vec::new()), vec![("large".into(), Default::default())], Default::default());
    let attendance = Attendance { client: 999, name, ticket: 1, call: 1, stay, joins, lease };
    state
        .decide(Order {
            nonce: 0,
            command: Command::Groups(Change::Attend { attendance, random: 1 }),
        })
        .unwrap();
    assert!(encode(&state.take_changes()).len() < 150);
    assert_eq!(decode(&encode(&state)), Some(state));
}

#[test]
fn a_batch_fits_only_the_state_on_which_it_was_decided() {
    let mut state = created(&["a:1"]);
    let mut deposed = state.clone();
    apply(&mut state, Command::Evict { client: 1 }).unwrap();
    deposed.decide(Order { nonce: 1, command: Command::ReloadKeys }).unwrap();
    let before = state.clone();
    assert!(!state.apply(deposed.take_changes()));
    assert_eq!(state, before);
}

#[test]
fn a_log_lacks_a_forgotten_mark_however_far_it_goes_on() {
    let mut old = created(&["a:1"]);
    let (known, mut forgotten) = (old.mark(), old.clone());
    apply(&mut forgotten, Command::ReloadKeys).unwrap();
    replicated(&mut old, |it| it.resume(&era(2), false));
    (0..5).for_each(|_| apply(&mut old, Command::ReloadKeys).unwrap());
    assert!(old.contains(known) && old.contains(old.mark()) && !old.contains(forgotten.mark()));
}

#[test]
fn a_rebuild_takes_the_newest_map_and_every_mark_and_flags_every_group() {
    let mut old = created(&["a:1", "b:1"]);
    join(&mut old, 1, "job");
    let mut forgotten = old.clone();
    add(&mut forgotten, 2, "c:1").unwrap();
    let (map, mark) = (forgotten.map().clone(), forgotten.mark());
    let regions = vec![(2, map.latest_format(2).unwrap().clone(), mark)];
    let all = Findings { map: map.clone(), lost: vec![0, 1, 2], ..Findings::default() };
    assert!(replicated(&mut old, |it| it.rebuild(&all, &era(2))).is_err() && !old.is_current_in(2));

    replicated(&mut old, |it| {
        it.rebuild(&Findings { map, regions, forgotten: Vec::new(), lost: vec![1] }, &era(2))
    })
    .unwrap();
    assert!(
        old.is_current_in(2)
            && old.contains(mark)
            && old.map().revision() > forgotten.map().revision()
    );
    assert!(
        old.map().members().eq([0, 2]) && old.groups().is_rebuilding() && is_flagged(&old, "job")
    );
    assert_eq!(old.groups().forgotten_loss(), Some(1));
}

#[test]
fn a_rebuild_flags_new_groups_only_after_a_loss_or_a_start_without_a_proof() {
    for is_proven in [true, false] {
        let mut state = created(&["a:1"]);
        replicated(&mut state, |it| it.resume(&era(2), is_proven));
        let findings = Findings { map: state.map().clone(), ..Findings::default() };
        replicated(&mut state, |it| it.rebuild(&findings, &era(3))).unwrap();
        assert_eq!(state.groups().forgotten_loss().is_none(), is_proven);
    }
}

#[test]
fn a_rebuild_takes_in_a_map_that_the_wardens_have_overtaken() {
    let mut old = created(&["a:1"]);
    let mut forgotten = old.clone();
    add(&mut forgotten, 1, "b:1").unwrap();
    apply(&mut forgotten, Command::Evict { client: 7 }).unwrap();
    replicated(&mut old, |it| it.resume(&era(2), false));
    let (map, forgotten) = (old.map().clone(), vec![forgotten.map().clone()]);
    replicated(&mut old, |it| {
        it.rebuild(&Findings { map, forgotten, ..Findings::default() }, &era(2))
    })
    .unwrap();
    assert!(old.map().members().eq([0, 1]) && old.map().is_evicted(ClientId(7)));
}

#[test]
fn a_loss_flags_new_groups_once_a_server_has_been_ahead() {
    for was_ahead in [false, true] {
        let mut state = created(&["a:1", "b:1"]);
        replicated(&mut state, |it| was_ahead.then(|| it.doubt()));
        replicated(&mut state, |it| it.give_up(&[1])).unwrap();
        assert_eq!(state.groups().forgotten_loss(), was_ahead.then_some(1));
    }
}

/// Two logs that have gone on from one disk, each with a guess.
fn forks() -> [State; 2] {
    let disk = created(&["a:1", "b:1"]);
    [2, 3].map(|id| {
        let mut fork = disk.clone();
        replicated(&mut fork, |it| it.resume(&era(id), false));
        assert!(!fork.map().has_forgotten(disk.map()));
        fork
    })
}

#[test]
fn a_rebuild_keeps_what_was_decided_since_a_guess() {
    let [mut forgotten, mut current] = forks();
    apply(&mut current, Command::Evict { client: 7 }).unwrap();
    (8..10).for_each(|client| apply(&mut forgotten, Command::Evict { client }).unwrap());
    let (own, map) = (current.map().clone(), forgotten.map().clone());
    assert!(own.has_forgotten(&map));
    let findings = Findings { map: map.clone(), ..Findings::default() };
    replicated(&mut current, |it| it.rebuild(&findings, &era(3))).unwrap();
    assert_eq!(current.map().evicted().count(), 3);
    assert!(!current.map().has_forgotten(&own) && !current.map().has_forgotten(&map));
}

#[test]
fn a_forgotten_format_replaces_no_region() {
    use keelring_protocol::Unusable::{Forgotten, Replaced};
    let format = |revision, id, earlier: &[u64]| {
        let earlier =
            earlier.iter().copied().map(keelring_protocol::layout::short_format).collect();
        FormatRecord { revision: Revision(revision), id, place: 0, pages: 9, earlier }
    };
    let mut map = created(&["a:1"]).map().clone();
    map.accept_format(0, &format(3, 30, &[20, 10]));
    let admit = |format| map.admit_format(0, map.history, &format);
    assert_eq!(admit(format(2, 20, &[10])), Err(Replaced));
    assert_eq!(admit(format(0, 5, &[])), Err(Replaced));
    for revision in 2..5 {
        assert_eq!(admit(format(revision, 21, &[10])), Err(Forgotten));
    }
    for (found, kept) in [(format(2, 20, &[10]), 30), (format(2, 21, &[10]), 21)] {
        map.accept_format(0, &found);
        assert_eq!(map.latest_format_id(0), Some(kept));
    }
}

#[test]
fn the_wardens_forget_no_guess_beside_a_server_that_stays_away() {
    let [forgotten, mut current] = forks();
    let mut eras = 4..;
    while current.may_guess() {
        replicated(&mut current, |it| it.resume(&era(eras.next().unwrap()), false));
        assert!(current.map().has_forgotten(forgotten.map()) && eras.start < 20);
    }
    replicated(&mut current, |it| it.give_up(&[1])).unwrap();
    let (server, format_id, found, proven) = (0, 1, Vec::new(), Vec::new());
    let format = FormatRecord { revision: Revision(1), id: 1, place: 0, pages: 9, earlier: vec![] };
    let (geometry, lifetime) = (Geometry::new(9), Default::default());
    apply(&mut current, Command::Formatted { server, replaces: None, format, geometry, lifetime })
        .unwrap();
    let survey = keelring_protocol::map::groups::Survey { server, format_id, found, proven };
    apply(&mut current, Command::Groups(Change::Survey(survey))).unwrap();
    assert!(current.may_guess());
    replicated(&mut current, |it| it.resume(&era(20), false));
    assert!(current.map().guesses.len() == 8 && !current.map().has_forgotten(forgotten.map()));
}
