//! Puts many machines' records on one clock, works out what struck them, and checks them as one.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use keelring_check::terms::RECLAIM;
use keelring_check::{Fault, FaultKind, Span};

use super::declared::{Declaration, Kind};
use super::record_file::{self, Header, Part};
use super::{DRAIN_MACHINE, Declared, census};
use crate::{Mark, Record, Report};

/// Longer than any run, and still a number in JSON.
const AGES: f64 = 1e7;
/// How much of what a client saw may have been unsent when it crashed.
const UNSENT_S: f64 = 1.5;
/// How long a cut may have lasted before the first failed handshake, and after the last.
const SILENCE_SLACK_S: f64 = 1.5;
/// A freeze of this length is reported, unless it was declared.
const PAUSE_S_MIN: f64 = 1.0;

/// Checks the records of one run's shares and of its drain. Records may be missing or cut short.
pub fn merge(record_files: &[PathBuf], declared: &Declared) -> Result<Report> {
    let (Header { workload, share }, mut parts) = read_all(record_files)?;
    declared.validate(share.machines, workload.pool.servers)?;
    let drain = parts.remove(&DRAIN_MACHINE);
    // A machine that lost its record, and not its clients, may have held any page at the final count.
    let sums = Vec::from_iter(parts.values().filter_map(|part| part.census.clone()));
    let uncounted =
        (0..share.machines).filter(|it| parts.get(it).is_none_or(|it| it.census.is_none()));
    let uncounted = Vec::from_iter(uncounted);
    let mut merged = Merged {
        record: Record::default(),
        declared: &declared.faults,
        start_at: share.start_at,
        lease_s: workload.pool.lease(),
    };
    merged.record.history.clock_error = align(&mut parts);
    for declaration in &declared.faults {
        merged.declare(declaration, &parts);
    }
    for machine in 0..share.machines {
        match parts.remove(&machine) {
            Some(part) => merged.add(machine, part),
            None => merged.add_lost(machine),
        }
    }
    if let Some(mut drain) = drain {
        // It came after everything else, and nothing depends on how long after.
        shift(&mut drain, AGES * 2.0);
        merged.add(DRAIN_MACHINE, drain);
    }
    let is_counted = uncounted.iter().all(|&machine| merged.declared_kill(machine).is_some());
    let mut report = Report::new(&workload, merged.record, None);
    if is_counted {
        census::judge(&sums, workload.pool.pages_per_server, &mut report.verdict);
    }
    Ok(report)
}

fn read_all(record_files: &[PathBuf]) -> Result<(Header, BTreeMap<u32, Part>)> {
    let (mut run, mut parts) = (None::<Header>, BTreeMap::new());
    let records: Vec<_> = std::thread::scope(|scope| {
        let readers = record_files.iter().map(|path| scope.spawn(|| record_file::read(path)));
        let readers = Vec::from_iter(readers).into_iter();
        readers.map(|reader| reader.join().expect("reading does not panic")).collect()
    });
    for (path, record) in record_files.iter().zip(records) {
        let (header, part) = record?;
        let machine = header.share.machine;
        ensure!(
            parts.insert(machine, part).is_none(),
            "{} is from the same machine as another record",
            path.display()
        );
        match &run {
            _ if machine == DRAIN_MACHINE => {}
            None => run = Some(header),
            Some(run) => ensure!(
                run.workload == header.workload
                    && run.share == super::Share { machine: run.share.machine, ..header.share },
                "{} is from another run: its workload, start time or number of machines differs",
                path.display()
            ),
        }
    }
    Ok((run.context("name at least one record that `keelring-lab bench share` wrote")?, parts))
}

/// Moves each machine's times to the clock of the median machine, by the start of a memory node
/// from which all have had a server hello. Returns how far apart two machines can still be.
fn align(parts: &mut BTreeMap<u32, Part>) -> f64 {
    let mut witnesses: Vec<_> =
        parts.values_mut().filter(|part| !part.observations.births.is_empty()).collect();
    let births_of = |incarnation| {
        witnesses.iter().map(|part| part.observations.births.get(incarnation).copied()).collect()
    };
    let shared = witnesses
        .iter()
        .take(1)
        .flat_map(|part| part.observations.births.keys())
        .filter_map(births_of);
    let error = |births: &Vec<super::poller::Birth>| {
        2.0 * births.iter().map(|birth| birth.error()).fold(0.0, f64::max)
    };
    let Some(births) = shared.min_by(|a, b| error(a).total_cmp(&error(b))) else { return AGES };
    let mut moments: Vec<f64> = births.iter().map(|birth| birth.moment()).collect();
    moments.sort_by(f64::total_cmp);
    for (part, birth) in witnesses.iter_mut().zip(&births) {
        shift(part, moments[moments.len() / 2] - birth.moment());
    }
    error(&births)
}

fn shift(part: &mut Part, offset: f64) {
    let silences = part.observations.silences.iter_mut().map(|(_, span)| span);
    silences.chain(&mut part.observations.freezes).for_each(|span| *span = span.shifted(offset));
    part.record.shift(offset);
    part.written_at += offset;
}

struct Merged<'a> {
    record: Record,
    declared: &'a [Declaration],
    start_at: f64,
    lease_s: f64,
}

