//! Each violation is planted in a history, beside the nearest history that keeps the promise.

use std::sync::atomic::{AtomicU32, AtomicU64};

use keelring_check::Violation::*;
use keelring_check::{
    Before, Event, Fault, FaultKind, History, Lease, Owners, PageId, Seen, Span, Traffic,
    Violation, check,
};

const A: Lease = Lease { client: 0, server: 0, id: 1 };
const A_AGAIN: Lease = Lease { id: 2, ..A };
const B: Lease = Lease { client: 1, server: 0, id: 1 };
const PAGE: PageId = PageId { server: 0, index: 7 };
const B_TOOK_FROM_A: Seen = Seen::Took { by: B, from: A, pages: 3 };

/// A history in which A and B both worked at 0 s and at 10 s.
struct Timeline(History);

fn timeline() -> Timeline {
    let timeline = Timeline(History::default());
    [(A, 0.0), (B, 0.0), (A, 10.0), (B, 10.0)]
        .into_iter()
        .fold(timeline, |timeline, (lease, at)| timeline.at(at, Seen::Served(lease)))
}

impl Timeline {
    fn during(mut self, from: f64, to: f64, seen: Seen) -> Self {
        let client = match seen {
            Seen::Served(lease)
            | Seen::LeaseLost(lease)
            | Seen::Grabbed(_, lease)
            | Seen::Released(_, lease) => lease.client,
            _ => B.client,
        };
        self.0.events.push(Event { client, span: Span::new(from, to), seen });
        self
    }

    fn at(self, moment: f64, seen: Seen) -> Self {
        self.during(moment, moment, seen)
    }

    fn fault(mut self, from: f64, to: f64, kind: FaultKind) -> Self {
        self.0.faults.push(Fault::exact(kind, Span::new(from, to)));
        self
    }

    fn suspected(mut self, from: f64, to: f64, kind: FaultKind) -> Self {
        self.0.faults.push(Fault::suspected(kind, Span::new(from, to)));
        self
    }

    /// The client makes such calls in each tenth of a second from `from` to `to`.
    fn calls(mut self, client: u32, from: f64, to: f64, call: impl Fn(&mut Traffic, Span)) -> Self {
        for tenth in (from * 10.0).round() as u32..(to * 10.0).round() as u32 {
            let mut traffic = Traffic { client, ..Traffic::default() };
            call(&mut traffic, Span::new(0.01, 0.09).shifted(f64::from(tenth) / 10.0));
            self.0.traffic.push(traffic);
        }
        self
    }

    fn asks(self, client: u32, from: f64, to: f64) -> Self {
        self.calls(client, from, to, |traffic, call| traffic.refuse(call, true))
    }

    fn gets(self, client: u32, from: f64, to: f64) -> Self {
        self.calls(client, from, to, Traffic::serve)
    }

    /// The client returns so many pages of server 0, just after `moment`.
    fn returns(self, client: u32, moment: f64, pages: u32) -> Self {
        self.calls(client, moment, moment + 0.1, |traffic, call| {
            (0..pages).for_each(|_| traffic.count_return(0));
            traffic.give_back(call);
        })
    }

    fn with(mut self, change: impl FnOnce(&mut History)) -> Self {
        change(&mut self.0);
        self
    }

    #[track_caller]
    fn shows(self, expected: &[Violation]) {
        let verdict = check(&self.0);
        let found = verdict.violations.iter().filter(|(_, count)| count.unwrap_or(0) > 0);
        assert_eq!(found.map(|(kind, _)| *kind).collect::<Vec<_>>(), expected, "{verdict:#?}");
        assert_eq!(verdict.is_clean(), expected.is_empty());
    }
}

#[test]
fn what_a_run_could_not_show_is_not_reported_as_zero() {
    let verdict = check(&timeline().0);
    let checked =
        verdict.violations.iter().filter(|(_, count)| count.is_some()).map(|(kind, _)| *kind);
    assert_eq!(checked.collect::<Vec<_>>(), [DoubleHold, Evicted, WrongPage, Hung]);
    assert_eq!((verdict.reclaim_s_max, verdict.return_s_max), (None, None));
}

