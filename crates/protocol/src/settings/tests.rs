use super::*;
use crate::layout::ServerState;

/// Settings after some random changes, whose revisions often collide.
fn random(rng: &mut fastrand::Rng) -> Settings {
    let mut settings = Settings::default();
    for _ in 0..rng.usize(..8) {
        let (revision, server) = (settings.next_revision(rng.u64(..4)), rng.usize(..3));
        let limits = [None, Some(Limit::Unlimited), Some(Limit::Pages(rng.u64(..3)))];
        let states = [ServerState::Active, ServerState::Draining, ServerState::Removed];
        match rng.u8(..5) {
            3 => settings.request_key_reload(revision),
            0 => settings.add_server(server, ["a:1", "b:1"][rng.usize(..2)], revision),
            1 => settings.set_server_state(server, states[rng.usize(..3)], revision),
            2 => settings.evict(ClientId(rng.u64(..3)), revision),
            _ => settings
                .set_limit(["*", "a"][server % 2], limits[rng.usize(..3)], revision)
                .unwrap(),
        }
    }
    settings
}

fn merged(copies: &[&Settings]) -> Settings {
    let mut all = Settings::default();
    copies.iter().for_each(|copy| _ = all.merge(copy));
    all
}

#[test]
fn copies_merge_to_the_same_in_any_order_and_survive_their_bytes() {
    let rng = &mut fastrand::Rng::with_seed(1);
    for _ in 0..2_000 {
        let [a, b, c] = [(); 3].map(|()| random(rng));
        let mut all = merged(&[&a, &b, &c]);
        assert_eq!(all, merged(&[&c, &merged(&[&b, &a])]));
        assert!(!all.merge(&b));

        let mut bytes = all.encode([1, 2]);
        assert_eq!(Settings::decode(&bytes, [1, 2]), Some(all));
        assert_eq!(Settings::decode(&bytes, [1, 6]), None);
        let at = rng.usize(..bytes.len());
        bytes[at] ^= rng.u8(1..);
        assert_eq!(Settings::decode(&bytes, [1, 2]), None);
    }
}

#[test]
fn the_closest_pattern_sets_a_clients_limit() {
    let mut settings = Settings::default();
    let (pages, long) = (|count| Some(Limit::Pages(count)), "x".repeat(NAME_LEN_MAX));
    for (pattern, limit) in [
        ("*", pages(1)),
        ("sort*", pages(20)),
        ("sorter*", pages(3)),
        ("sorter", Some(Limit::Unlimited)),
        ("sorted", None),
        (&long, pages(4)),
    ] {
        settings.set_limit(pattern, limit, Revision(1)).unwrap();
    }
    let names = ["join", "sorted", "sorter-7", "sorter", &format!("{long}y")];
    assert_eq!(
        names.map(|name| settings.limit_of(name)),
        [Some(1), Some(20), Some(3), None, Some(4)]
    );
    assert!(settings.set_limit("a*b", None, Revision(1)).is_err());
}

#[test]
fn only_a_later_addition_undoes_a_removal() {
    let file = ["a:1", "b:1", "c:1"].map(String::from);
    let (mut removed, mut undrained) = (Settings::default(), Settings::default());
    [&mut removed, &mut undrained]
        .into_iter()
        .for_each(|settings| settings.found(&file, &[].into()));
    removed.set_server_state(1, ServerState::Removed, Revision(1));
    undrained.set_server_state(1, ServerState::Active, Revision(9));
    let mut all = merged(&[&removed, &undrained]);
    assert_eq!(all.addresses(&file), ["a:1", "", "c:1"]);
    all.add_server(1, "d:1", all.next_revision(0));
    assert_eq!(merged(&[&all, &removed]).addresses(&file), ["a:1", "d:1", "c:1"]);
}

#[test]
fn a_number_remembers_its_last_machines_through_any_removal() {
    let (mut settings, address) = (Settings::default(), |machine| format!("{machine}:1"));
    for machine in 0..=EARLIER_MACHINES_MAX + 1 {
        settings.add_server(1, &address(machine), settings.next_revision(0));
        settings.set_server_state(1, ServerState::Removed, settings.next_revision(0));
    }
    let settings = Settings::decode(&settings.encode([1, 2]), [1, 2]).unwrap();
    let has_had = |machine| settings.has_had(1, machine_at(&address(machine)));
    assert!(!has_had(0) && (1..=EARLIER_MACHINES_MAX + 1).all(has_had));
}

#[test]
fn months_of_changes_forget_no_limit_that_is_set() {
    let mut settings = Settings::default();
    settings.set_limit("*", Some(Limit::Pages(7)), Revision(1)).unwrap();
    for round in 2..3_000 {
        settings.set_limit(&format!("{round:064}"), None, Revision(round)).unwrap();
        settings.settle_limits(Revision(round - 1));
        settings.evict(ClientId(round), Revision(round));
    }
    assert_eq!(settings.limit_of("anybody"), Some(7));
    assert!(settings.is_evicted(ClientId(2_999)));
    assert!(
        settings.may_have_forgotten(Revision(2)) && !settings.may_have_forgotten(Revision(2_000))
    );
    assert!(settings.encode([0, 0]).len() <= crate::layout::SettingsWord::BUFFER_LEN);
}

#[test]
fn no_old_copy_brings_back_a_limit_that_was_unset_and_forgotten() {
    let (mut old, limit) = (Settings::default(), Some(Limit::Pages(7)));
    old.set_limit("unset", limit, Revision(2)).unwrap();
    old.set_limit("kept", limit, Revision(3)).unwrap();
    let mut new = old.clone();
    new.set_limit("unset", None, Revision(4)).unwrap();
    let mut jobs = (5..).map(|job| new.set_limit(&format!("job-{job}"), None, Revision(job)));
    assert!(jobs.find_map(Result::err).unwrap().contains("bring that server back"));
    new.settle_limits(new.limits_revision());
    assert_eq!(new.limits.len(), 1);
    for all in [merged(&[&old, &new]), merged(&[&new, &old])] {
        assert_eq!(["unset", "kept"].map(|name| all.limit_of(name)), [None, Some(7)]);
    }
}

#[test]
fn a_file_adds_no_server_to_a_founded_pool_and_needs_to_list_only_one() {
    let mut settings = Settings::default();
    settings.found(&["a:1", "b:1"].map(String::from), &[].into());
    assert_eq!(settings.addresses(&["route:1", "", "c:1"].map(String::from)), ["route:1", "b:1"]);
}
