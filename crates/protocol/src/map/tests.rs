use super::codec::Index;
use super::groups::{Attendance, Change, Stay};
use super::servers::{EARLIER_MACHINES_MAX, SERVERS_WITH_HISTORY};
use super::*;
use crate::SERVERS_MAX;
use crate::council::{Replicated, decode, encode};
use crate::layout::{ClientId, Geometry, NAME_LEN_MAX, SettingsWord};

fn apply(state: &mut State, command: Command) -> Result<(), String> {
    state.apply(Order { nonce: fastrand::u64(..), command })
}

fn adopted(file: &[&str]) -> State {
    let (mut state, mut found) = (State::default(), Map::of_founding(u64::MAX));
    found.found(&Vec::from_iter(file.iter().map(|&at| at.into())), &[].into());
    apply(&mut state, Command::Adopt { found, era: 1 << 16 }).unwrap();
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
    let mut state = adopted(&["a:1", "", "c:1"]);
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
        assert_eq!(read(&adopted(&[text]).map().encode([0, 0]), [0, 0]), None);
        let mut state = adopted(&["a:1"]);
        assert!(add(&mut state, 1, text).is_err());
        let rack = Command::Rack { server: 0, added: Revision(0), rack: text.into() };
        assert!(apply(&mut state, rack).is_err() && apply(&mut state, limit(text, None)).is_err());
        assert_eq!(state.map(), adopted(&["a:1"]).map());
    }
}

#[test]
fn the_largest_map_fits_its_buffer_and_a_reader_of_one_change_fetches_little_of_it() {
    let address = |server: usize| format!("{server:037}:7400");
    let mut state = adopted(&[&address(0)]);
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

#[test]
fn the_closest_pattern_sets_a_clients_limit() {
    let mut state = adopted(&["a:1"]);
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
    let (mut state, file) = (adopted(&file), file.map(String::from));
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
    let mut state = adopted(&["a:1"]);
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
    let (mut state, address) = (adopted(&["a:1"]), |machine| format!("{machine}:1"));
    for machine in 0..=EARLIER_MACHINES_MAX + 1 {
        add(&mut state, 1, &address(machine)).unwrap();
        remove(&mut state, 1);
    }
    let has_had = |machine| state.map().has_had(1, machine_at(&address(machine)));
    assert!(!has_had(0) && (1..=EARLIER_MACHINES_MAX + 1).all(has_had));
}

#[test]
fn months_of_changes_forget_no_limit_that_is_set() {
    let mut state = adopted(&["a:1"]);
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
fn a_file_adds_no_server_to_a_founded_pool_and_needs_to_list_only_one() {
    let file = ["route:1", "", "c:1"].map(String::from);
    assert_eq!(adopted(&["a:1", "b:1"]).map().addresses(&file), ["route:1", "b:1"]);
}

#[test]
fn a_provisional_map_gives_way_to_a_forgotten_one_and_keeps_its_own_changes() {
    let mut old = adopted(&["a:1", "b:1", "c:1"]);
    let limit = Command::Limit { pattern: "job".into(), limit: Some(Limit::Pages(5)) };
    let mut forgotten = old.clone();
    apply(&mut forgotten, limit.clone()).unwrap();
    let resume = |found: &Map, is_provisional| Command::Resume {
        proof: Proof::Nothing,
        found: found.clone(),
        era: 1 << 17,
        mark: 0,
        is_provisional,
    };
    let provisionally = resume(old.map(), true);
    apply(&mut old, provisionally).unwrap();
    assert!(apply(&mut old, limit).is_err());
    remove(&mut old, 2);
    apply(&mut old, Command::Evict { client: 7 }).unwrap();
    assert!(!forgotten.map().clone().advance(old.map()));

    let mut provisional = old.map().clone();
    apply(&mut old, resume(forgotten.map(), false)).unwrap();
    assert!(provisional.advance(old.map()) && !old.map().is_provisional());
    assert_eq!(old.map().limit_of("job"), Some(5));
    assert!(!old.map().lists(2) && old.map().is_evicted(ClientId(7)));
    assert_eq!(old.groups().forgotten_loss(), Some(2));
}

/// Whether a group without shares is flagged if an unsurveyed server is lost after these cold starts.
fn is_flagged_after(cold_starts: &[(Proof, bool)]) -> bool {
    let mut state = adopted(&["a:1", "b:1", "c:1"]);
    let (name, homes, renews) = Default::default();
    let (stay, joins) = (Stay::Only(Vec::new()), vec![("job".into(), Default::default())]);
    let attendance = Attendance { client: 1, name, ticket: 1, call: 1, stay, joins, homes, renews };
    apply(&mut state, Command::Groups(Change::Attend { attendance, random: 7 })).unwrap();
    for (era, &(proof, is_provisional)) in (1 << 17..).zip(cold_starts) {
        let found = state.map().clone();
        apply(&mut state, Command::Resume { found, era, mark: 0, is_provisional, proof }).unwrap();
        state = decode(&encode(&state)).unwrap();
    }
    let added = state.map().added_at(2);
    apply(&mut state, Command::Drain { server: 2, added, is_draining: true }).unwrap();
    let drained = state.map().revised_at(2);
    apply(&mut state, Command::Remove { server: 2, drained, is_lost: true }).unwrap();
    state.groups().living().next().unwrap().1.lost_on.is_some()
}

#[test]
fn only_a_proven_log_knows_what_an_unsurveyed_server_had() {
    let (proven, unproven) = ((Proof::Shares, false), (Proof::Nothing, false));
    let provisional = (Proof::Nothing, true);
    assert!(!is_flagged_after(&[proven]) && !is_flagged_after(&[provisional, proven, proven]));
    assert!(is_flagged_after(&[unproven]) && is_flagged_after(&[proven, provisional]));
    assert!(is_flagged_after(&[proven, unproven]) && is_flagged_after(&[unproven, proven]));
    assert!(is_flagged_after(&[unproven, provisional, proven]));
}

#[test]
fn the_cold_start_in_an_earlier_releases_log_has_its_old_outcome() {
    let [unproven, proven] = [false, true].map(|it| decode::<Proof>(&encode(&it)).unwrap());
    assert_eq!((unproven, proven), (Proof::Nothing, Proof::Decisions));
    assert!(is_flagged_after(&[(proven, false)]));
    let trust = [false, true].map(|it| decode::<groups::Trust>(&encode(&it)));
    assert_eq!(trust, [groups::Trust::Unproven, groups::Trust::Behind].map(Some));
}