#[test]
fn a_page_may_be_taken_only_from_an_expired_lease() {
    timeline().at(5.0, B_TOOK_FROM_A).shows(&[DoubleHold]);
    timeline().at(60.0, B_TOOK_FROM_A).shows(&[DoubleHold]);
    timeline().at(5.0, Seen::Took { by: A, from: A, pages: 1 }).shows(&[DoubleHold]);
    let crashed = || timeline().fault(10.0, 10.0, FaultKind::Crash(A.client));
    crashed().at(12.0, B_TOOK_FROM_A).shows(&[DoubleHold]);
    crashed().at(14.0, B_TOOK_FROM_A).shows(&[]);
    timeline().fault(10.0, 11.0, FaultKind::Wipe(0)).at(12.0, B_TOOK_FROM_A).shows(&[]);
}

#[test]
fn a_frozen_client_that_records_its_grab_late_convicts_nobody() {
    let frozen = || timeline().fault(10.0, 16.0, FaultKind::Pause(A.client));
    frozen().during(10.0, 16.0, Seen::Took { by: A, from: B, pages: 1 }).shows(&[]);
    frozen().at(15.0, B_TOOK_FROM_A).at(16.1, Seen::Served(A)).shows(&[DoubleHold]);
}

#[test]
fn a_lost_lease_is_told_before_anything_succeeds() {
    let frozen = || timeline().fault(10.0, 16.0, FaultKind::Pause(A.client));
    frozen().at(16.1, Seen::LeaseLost(A)).at(16.2, Seen::Served(A_AGAIN)).shows(&[]);
    frozen().at(16.2, Seen::Served(A_AGAIN)).shows(&[DoubleHold]);
    frozen().at(16.2, Seen::Served(A_AGAIN)).at(16.3, Seen::LeaseLost(A)).shows(&[DoubleHold]);
    frozen().at(16.1, Seen::LeaseLost(A)).at(16.2, Seen::Served(A)).shows(&[DoubleHold]);
}

#[test]
fn sampled_holds_convict_only_beyond_the_clock_error() {
    let holds = |second_from: f64| {
        let first = timeline().at(1.0, Seen::Grabbed(PAGE, A)).at(3.0, Seen::Released(PAGE, A));
        let both = first.at(second_from, Seen::Grabbed(PAGE, B)).at(6.0, Seen::Released(PAGE, B));
        both.with(|history| history.clock_error = 0.1)
    };
    holds(3.5).shows(&[]);
    holds(2.95).shows(&[]);
    holds(2.5).shows(&[DoubleHold]);
    let vanished =
        || timeline().at(1.0, Seen::Grabbed(PAGE, A)).fault(10.0, 12.0, FaultKind::Crash(A.client));
    vanished().at(9.0, Seen::Grabbed(PAGE, B)).shows(&[DoubleHold]);
    vanished().at(10.5, Seen::Grabbed(PAGE, B)).at(11.0, Seen::Served(B)).shows(&[]);
}

#[test]
fn corruption_is_excused_only_by_an_eviction_without_the_keep_alive() {
    let corrupt = || timeline().at(20.0, Seen::Corrupt(PAGE));
    let evicted =
        || corrupt().fault(10.0, 16.0, FaultKind::Pause(A.client)).at(16.0, Seen::LeaseLost(A));
    corrupt().with(|history| history.late_writes = true).shows(&[Corrupt]);
    evicted().shows(&[Corrupt]);
    evicted().with(|history| history.late_writes = true).shows(&[]);
}

#[test]
fn missing_and_wrong_pages_count() {
    timeline().with(|history| history.missing = Some(0)).shows(&[]);
    timeline().with(|history| history.missing = Some(1)).shows(&[Lost]);
    timeline().at(1.0, Seen::WrongPage).shows(&[WrongPage]);
}

