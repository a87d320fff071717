//! Models of workers that pop a reserve while the background thread fills it or loses its lease.

use std::rc::Rc;
use std::sync::atomic::Ordering::Relaxed;

use crate::HeldPage;
use crate::id;
use crate::lease_state::LeaseState;
use crate::on;
use crate::reserve::Reserve;
use crate::sync::AtomicU32;

/// The indices of the popped pages. A page that is torn between two pushes counts as page zero.
fn pop(reserve: &Reserve, most: usize) -> Vec<u32> {
    let mut out = vec![0; most];
    let whole = |_: &(), page: HeldPage, tag| {
        if [page.index(), page.position()] == [tag; 2] { tag } else { 0 }
    };
    let count = reserve.pop_as(1, &mut out, || Some(()), whole).map_or(0, |popped| popped.count);
    out[..count].to_vec()
}

fn push<const N: usize>(reserve: &Reserve, indices: [u32; N]) {
    reserve.push(&pages(indices), &indices, |_| None);
}

fn pages<const N: usize>(indices: [u32; N]) -> [HeldPage; N] {
    indices.map(|index| HeldPage::new(index, index))
}

fn first_lease() -> LeaseState {
    let lease = LeaseState::default();
    lease.begin(id(1));
    lease
}

/// A worker may copy a cell, stall while that cell is popped and overwritten, and then go on.
pub fn workers_share_out_a_reserve_that_laps() {
    let reserve = Rc::new(Reserve::default());
    push(&reserve, [1, 2]);
    let worker = on(&reserve, |reserve| pop(reserve, 2));
    let mut popped = pop(&reserve, 1);
    push(&reserve, [3]);

    popped.extend(worker.join().unwrap());
    popped.extend(pop(&reserve, 3));
    popped.sort();
    assert_eq!(popped, [1, 2, 3]);
}

/// A worker may read the old ring or the new ring, and must find the same pages in either.
pub fn a_reserve_grows_under_a_worker() {
    let reserve = Rc::new(Reserve::default());
    push(&reserve, [1, 2]);
    let worker = on(&reserve, |reserve| [pop(reserve, 1), pop(reserve, 2)].concat());
    push(&reserve, [3, 4]);

    let mut popped = worker.join().unwrap();
    popped.extend(pop(&reserve, 4));
    assert_eq!(popped, [1, 2, 3, 4]);
}

/// A worker may stall in the small ring while the reserve leaves that ring, comes back, and overwrites its cells.
pub fn a_reserve_goes_back_to_an_earlier_ring_under_a_worker() {
    let reserve = Rc::new(Reserve::default());
    push(&reserve, [1, 2]);
    let worker = on(&reserve, |reserve| pop(reserve, 1));
    push(&reserve, [3, 4, 5]);
    let mut popped = pop(&reserve, 4);
    push(&reserve, [6]);

    popped.extend(worker.join().unwrap());
    popped.extend(pop(&reserve, 2));
    popped.sort();
    assert_eq!(popped, [1, 2, 3, 4, 5, 6]);
}

/// Whoever sees that a page has been popped must also see that it was pushed.
pub fn a_reserve_is_never_overdrawn() {
    let reserve = Rc::new(Reserve::default());
    push(&reserve, [1]);
    on(&reserve, |reserve| pop(reserve, 2));
    on(&reserve, |reserve| assert!(reserve.len() <= 2 && !pop(reserve, 1).contains(&0)));
    push(&reserve, [2]);
}

/// Two leases are lost in a row, while two workers look.
pub fn a_loss_is_reported_once() {
    let lease = Rc::new(first_lease());
    let workers = [(); 2].map(|()| on(&lease, |lease| lease.report(|_| true)));
    let counted =
        [lease.lose(id(2)), lease.lose(id(3))].into_iter().filter(|&is_new| is_new).count();

    let mut told: Vec<_> = workers.into_iter().flat_map(|worker| worker.join().unwrap()).collect();
    told.extend(lease.report(|_| true));
    told.sort();
    // Lease 2 needs a report only if it could have had pages, which is after the report of lease 1.
    assert!(told == [id(1)] || told == [id(1), id(2)], "{told:?}");
    assert_eq!((counted, lease.settled()), (told.len(), Some(id(3))));
}

/// The steps of `Cache::replace_lease`, against a call that looks at the count of losses.
pub fn whoever_sees_the_next_lease_finds_the_loss() {
    let shared = Rc::new((first_lease(), AtomicU32::new(0)));
    on(&shared, |(lease, unreported)| {
        assert!(lease.current() == id(1) || unreported.load(Relaxed) == 1);
    });
    let (lease, unreported) = &*shared;
    unreported.fetch_add(1, Relaxed);
    lease.lose(id(2));
}

/// The steps of two grabs, against those of a lost lease and a refill under the next. Each page's
/// index is the lease under which it was taken.
pub fn a_loss_is_reported_between_the_pages_of_two_leases() {
    let shared = Rc::new((first_lease(), Reserve::default()));
    push(&shared.1, [1]);
    on(&shared, |(lease, reserve)| {
        let (mut believed, mut index) = (1, pages([0]));
        for _ in 0..2 {
            believed += lease.report(|_| true).map_or(0, |_| 1);
            if let Some(popped) = reserve.pop(&mut index, || lease.settled()) {
                assert_eq!((popped.admitted, index[0].index()), (id(believed), believed));
            }
        }
    });
    let (lease, reserve) = &*shared;
    pop(reserve, 2);
    lease.lose(id(2));
    push(reserve, [2]);
}
