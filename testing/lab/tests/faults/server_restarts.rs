//! A server comes back with its memory, with blank memory, or with an old state of its memory.

use std::collections::BTreeSet;
use std::fs;

use keelring::{Client, Error, Unusable};
use keelring_check::PageId;
use keelring_lab::Cluster;

use crate::commands::{cluster, command, eventually, fails, governed, start};
use crate::fixture::*;

const HELD: usize = 4 * BATCH;

#[test]
fn intact_it_carries_on() {
    let mut cluster = governed(&spec(1));
    let (mut holder, held) = ScriptedClient::holding(&cluster, HELD);
    let remote_state = RemoteState::of(&cluster);
    let generations = || {
        remote_state
            .lease_words()
            .iter()
            .map(|lease_word| lease_word.generation)
            .collect::<Vec<_>>()
    };
    for _ in 0..3 {
        let before = generations();
        cluster.restart(0).unwrap();
        assert_eq!(holder.insist(Order::Verify).as_ref(), Ok(&held));
        assert_ne!(generations(), before, "the holder's session did not break");
    }
    let other = bystander(cluster.pool());
    assert!(ids(&gather(&other, PAGES - HELD)).is_disjoint(&held));
    assert_sound(&cluster);
}

#[test]
fn blank_it_is_refused_until_it_is_formatted() {
    let mut cluster = cluster(&spec(1));
    let (holder, held) = ScriptedClient::holding(&cluster, HELD);
    cluster.kill(0);
    fs::remove_file(cluster.region(0)).unwrap();
    cluster.restart(0).unwrap();
    is_refused_until_formatted(&cluster, holder, &held, Unusable::Blank);
}

/// The wrong region is first a blank one, and then that of another server.
#[test]
fn on_the_wrong_region_for_a_while_it_costs_no_lease() {
    let mut cluster = cluster(&spec(2));
    let (mut holder, held) = ScriptedClient::holding(&cluster, HELD);
    let (file, size) = (cluster.pool_file(), spec(2).geometry().region_len());
    cluster.kill(0);
    cluster.kill(1);
    let mistakes = [
        (cluster.region(0).with_extension("typo"), "blank"),
        (cluster.region(1), "it is server 1"),
    ];
    for (region, complaint) in mistakes {
        let line = format!("memnode --server 0 --size {size} --region {}", region.display());
        let _node = start(command(&file, &line));
        fails(&file, "status", complaint);
        std::thread::sleep(std::time::Duration::from_secs(1));
    }
    cluster.restart(0).unwrap();
    cluster.restart(1).unwrap();
    assert_eq!(holder.insist(Order::Verify).as_ref(), Ok(&held));
    assert_sound(&cluster);
}

/// The copy says that the holder's pages are free.
#[test]
fn from_a_copy_it_is_blank() {
    for is_in_place in [false, true] {
        let mut cluster = cluster(&spec(1));
        let (region, copy) = (cluster.region(0), cluster.region(0).with_extension("copy"));
        fs::copy(&region, &copy).unwrap();
        let (holder, held) = ScriptedClient::holding(&cluster, HELD);
        cluster.kill(0);
        match is_in_place {
            true => _ = fs::copy(copy, region).unwrap(),
            false => {
                fs::rename(copy, &region).unwrap();
                cluster.restart(0).expect_err("a node has started on a copy");
                fs::remove_file(region).unwrap();
            }
        }
        cluster.restart(0).unwrap();
        is_refused_until_formatted(&cluster, holder, &held, Unusable::Blank);
    }
}

/// As when a snapshot of a virtual machine is restored: the node itself notices nothing.
#[test]
fn gone_back_in_time_it_is_poisoned() {
    let cluster = cluster(&spec(1));
    let (mut holder, _) = ScriptedClient::holding(&cluster, BATCH);
    let remote_state = RemoteState::of(&cluster);
    let past = remote_state.read(0, remote_state.layout.page(0) as usize);
    let held = holder.insist(Order::Grab(HELD)).unwrap();
    holder.process.pause();
    holder.await_freeze();
    remote_state.write(0, &past);
    holder.process.resume();
    is_refused_until_formatted(&cluster, holder, &held, Unusable::Poisoned);
}

fn is_refused_until_formatted(
    cluster: &Cluster,
    mut holder: ScriptedClient,
    held: &BTreeSet<PageId>,
    why: Unusable,
) {
    assert_eq!(eventually(|| holder.insist(Order::Verify).err()), Refusal::LeaseLost);
    match Client::open(cluster.pool_file()) {
        Err(Error::Unusable { reason, .. }) => assert_eq!(reason, why),
        other => panic!("a newcomer was let in: {:?}", other.map(|client| client.stats())),
    }
    fails(&cluster.pool_file(), "status", "keelring format");

    let _warden = instrumented_warden(cluster, None);
    // The holder has waited for a blank region as long as the wardens do, so their own format may come first.
    if let Err(error) = cluster.format(0) {
        let is_contested =
            |it: &Error| matches!(it, Error::Unusable { reason: Unusable::Contested, .. });
        assert!(
            why == Unusable::Blank && error.downcast_ref().is_some_and(is_contested),
            "{error:#}"
        );
    }
    let all = eventually(|| holder.ask(Order::Grab(PAGES)).ok());
    assert!(all.len() == PAGES && all.is_superset(held));
    assert_sound(cluster);
}