#[test]
fn only_a_long_pause_or_a_cut_link_may_cost_a_lease() {
    let lost = || timeline().at(17.0, Seen::LeaseLost(A));
    lost().shows(&[Evicted]);
    lost().fault(10.0, 12.0, FaultKind::Pause(A.client)).shows(&[Evicted]);
    lost().fault(10.0, 16.0, FaultKind::Outage(0)).shows(&[Evicted]);
    lost().fault(10.0, 16.0, FaultKind::Cut(A.client, 1)).shows(&[Evicted]);
    lost().fault(1.0, 7.0, FaultKind::Pause(A.client)).shows(&[Evicted]);
    lost().fault(10.0, 16.0, FaultKind::Cut(A.client, 0)).shows(&[]);
    lost()
        .fault(10.0, 12.0, FaultKind::Pause(A.client))
        .fault(12.05, 14.05, FaultKind::Pause(A.client))
        .shows(&[]);
}

#[test]
fn a_grab_hangs_only_while_its_process_runs() {
    timeline().during(1.0, 1.1, Seen::Overdue { by: 0.09, queued: 0.0 }).shows(&[]);
    let queued = timeline().during(1.0, 3.0, Seen::Overdue { by: 0.09, queued: 1.9 });
    assert_eq!(check(&queued.0).excused.queued_grabs, 1);
    let slow = || timeline().during(1.0, 3.0, Seen::Overdue { by: 2.0, queued: 0.0 });
    slow().shows(&[Hung]);
    slow().fault(1.0, 2.0, FaultKind::Pause(B.client)).shows(&[Hung]);
    slow().fault(1.0, 2.95, FaultKind::Pause(B.client)).shows(&[]);
}

#[test]
fn empty_is_false_only_if_a_page_had_long_been_free() {
    let unheld = || timeline().during(1.0, 6.0, Seen::Unheld(0));
    unheld().at(2.5, Seen::Empty).at(6.5, Seen::Empty).shows(&[]);
    unheld().at(4.0, Seen::Empty).shows(&[FalseEmpty]);
    unheld().at(4.0, Seen::Empty).fault(2.0, 4.0, FaultKind::Pause(A.client)).shows(&[]);
}

#[test]
fn a_return_is_late_only_if_somebody_went_without() {
    timeline().during(1.0, 9.0, Seen::Unheld(0)).shows(&[]);
    let dry = || timeline().during(0.0, 5.0, Seen::Dry).during(5.0, 10.0, Seen::Dry);
    dry().during(4.0, 6.5, Seen::Unheld(0)).shows(&[LateReturn]);
    dry().during(4.0, 6.5, Seen::Unheld(0)).fault(4.0, 6.0, FaultKind::Outage(0)).shows(&[]);
    let verdict = check(&dry().during(4.0, 4.5, Seen::Unheld(0)).0);
    assert_eq!((verdict.violations[&LateReturn], verdict.return_s_max), (Some(0), Some(0.5)));
}

#[test]
fn a_return_that_nobody_else_can_have_claimed_gets_one_second() {
    let refused_at =
        |moment| timeline().during(0.0, moment, Seen::Dry).during(4.0, 5.3, Seen::Unheld(0));
    refused_at(5.2).during(3.0, 9.0, Seen::Alone).shows(&[LateReturn]);
    refused_at(5.05).during(3.0, 9.0, Seen::Alone).shows(&[]);
    refused_at(5.2).during(4.5, 9.0, Seen::Alone).shows(&[]);
    refused_at(5.2).during(3.0, 9.0, Seen::Alone).fault(4.0, 4.5, FaultKind::Outage(0)).shows(&[]);
}

#[test]
fn a_crashed_clients_pages_are_due_nine_seconds_later() {
    let crashed = || timeline().fault(10.0, 10.0, FaultKind::Crash(A.client));
    let verdict = check(&crashed().at(15.5, B_TOOK_FROM_A).0);
    assert_eq!((verdict.violations[&LateReclaim], verdict.reclaim_s_max), (Some(0), Some(1.5)));
    assert_eq!(check(&crashed().at(25.0, B_TOOK_FROM_A).0).violations[&LateReclaim], None);
    let dry = || crashed().during(12.0, 30.0, Seen::Dry);
    dry().at(21.0, B_TOOK_FROM_A).shows(&[LateReclaim]);
    dry().during(9.5, 21.0, Seen::Unheld(0)).shows(&[LateReclaim]);
    dry().at(21.0, B_TOOK_FROM_A).fault(12.0, 16.0, FaultKind::Outage(0)).shows(&[]);
}