impl Merged<'_> {
    fn declare(&mut self, declaration: &Declaration, parts: &BTreeMap<u32, Part>) {
        let (span, servers) =
            (declaration.span(self.start_at), || declaration.servers.iter().copied());
        let slack_s = declaration.slack_s + self.record.history.clock_error;
        let clients = declaration
            .machines
            .iter()
            .filter_map(|machine| parts.get(machine))
            .flat_map(|part| &part.clients);
        let kinds: Vec<FaultKind> = match declaration.kind {
            // What a kill did depends on where each record ends.
            Kind::Kill => Vec::new(),
            Kind::Pause => clients.map(|&client| FaultKind::Pause(client)).collect(),
            Kind::Cut => clients
                .flat_map(|&client| servers().map(move |server| FaultKind::Cut(client, server)))
                .collect(),
            Kind::Outage => servers().map(FaultKind::Outage).collect(),
            Kind::Slow => servers().map(FaultKind::Slow).collect(),
            Kind::Wipe => servers().map(FaultKind::Wipe).collect(),
        };
        let fault = |kind| Fault {
            kind,
            possible: span.widened(slack_s),
            certain: Some(span.widened(-slack_s)),
        };
        self.record.history.faults.extend(kinds.into_iter().map(fault));
        self.mark(declaration.name(), span);
    }

    fn add(&mut self, machine: u32, mut part: Part) {
        let faults = &mut part.record.history.faults;
        let is_crash = |fault: &Fault| matches!(fault.kind, FaultKind::Crash(_));
        if !part.is_last {
            let killed = self.declared_kill(machine);
            let possible = Span::new(
                part.written_at,
                killed.map_or(AGES, |killed| killed.to).max(part.written_at),
            );
            let crashed: Vec<FaultKind> =
                faults.iter().filter(|fault| is_crash(fault)).map(|fault| fault.kind).collect();
            for &client in
                part.clients.iter().filter(|&&it| !crashed.contains(&FaultKind::Crash(it)))
            {
                faults.push(Fault { kind: FaultKind::Crash(client), possible, certain: killed });
                self.record.history.silent_crashes.push(client);
                self.record.vanished.extend(killed.is_none().then_some(client));
            }
            if killed.is_none() {
                self.mark("machine_kill_inferred", Span::at(part.written_at));
            }
        }
        faults
            .iter_mut()
            .filter(|fault| is_crash(fault))
            .for_each(|fault| fault.possible.from -= UNSENT_S);
        self.infer_pauses(machine, &part);
        self.infer_cuts(machine, &part);
        self.record.add(part.record);
    }

    /// A machine that left no record may have held any page at any time, until its pages were due back.
    fn add_lost(&mut self, machine: u32) {
        let until =
            self.declared_kill(machine).map_or(AGES, |killed| killed.to + self.lease_s + RECLAIM);
        self.record
            .history
            .faults
            .push(Fault::suspected(FaultKind::Blind, Span::new(-AGES, until)));
        self.mark("record_missing", Span::at(0.0));
    }

    /// A machine that its own load has frozen looks just like one that was paused. So a freeze excuses the
    /// allocator, but only a declared pause keeps the misses from counting.
    fn infer_pauses(&mut self, machine: u32, part: &Part) {
        for &freeze in &part.observations.freezes {
            let pause = |&client| Fault::suspected(FaultKind::Pause(client), freeze.widened(0.05));
            self.record.history.faults.extend(part.clients.iter().map(pause));
            let is_declared = self
                .declarations(&[Kind::Pause])
                .any(|(pause, span)| pause.machines.contains(&machine) && span.overlaps(freeze));
            if freeze.seconds() > PAUSE_S_MIN && !is_declared {
                self.mark("machine_pause_inferred", freeze);
            }
        }
    }

    /// One machine cannot tell a cut link from an outage, and a cut excuses more. So a silence is
    /// taken for a cut unless a server's fault was declared. It excuses no lost lease either way.
    fn infer_cuts(&mut self, machine: u32, part: &Part) {
        let mut by_server = BTreeMap::<u32, Vec<Span>>::new();
        for &(server, attempt) in &part.observations.silences {
            if !part.observations.freezes.iter().any(|freeze| freeze.overlaps(attempt)) {
                by_server.entry(server).or_default().push(attempt);
            }
        }
        for (server, attempts) in by_server {
            for silence in Span::union(attempts, SILENCE_SLACK_S) {
                let explains = |(declaration, span): &(&Declaration, Span)| {
                    let is_ours =
                        declaration.machines.is_empty() || declaration.machines.contains(&machine);
                    is_ours
                        && declaration.servers.contains(&server)
                        && span.widened(SILENCE_SLACK_S).contains(silence)
                };
                let declared = self
                    .declarations(&[Kind::Outage, Kind::Slow, Kind::Wipe, Kind::Cut])
                    .find(explains)
                    .map(|(found, _)| found.kind);
                let kinds = match declared {
                    Some(Kind::Outage | Kind::Wipe) => vec![FaultKind::Outage(server)],
                    Some(Kind::Slow) => vec![FaultKind::Slow(server)],
                    _ => {
                        part.clients.iter().map(|&client| FaultKind::Cut(client, server)).collect()
                    }
                };
                let possible = silence.widened(SILENCE_SLACK_S);
                self.record
                    .history
                    .faults
                    .extend(kinds.into_iter().map(|kind| Fault::suspected(kind, possible)));
                if declared.is_none() {
                    self.mark("machine_cut_inferred", silence);
                }
            }
        }
    }

    fn declared_kill(&self, machine: u32) -> Option<Span> {
        self.declarations(&[Kind::Kill])
            .find(|(kill, _)| kill.machines.contains(&machine))
            .map(|(_, span)| span)
    }

    /// The declared faults of these kinds, each with the time in which it may have been in force.
    fn declarations(&self, kinds: &[Kind]) -> impl Iterator<Item = (&Declaration, Span)> {
        let of_kinds = self.declared.iter().filter(|declaration| kinds.contains(&declaration.kind));
        of_kinds.map(|declaration| {
            (declaration, declaration.span(self.start_at).widened(declaration.slack_s))
        })
    }

    fn mark(&mut self, kind: &str, span: Span) {
        self.record.marks.push(Mark { kind: kind.into(), span });
    }
}
