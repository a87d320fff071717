//! A batch or a ledger fails its checksum. That is reported, yields no wrong page, and is mended
//! by `keelring audit --repair`.

use keelring::admin;
use keelring::{Error, Unusable};
use keelring_lab::Cluster;
use keelring_lab::workload::PoolSpec;
use keelring_protocol::layout::{OwnerTag, SeatState, Slot, SlotState};

use crate::commands::{KEELRING, eventually, fails, governed, succeeds};
use crate::fixture::*;

/// A client can corrupt a batch in only one way. Without the keep-alive, it must freeze inside a
/// commit for longer than the quarantine.
#[test]
fn a_very_late_commit_corrupts_the_batches_in_its_old_slots() {
    let spec = PoolSpec { keep_alive: false, quarantine_s: Some(4), ..spec(1) };
    let cluster = governed(&spec);
    let (remote_state, (mut sleeper, _)) =
        (RemoteState::of(&cluster), ScriptedClient::holding(&cluster, BATCH));
    sleeper.ask(Failpoint::freeze(Moment::Before, "give.commit")).unwrap();
    sleeper.tell(Order::Drop(BATCH));
    sleeper.await_freeze();
    // If the give began before the last drop, it also takes a batch to merge with. It writes no body there.
    let mut claims = remote_state.claims();
    claims.retain(|(_, slot)| matches!(slot.state, SlotState::Filling(_)));
    let claimed: Vec<u32> = claims.iter().map(|&(slot, _)| slot).collect();
    assert!(!claimed.is_empty(), "the failpoint missed");

    // Its slots are quarantined, then freed, and then get other batches.
    let heir = bystander(cluster.pool());
    eventually(|| remote_state.claims().is_empty().then_some(()));
    eventually(|| {
        drop(gather(&heir, PAGES));
        patiently(|| heir.flush(RECOVERY)).unwrap();
        claimed.iter().all(|&slot| remote_state.slot(slot).state == SlotState::Full).then_some(())
    });
    heir.close().unwrap();
    assert_sound(&cluster);

    sleeper.process.resume();
    sleeper.answer().unwrap();
    assert_eq!(sleeper.insist(Order::Flush), Err(Refusal::LeaseLost));
    sleeper.ask(Order::Leave).unwrap();
    let audit = admin::audit(cluster.pool(), 0).unwrap();
    assert_eq!(audit.corrupt_slots, claimed);
    assert!((1..=claimed.len() * BATCH).contains(&audit.missing.len()));

    let client = bystander(cluster.pool());
    let pages = gather(&client, PAGES - audit.missing.len());
    assert!(ids(&pages).iter().all(|page| !audit.missing.contains(&page.index)));
    let refusal = patiently(|| client.grab());
    assert!(
        matches!(refusal, Err(Error::Unusable { reason: Unusable::CorruptBatches, .. })),
        "{refusal:?}"
    );
    assert!(client.stats().spoiled > 0);
    fails(&cluster.pool_file(), "audit --repair", "stop the clients");
    client.close().unwrap();
    is_repaired(&cluster, "slots that fail their checksum", audit.missing.len());
}

#[test]
fn a_dead_clients_ledger_is_corrupt() {
    let cluster = Cluster::blank(KEELRING.as_ref(), &spec(1), 1).unwrap();
    let warden = instrumented_warden(&cluster, None);
    cluster.format_all().unwrap();
    let (remote_state, (mut holder, held)) =
        (RemoteState::of(&cluster), ScriptedClient::holding_alone(&cluster, 4 * BATCH));
    holder.process.kill();
    holder.await_death();
    let booked = admin::audit(cluster.pool(), 0).unwrap().held as usize;
    assert!((held.len()..=held.len() + BATCH).contains(&booked), "its ledger has {booked} pages");
    // A checkpoint may have replaced all older records, so only the newest is sure to be needed.
    let address = remote_state.newest_ledger_byte();
    remote_state.write(address, &[!remote_state.read(address, 1)[0]]);

    let client = bystander(cluster.pool());
    eventually(|| (warden.stats().spoiled > 0).then_some(()));
    assert!(
        remote_state.lease_words().iter().any(|lease_word| lease_word.state == SeatState::Corrupt)
    );
    assert!(ids(&gather(&client, PAGES - booked)).is_disjoint(&held));
    client.close().unwrap();
    is_repaired(&cluster, "seats with a damaged ledger: 1", booked);
}

/// Two givers froze until after their quarantines, claimed a slot each, and died. One of their seats
/// is free, and the other has a new client. The repair must free both slots while that client runs.
#[test]
fn very_late_claims_are_freed_whoever_has_their_seats() {
    let spec = PoolSpec { keep_alive: false, quarantine_s: Some(4), ..spec(1) };
    let cluster = governed(&spec);
    let (remote_state, heir) = (RemoteState::of(&cluster), bystander(cluster.pool()));
    let pages = gather(&heir, PAGES);
    let mut seats = (0..).zip(remote_state.lease_words());
    let (seat, word) = seats.find(|(_, word)| word.state == SeatState::Live).unwrap();
    let free_seat = (seat + 1) % spec.geometry().seats as u16;
    for (slot, seat) in [(0, seat), (1, free_seat)] {
        let state =
            SlotState::Filling(OwnerTag { seat, generation: word.generation.wrapping_sub(9) });
        let is_empty = |it: &Slot| it.state == SlotState::Empty;
        let claim = Slot { state, ..eventually(|| Some(remote_state.slot(slot)).filter(is_empty)) };
        remote_state.write(remote_state.layout.slot(slot), &claim.word().to_le_bytes());
    }

    let said = succeeds(&cluster.pool_file(), "audit --repair");
    assert!(said.contains("freed 2 stray claims"), "{said}");
    assert_eq!(remote_state.claims(), []);
    drop(pages);
    heir.close().unwrap();
    assert_sound(&cluster);
}

fn is_repaired(cluster: &Cluster, flaw: &str, missing: usize) {
    let file = cluster.pool_file();
    fails(&file, "audit", flaw);
    let said = succeeds(&file, "audit --repair");
    assert!(said.contains(&format!("put {missing} pages back")), "{said}");
    succeeds(&file, "audit");
    let client = bystander(cluster.pool());
    let pages = gather(&client, PAGES);
    assert_eq!(ids(&pages).len(), PAGES);
    assert!(matches!(patiently(|| client.grab()), Err(Error::Empty)));
}