#[test]
fn an_unreachable_server_is_refused_after_a_second() {
    timeline().fault(9.5, 15.0, FaultKind::Outage(0)).shows(&[]);
    timeline().fault(8.5, 15.0, FaultKind::Outage(0)).shows(&[Guessed]);
    timeline().fault(8.5, 15.0, FaultKind::Outage(1)).shows(&[]);
    timeline().fault(8.5, 15.0, FaultKind::Cut(A.client, 0)).shows(&[Guessed]);
    timeline().fault(8.5, 15.0, FaultKind::Cut(9, 0)).shows(&[]);
}

#[test]
fn the_table_tells_who_had_a_page_or_since_when_nobody() {
    let leases: Vec<_> = (0..2 * Owners::LEASE_WORDS).map(|_| AtomicU64::new(0)).collect();
    let entries: Vec<_> = (0..16).map(|_| AtomicU32::new(0)).collect();
    let owners = Owners::new(&leases, &entries, 8);
    let (a, b) = (owners.enrol(A).unwrap(), owners.enrol(B).unwrap());
    assert_eq!(owners.claim(PageId { server: 0, index: 8 }, a, 0), Before::Foreign);
    assert_eq!(owners.claim(PageId { server: 2, index: 0 }, a, 0), Before::Foreign);
    assert_eq!(owners.claim(PAGE, a, 0), Before::Free(0));
    assert_eq!(owners.claim(PAGE, b, 0), Before::Held(a));
    owners.release(PAGE, a, Owners::tick(1.0));
    assert_eq!(owners.held_by_lease(), [(B, 1)].into());
    owners.release(PAGE, b, Owners::tick(2.0));
    let Before::Free(age) = owners.claim(PAGE, a, Owners::tick(5.0)) else {
        panic!("it was released")
    };
    assert_eq!(Owners::returned_at(age, 5.0), 2.0);

    // Both return a page at the same moment, and A then hears that its lease is lost.
    let other = PageId { index: 6, ..PAGE };
    owners.claim(other, b, 0);
    owners.release(PAGE, a, 100);
    owners.release(other, b, 100);
    owners.mark_lost(a);
    assert_eq!(owners.claim(PAGE, b, 130), Before::Forfeited(30, a));
    assert_eq!(owners.claim(other, b, 130), Before::Free(30));
    assert_eq!(owners.lease(a), A);
}

/// A freezes between its grab and its claim. When it wakes, its pages are B's.
#[test]
fn a_frozen_clients_late_claim_and_release_prove_no_absence() {
    let leases: Vec<_> = (0..Owners::LEASE_WORDS).map(|_| AtomicU64::new(0)).collect();
    let entries: Vec<_> = (0..8).map(|_| AtomicU32::new(0)).collect();
    let owners = Owners::new(&leases, &entries, 8);
    let (a, b) = (owners.enrol(A).unwrap(), owners.enrol(B).unwrap());
    let (kept, returned) = (PAGE, PageId { index: 6, ..PAGE });
    for page in [kept, returned] {
        owners.claim(page, b, 0);
        assert_eq!(owners.claim(page, a, 0), Before::Held(b));
        owners.doubt(page, a);
        owners.release(page, a, 100);
    }
    owners.release(returned, b, 200);
    assert_eq!(owners.claim(returned, b, 900), Before::Free(700));
    // B died with this page, so the page was not free from tick 100 on.
    assert_eq!(owners.claim(kept, b, 900), Before::Free(0));
}

