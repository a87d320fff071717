//! A client that wants every page there is.
//!
//! The ring hands pages out in turn, so in a well-stocked pool a page that came back late looks
//! like one that waited. Only while the pool is dry does a page's absence prove anything.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::Result;
use keelring::{Busy, Error};
use keelring_check::{Seen, Span, terms};
use keelring_harness::promote;

use super::contents::Contents;
use super::notes::Notes;
use super::ownership::OwnershipTracker;
use super::{Allocator, Site};

/// How far the one thread of a probe goes ahead of the workers.
const PROBE_PRIORITY: i32 = 5;
const GRAB_PAGES: usize = 4096;
const DEADLINE: Duration = Duration::from_millis(5);
/// The pool is dry once it has shown no stock for this long, and while refusals come this often.
const REFUSAL_GAP_S_MAX: f64 = 0.25;
/// How often a dry interval is reported while it lasts.
const REPORT_S: f64 = 0.1;

/// Holds all free pages during each of the workload's probes.
pub(super) fn probe<A: Allocator>(site: Site<'_, A>) -> Result<()> {
    let (agent, clock) = (site.agent, site.agent.clock());
    agent.await_start()?;
    // This one thread must outeat the whole fleet, even when the cores are full.
    promote(rustix::thread::gettid(), PROBE_PRIORITY);
    let mut probes = agent.assignment.workload.probes.clone();
    probes.sort_by(|a, b| a.at_s.total_cmp(&b.at_s));
    for probe in probes {
        let begin = (agent.start.wait() + probe.at_s).min(agent.end());
        let end = (begin + probe.for_s).min(agent.end());
        site.recorder.tick_until(begin);
        let (mut held, mut notes) = (Vec::new(), Notes::default());
        let mut contents = Contents::new(site);
        let keep = |pages: &mut Vec<A::Page>, asked, notes: &mut Notes| {
            contents.mark(pages, asked, notes);
            held.append(pages);
        };
        hunger(site, || clock.now() < end, keep);
        for _ in 0..held.len().div_ceil(GRAB_PAGES) {
            let mut pages = held.split_off(held.len().saturating_sub(GRAB_PAGES));
            contents.retire(&pages, &mut notes);
            OwnershipTracker::new(site.registry).release::<A>(&pages, clock.now(), &mut notes);
            site.allocator.return_deferred(pages.drain(..));
        }
        site.recorder.add(&mut notes);
    }
    site.recorder.tick_until(agent.end() + 0.01);
    agent.idle(|_| Ok(()))
}

/// Takes every page that is or becomes free, until it is told to close.
pub(super) fn drain<A: Allocator>(site: Site<'_, A>) -> Result<()> {
    let is_open = AtomicBool::new(true);
    std::thread::scope(|scope| {
        // Closing gives the pages back, so their handles need no room meanwhile.
        let forget =
            |pages: &mut Vec<A::Page>, _, _: &mut Notes| pages.drain(..).for_each(std::mem::forget);
        let is_open = &is_open;
        scope.spawn(move || hunger(site, || is_open.load(Ordering::Relaxed), forget));
        let result = site.agent.idle(|_| {
            site.recorder.flush();
            Ok(())
        });
        is_open.store(false, Ordering::Relaxed);
        result
    })
}

fn hunger<A: Allocator>(
    site: Site<'_, A>,
    goes_on: impl Fn() -> bool,
    mut keep: impl FnMut(&mut Vec<A::Page>, f64, &mut Notes),
) {
    let clock = site.agent.clock();
    let (mut ownership, mut notes, mut pages) =
        (OwnershipTracker::new(site.registry), Notes::default(), Vec::new());
    let mut stocked = clock.now();
    // The part of the dry interval that has not been reported. It ends with the last refusal.
    let mut dry_interval: Option<Span> = None;
    while goes_on() {
        let result = site.grab_up_to(GRAB_PAGES, DEADLINE, &mut pages, &mut notes);
        let now = clock.now();
        dry_interval =
            dry_interval.filter(|dry_interval| now - dry_interval.to < REFUSAL_GAP_S_MAX);
        match result {
            Ok(call) => {
                ownership.claim::<A>(&pages, call.from, &mut notes);
                // A page that was returned a moment ago shows that we keep up. Any other shows a stock.
                let is_old = |(span, seen): &(Span, Seen)| {
                    seen.is_absence() && span.seconds() > terms::RETURN
                };
                if site.agent.assignment.partial_table || notes.seen.iter().any(is_old) {
                    (stocked, dry_interval) = (now, None);
                }
                keep(&mut pages, call.from, &mut notes);
            }
            Err(error) => {
                // One Busy may only mean that a refill was slow, so it cannot begin a dry interval.
                let is_starved = now - stocked > REFUSAL_GAP_S_MAX
                    && matches!(error, Error::Busy(Busy::Contention));
                if dry_interval.is_some() || is_starved || matches!(error, Error::Empty) {
                    let dry =
                        Span::new(dry_interval.map_or(now, |dry_interval| dry_interval.from), now);
                    dry_interval = Some(dry);
                    if dry.seconds() > REPORT_S {
                        notes.seen.push((dry, Seen::Dry));
                        dry_interval = Some(Span::at(now));
                    }
                }
                std::thread::sleep(Duration::from_millis(1));
            }
        }
        site.recorder.add(&mut notes);
    }
}