#[test]
fn an_eviction_excuses_only_the_victims_own_late_returns() {
    let evicted = || {
        let dry = timeline().during(11.0, 30.0, Seen::Dry).at(10.75, Seen::LeaseLost(A));
        let ordered = dry.suspected(10.0, 10.05, FaultKind::Evict(A.client));
        ordered.suspected(10.0, 10.05, FaultKind::Crash(A.client))
    };
    let forfeited = |lease| Seen::Forfeited { lease, grab_s: 0.0 };
    let victims = |to| evicted().during(10.775, to, forfeited(A));
    victims(15.0).shows(&[]);
    victims(21.0).shows(&[LateReclaim]);
    // A healthy client returns a page at the very moment at which the victim does.
    victims(15.0).during(10.775, 15.0, Seen::Unheld(0)).shows(&[LateReturn]);
    // So does a client that loses its lease much later, and for another reason.
    let later = victims(15.0).fault(20.0, 26.0, FaultKind::Pause(B.client));
    later.at(26.0, Seen::LeaseLost(B)).during(10.775, 15.0, forfeited(B)).shows(&[LateReturn]);
}

#[test]
fn a_cut_excuses_an_eviction_only_if_it_outlasts_the_promised_pause() {
    let cut = |from, to| {
        timeline().at(17.0, Seen::LeaseLost(A)).fault(from, to, FaultKind::Cut(A.client, 0))
    };
    cut(11.0, 11.001).shows(&[Evicted]);
    cut(11.0, 13.0).shows(&[Evicted]);
    // The lease was renewed no earlier than 9 s, so only a second of this cut can have cost it.
    cut(4.0, 9.9).shows(&[Evicted]);
    cut(11.0, 13.0).fault(13.0, 14.0, FaultKind::Pause(A.client)).shows(&[]);
    assert_eq!(check(&cut(11.0, 14.0).0).excused.evictions, 1);
}

#[test]
fn stalls_add_up_only_if_no_renewal_fits_between_them() {
    let lost = || timeline().at(17.0, Seen::LeaseLost(A));
    let series = |count: u32, length: f64, gap: f64| {
        let starts = (0..count).map(|number| 10.0 + f64::from(number) * (length + gap));
        starts.fold(lost(), |all, from| all.fault(from, from + length, FaultKind::Pause(A.client)))
    };
    series(6, 0.45, 0.4).shows(&[Evicted]);
    series(2, 2.0, 0.2).shows(&[Evicted]);
    series(40, 0.01, 0.09).shows(&[Evicted]);
    series(6, 0.45, 0.01).shows(&[]);
    let starved =
        |all: Timeline, from| all.suspected(from, from + 0.95, FaultKind::Starved(A.client));
    [10.0, 11.0, 12.0, 13.0].into_iter().fold(lost(), starved).shows(&[Evicted]);
}

#[test]
fn neither_a_stalled_worker_nor_a_slow_server_excuses_an_eviction() {
    let lost = |kind| timeline().at(17.0, Seen::LeaseLost(A)).suspected(10.0, 16.0, kind);
    lost(FaultKind::Stall(A.client)).shows(&[Evicted]);
    lost(FaultKind::Slow(0)).shows(&[Evicted]);
    lost(FaultKind::Cut(A.client, A.server)).shows(&[Evicted]);
    lost(FaultKind::Starved(B.client)).shows(&[Evicted]);
    lost(FaultKind::Starved(A.client)).shows(&[]);
    lost(FaultKind::Freeze).shows(&[]);
}

#[test]
fn only_its_own_process_standing_still_excuses_a_slow_grab() {
    let slow = |kind| {
        timeline()
            .during(1.0, 3.0, Seen::Overdue { by: 2.0, queued: 0.0 })
            .suspected(1.0, 3.0, kind)
    };
    slow(FaultKind::Stall(B.client)).shows(&[Hung]);
    slow(FaultKind::Starved(B.client)).shows(&[Hung]);
    assert_eq!(check(&slow(FaultKind::Freeze).0).excused.slow_grabs, 1);
}

#[test]
fn a_fault_excuses_only_the_returns_that_it_can_have_held_up() {
    let late = || timeline().during(0.0, 30.0, Seen::Dry).during(14.0, 17.0, Seen::Unheld(0));
    late().fault(13.0, 17.0, FaultKind::Outage(1)).shows(&[LateReturn]);
    late().fault(13.0, 17.0, FaultKind::Cut(A.client, 1)).shows(&[LateReturn]);
    late().fault(12.0, 12.001, FaultKind::Cut(A.client, 0)).shows(&[LateReturn]);
    // These clients stopped before the return, so they are merely ahead of it in the ring.
    late().fault(13.5, 15.5, FaultKind::Pause(A.client)).shows(&[LateReturn]);
    late().fault(13.0, 13.0, FaultKind::Crash(A.client)).shows(&[LateReturn]);
    late().suspected(15.1, 16.5, FaultKind::Stall(A.client)).shows(&[LateReturn]);

    late().suspected(14.0, 16.5, FaultKind::Stall(A.client)).shows(&[]);
    late().suspected(13.0, 16.5, FaultKind::Starved(A.client)).shows(&[]);
    late().fault(14.5, 14.5, FaultKind::Crash(A.client)).shows(&[]);
    late().fault(14.5, 16.0, FaultKind::Pause(A.client)).shows(&[]);
    late().fault(13.0, 16.0, FaultKind::Cut(A.client, 0)).shows(&[]);
}

#[test]
fn a_long_pause_excuses_no_more_than_a_crash() {
    let absent_until = |to| {
        let dry = timeline().during(0.0, 60.0, Seen::Dry);
        dry.fault(10.0, 40.0, FaultKind::Pause(A.client)).during(9.9, to, Seen::Unheld(0))
    };
    absent_until(19.5).shows(&[]);
    absent_until(21.0).shows(&[LateReturn]);
}

#[test]
fn a_fault_excuses_only_the_reclaims_that_it_can_have_held_up() {
    let late = || {
        let crashed = timeline().fault(10.0, 10.0, FaultKind::Crash(A.client));
        crashed.during(12.0, 30.0, Seen::Dry).at(21.0, B_TOOK_FROM_A)
    };
    late().suspected(19.0, 20.5, FaultKind::Stall(B.client)).shows(&[LateReclaim]);
    late().fault(12.0, 20.0, FaultKind::Outage(1)).shows(&[LateReclaim]);
    late().fault(12.0, 30.0, FaultKind::Pause(7)).shows(&[LateReclaim]);
    let excused = check(&late().fault(15.0, 15.0, FaultKind::Crash(7)).0);
    assert!(excused.is_clean());
    assert_eq!((excused.excused.late_reclaims, excused.reclaim_s_max), (1, None));
}

#[test]
fn a_slow_link_puts_recovery_off_only_if_it_is_the_wardens() {
    let slow = |client| FaultKind::SlowLink(client, 0, 450);
    let late = |until| {
        let crashed = timeline().fault(10.0, 10.0, FaultKind::Crash(A.client));
        let dry = crashed.during(12.0, 30.0, Seen::Dry).at(until, B_TOOK_FROM_A);
        dry.at(until, Seen::Served(B)).suspected(11.0, 20.0, slow(7))
    };
    late(25.0).shows(&[LateReclaim]);
    late(25.0).suspected(11.0, 20.0, slow(B.client)).shows(&[LateReclaim]);
    late(25.0).suspected(11.0, 20.0, FaultKind::NoWardens).shows(&[]);
    // The slow client may have claimed the pages from the ring, which counts as grabbing them.
    late(21.5).shows(&[]);
}

#[test]
fn a_slow_reclaim_is_in_the_maximum_even_without_a_witness() {
    let crashed = timeline().fault(10.0, 10.0, FaultKind::Crash(A.client));
    let verdict = check(&crashed.at(25.0, B_TOOK_FROM_A).0);
    assert!(verdict.is_clean());
    assert_eq!((verdict.reclaim_s_max, verdict.reclaims_unproven), (Some(11.0), 1));
}

#[test]
fn the_verdict_says_how_much_was_excused() {
    let faulty = timeline()
        .during(0.0, 20.0, Seen::Dry)
        .during(1.0, 4.0, Seen::Unheld(0))
        .fault(1.0, 4.0, FaultKind::Outage(0))
        .suspected(12.0, 13.0, FaultKind::Freeze)
        .with(|history| history.measured = Some(Span::new(0.0, 20.0)));
    let excused = check(&faulty.0).excused;
    assert_eq!((excused.late_pages, excused.time_share, excused.stall_time_share), (1, 0.3, 0.1));

    // An outage of another server leaves the average as it is, but no time is counted twice.
    let both = faulty.during(1.0, 2.0, Seen::Unheld(1)).fault(3.0, 6.0, FaultKind::Outage(1));
    let excused = check(&both.0).excused;
    assert_eq!((excused.time_share, excused.time_share_any_server), (0.3, 0.4));
}

#[test]
fn a_slow_link_excuses_an_eviction_only_beyond_what_a_lease_survives() {
    let slow = |ms| {
        let link = FaultKind::SlowLink(A.client, 0, ms);
        timeline().at(17.0, Seen::LeaseLost(A)).suspected(9.0, 17.0, link)
    };
    let cut = FaultKind::Cut(A.client, 0);
    slow(500).shows(&[Evicted]);
    slow(50).fault(11.0, 12.5, cut).shows(&[Evicted]);
    slow(100).fault(11.0, 12.5, cut).shows(&[]);
    slow(600).shows(&[]);
    // A short pause breaks no session, so only four round trips are added to the pause.
    let pause = FaultKind::Pause(A.client);
    slow(450).fault(11.0, 11.1, pause).shows(&[Evicted]);
    slow(100).fault(11.0, 12.5, pause).shows(&[Evicted]);
    slow(450).fault(11.0, 11.5, pause).shows(&[]);
    slow(100).fault(11.0, 12.5, pause).fault(10.5, 11.5, FaultKind::Outage(0)).shows(&[]);
}

#[test]
fn a_client_starves_in_a_second_if_it_has_at_most_one_rival() {
    let hungry = |to| timeline().asks(0, 1.0, to).gets(1, 0.0, 9.0);
    hungry(2.1).returns(1, 1.2, 512).shows(&[Starved]);
    hungry(2.0).returns(1, 1.2, 512).shows(&[]);
    hungry(2.1).returns(1, 1.2, 511).shows(&[]);
    hungry(2.1).returns(1, 1.6, 512).shows(&[]);
    hungry(2.1).returns(0, 1.2, 512).shows(&[]);
    hungry(9.0).returns(1, 6.0, 512).shows(&[Starved]);
    hungry(2.1).returns(1, 1.2, 512).gets(0, 1.9, 2.0).shows(&[]);
    hungry(1.5).asks(0, 1.8, 2.4).returns(1, 1.2, 512).shows(&[]);
    hungry(2.1).returns(1, 1.2, 768).asks(2, 1.0, 1.5).shows(&[Starved]);
    hungry(2.1).returns(1, 1.2, 9_999).asks(2, 1.0, 1.5).asks(3, 1.0, 1.5).shows(&[]);
    // These grabs need several pages, or the client is at its limit.
    let greedy = timeline().calls(0, 1.0, 9.0, |traffic, call| traffic.refuse(call, false));
    greedy.returns(1, 1.2, 9_999).shows(&[]);
}

#[test]
fn a_client_starves_in_five_seconds_among_any_number_of_rivals() {
    let crowd = |to| {
        let rival = |timeline: Timeline, id| timeline.asks(id, 0.0, 9.0).gets(id, 4.0, 4.1);
        (2..641).fold(timeline().asks(0, 1.0, to), rival)
    };
    crowd(6.1).returns(1, 3.0, 640 * 256).shows(&[Starved]);
    crowd(6.0).returns(1, 3.0, 640 * 256).shows(&[]);
    crowd(6.1).returns(1, 3.0, 640 * 256 - 1).shows(&[]);
    crowd(6.1).returns(1, 3.6, 640 * 256).shows(&[]);
}

#[test]
fn a_client_that_asks_every_two_seconds_starves_too() {
    let seldom = |times: &[f64]| {
        let ask = |timeline: Timeline, &at: &f64| timeline.asks(0, at, at + 0.15);
        times.iter().fold(timeline().gets(1, 0.0, 12.0), ask).returns(1, 3.0, 512)
    };
    seldom(&[1.0, 3.0, 5.0, 7.0]).shows(&[Starved]);
    seldom(&[1.0, 3.0, 5.0]).gets(0, 7.0, 7.1).shows(&[]);
    seldom(&[1.0, 3.0, 7.0]).gets(0, 5.0, 5.1).shows(&[]);
    seldom(&[1.0, 4.0, 7.0]).shows(&[]);
}

#[test]
fn only_a_fault_between_the_returner_and_the_hungry_client_excuses_starvation() {
    let starved =
        |kind| timeline().asks(0, 1.0, 2.1).returns(1, 1.2, 512).suspected(1.5, 1.6, kind);
    use FaultKind::{Blind, Crash, Cut, Freeze, Outage, Pause};
    for kind in [Pause(0), Pause(1), Cut(0, 0), Cut(1, 0), Outage(0), Freeze, Blind] {
        starved(kind).shows(&[]);
    }
    for kind in [Pause(2), Cut(0, 1), Cut(2, 0), Outage(1), Crash(2), FaultKind::NoWardens] {
        starved(kind).shows(&[Starved]);
    }
    // A client that has crashed may have been asking, and not have said so.
    starved(Crash(2)).suspected(3.0, 3.0, Crash(3)).shows(&[]);
    starved(Pause(2)).with(|history| history.clock_error = 0.3).shows(&[]);
}

fn with_long_lease() -> Timeline {
    timeline().with(|history| history.lease_s = Some(30.0))
}

#[test]
fn the_default_lease_survives_a_pause_or_a_cut_of_twenty_seconds() {
    for kind in [FaultKind::Pause(A.client), FaultKind::Cut(A.client, 0)] {
        let lost = |until| with_long_lease().fault(11.0, until, kind).at(45.0, Seen::LeaseLost(A));
        lost(31.0).shows(&[Evicted]);
        lost(32.0).shows(&[]);
        lost(44.0).at(38.0, B_TOOK_FROM_A).shows(&[DoubleHold]);
        lost(44.0).at(41.0, B_TOOK_FROM_A).shows(&[]);
    }
}

#[test]
fn only_a_crash_that_the_wardens_may_have_missed_waits_for_the_default_lease() {
    let back_at = |moment| {
        let crashed = with_long_lease().fault(10.0, 10.0, FaultKind::Crash(A.client));
        crashed.during(12.0, 60.0, Seen::Dry).at(moment, B_TOOK_FROM_A)
    };
    back_at(15.0).shows(&[]);
    back_at(21.0).shows(&[LateReclaim]);
    back_at(24.0).fault(12.0, 13.0, FaultKind::Outage(0)).shows(&[LateReclaim]);
    let silent = |moment| back_at(moment).with(|history| history.silent_crashes.push(A.client));
    silent(45.0).shows(&[]);
    silent(47.0).shows(&[LateReclaim]);
    let unheard = |moment| back_at(moment).suspected(9.0, 12.0, FaultKind::NoWardens);
    unheard(47.0).shows(&[]);
    unheard(49.0).shows(&[LateReclaim]);
}

#[test]
fn a_frozen_clients_reserve_is_due_five_seconds_after_the_default_lease() {
    let absent_until = |moment| {
        let frozen = with_long_lease().fault(11.0, 70.0, FaultKind::Pause(7));
        frozen.during(10.5, moment, Seen::Unheld(0)).during(12.0, 60.0, Seen::Dry)
    };
    absent_until(46.0).shows(&[]);
    absent_until(48.0).shows(&[LateReturn]);
}

#[test]
fn a_return_needs_no_warden() {
    let late = timeline().during(3.0, 9.0, Seen::Unheld(0)).during(2.0, 10.0, Seen::Dry);
    late.suspected(1.0, 10.0, FaultKind::NoWardens).shows(&[LateReturn]);
}

#[test]
fn no_link_excuses_the_eviction_of_a_client_that_the_wardens_heard() {
    for kind in [FaultKind::Cut(A.client, 0), FaultKind::SlowLink(A.client, 0, 9_000)] {
        let lost = || timeline().fault(11.0, 19.0, kind).at(20.0, Seen::LeaseLost(A));
        lost().shows(&[]);
        lost().fault(11.0, 19.0, FaultKind::Heard(A.client)).shows(&[Evicted]);
    }
}
