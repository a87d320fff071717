//! A report for people to read.

use std::fmt::{self, Display, Formatter};

use crate::workload::Interface;
use keelring_check::Excused;

use super::{Spread, TargetRow};
use crate::{Percentiles, Report};

impl Display for Report {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        self.setting(f)?;
        writeln!(f)?;
        self.measurements(f)?;
        writeln!(f)?;
        if self.workload.pool.servers > 4 {
            self.target_rows(f)?;
        }
        self.promises(f)
    }
}

impl Report {
    fn setting(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let (pool, load) = (&self.workload.pool, &self.workload.load);
        let fabric = pool.fabric_name();
        let fabric = match self.workload.clients.interface {
            Interface::Rust => fabric.into(),
            Interface::C => format!("{fabric}, through C"),
            Interface::Nothing => "an allocator that does nothing".into(),
            Interface::Perfect => "a perfect allocator".into(),
        };
        let Self { clients, threads_per_client: threads, seconds, run_pages, .. } = self;
        writeln!(
            f,
            "{}: {clients} clients x {threads} threads for {seconds} s, on {fabric}",
            self.workload.name
        )?;
        let (pages, held) = (count(pool.pages_per_server.into()), percent(self.held_share_min));
        row(f, "pool", format_args!("{} x {pages} pages, at least {held} held", pool.servers))?;
        let pace = match load.flat_out {
            true => "flat out".into(),
            false => format!("open loop at {} pages/s", count(load.pages_per_s)),
        };
        row(f, "load", format_args!("{pace}, in runs of {run_pages} pages a wake-up"))?;
        if !self.faults.is_empty() {
            let faults: Vec<_> =
                self.faults.iter().map(|(kind, count)| format!("{count} {kind}")).collect();
            list(f, "faults", &faults)?;
        }
        Ok(())
    }

    fn measurements(&self, f: &mut Formatter<'_>) -> fmt::Result {
        row(
            f,
            "pages/s",
            format_args!(
                "{} grabbed, {} returned to the ring, {} reused",
                count(self.grabs_per_s),
                count(self.returns_per_s),
                count(self.reused_per_s)
            ),
        )?;
        if let Some(share) = self.ring_share {
            row(f, "", format_args!("{} of the returns went through the ring", percent(share)))?;
        }
        row(f, "grab time", self.grab_us)?;
        for (name, times) in [
            ("after waking", self.wake_grab_us),
            ("first grab", self.first_grab_us),
            ("refusal time", self.refusal_us),
            ("read, write", self.transfer_us),
            ("connect", self.connect_us),
            ("close", self.close_us),
            ("all connect", self.start_connect_us),
            ("all fill", self.start_fill_us),
        ] {
            times.map_or(Ok(()), |times| row(f, name, times))?;
        }
        let [all, client, second] =
            [self.miss_share, self.miss_share_worst_client, self.miss_share_worst_second]
                .map(percent);
        row(f, "misses", format_args!("{all}; worst client {client}, worst second {second}"))?;
        if self.struck_share > 0.0 {
            let share = percent(self.struck_share);
            row(
                f,
                "",
                format_args!("without the {share} of all calls whose clients a fault struck"),
            )?;
        }
        let [all, second] = [self.refused_share, self.refused_share_worst_second].map(percent);
        let refusals = format!("{all}; worst second {second}");
        let [scheduled, slow, refused, dropped] = ["scheduled", "slow", "refused", "dropped"]
            .map(|outcome| count(self.calls[outcome] as f64));
        let cold = count(self.cold_grabs as f64);
        row(
            f,
            "",
            format_args!(
                "of {scheduled} calls: {slow} slow, {refused} refused, {dropped} dropped; {cold} cold"
            ),
        )?;
        row(f, "refused", refusals)?;
        let failed = self.calls.iter().filter(|(_, count)| **count > 0);
        let failed = failed
            .filter_map(|(key, count)| Some(format!("{count} {}", key.strip_prefix("failed_")?)));
        list(f, "failed", &Vec::from_iter(failed))?;
        if !self.workload.load.flat_out {
            row(f, "load late by", self.late_us)?;
            let [all, client, second] =
                [self.late_share, self.late_share_worst_client, self.late_share_worst_second]
                    .map(percent);
            let shares = format!("{all}; worst client {client}, worst second {second}");
            row(f, "50 ms late", shares)?;
        }
        if let Some(wait_s) = self.dry_wait_s_max {
            row(
                f,
                "dry pool",
                format_args!("a page stayed free for {wait_s:.1} s among refusals"),
            )?;
        }
        if let Some(time_s) = self.silent_handout_s_max {
            row(f, "outage", format_args!("its pages were handed out for {time_s:.2} s more"))?;
        }
        let Spread {
            connections_per_client: open,
            round_trips_per_client_s: trips,
            server_load_max: most,
            ..
        } = self.spread;
        row(
            f,
            "each client",
            format_args!("{open:.1} connections, {trips:.1} round trips a second"),
        )?;
        row(f, "servers", format_args!("the busiest had {most:.2} times the mean load"))?;
        row(f, "atomics", format_args!("{:.4} a page", self.atomics_per_page))?;
        if self.bulk_pages_per_s > 0.0 {
            row(f, "data", format_args!("{:.0} MiB/s each way", self.bulk_pages_per_s / 256.0))?;
        }
        let servers =
            self.cores_servers.map_or(String::new(), |cores| format!(", {cores:.1} in servers"));
        let (total, background) = (self.cores_total, self.cores_background);
        row(
            f,
            "cores",
            format_args!("{total:.1}: {background:.1} in clients' background threads{servers}"),
        )?;
        if self.cores_wardens > 0.0 {
            row(
                f,
                "",
                format_args!("{:.2} of the background's are the wardens'", self.cores_wardens),
            )?;
        }
        let (mib, held) = (
            self.client_rss_bytes_max as f64 / f64::from(1 << 20),
            count(self.client_rss_held_pages as f64),
        );
        let reserves = percent(self.reserve_share_max);
        let metadata = self.metadata_share.map_or("not measured".into(), percent);
        row(
            f,
            "memory",
            format_args!(
                "largest client {mib:.1} MiB for {held} pages; reserves {reserves}, metadata {metadata}"
            ),
        )
    }

    fn target_rows(&self, f: &mut Formatter<'_>) -> fmt::Result {
        for TargetRow { name, measured, limit } in &self.targets {
            let outcome = if measured <= limit { "target met" } else { "TARGET MISSED" };
            row(f, outcome, format_args!("{name:<40}{measured:>8.4}, at most {limit}"))?;
        }
        writeln!(f)
    }

    fn promises(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let verdict = &self.verdict;
        if let Some(emptied_s) = self.seats_emptied_s_max {
            let crashes = self.seats_emptied_measured;
            let time =
                format!("pages free within {emptied_s:.2} s of expiry, in {crashes} crashes");
            row(f, "dead clients", format_args!("{time} (by the servers' records)"))?;
        }
        if let Some(reclaim_s) = verdict.reclaim_s_max {
            let crashes = verdict.reclaims_measured;
            row(
                f,
                "reclaim",
                format_args!(
                    "grabbed again within {reclaim_s:.2} s of expiry, in {crashes} crashes"
                ),
            )?;
        }
        if let Some(return_s) = verdict.return_s_max {
            row(f, "return", format_args!("grabbed again within {return_s:.2} s, in a dry pool"))?;
        }
        if verdict.reclaims_unproven > 0 {
            let crashes = verdict.reclaims_unproven;
            row(f, "", format_args!("{crashes} reclaims took over 5 s, with nobody seen to wait"))?;
        }
        let excused = verdict.excused;
        if excused != Excused::default() {
            let [all, stalls] = [excused.time_share, excused.stall_time_share].map(percent);
            row(
                f,
                "excused",
                format_args!("some page's deadline for {all} of the time ({stalls} by stalls)"),
            )?;
            let counts = [
                (excused.evictions - excused.evictions_by_overload, "evictions"),
                (excused.evictions_by_overload, "evictions on overloaded machines"),
                (excused.slow_grabs, "slow grabs"),
                (excused.queued_grabs, "grabs that waited for a core"),
                (excused.late_pages, "late pages"),
                (excused.late_reclaims, "late reclaims"),
            ];
            list(f, "", &counts.map(|(count, what)| format!("{count} {what}")))?;
            let strict = percent(1.0 - excused.time_share_any_server);
            row(f, "no excuse", format_args!("for any page of any server, {strict} of the time"))?;
        }
        let kinds = |wanted: fn(Option<u64>) -> bool| {
            verdict.violations.iter().filter(move |(_, count)| wanted(**count))
        };
        let names = |wanted| kinds(wanted).map(|(kind, _)| kind.to_string()).collect::<Vec<_>>();
        list(f, "none seen", &names(|count| count == Some(0)))?;
        list(f, "not checked", &names(|count| count.is_none()))?;
        let found = kinds(|count| count > Some(0))
            .map(|(kind, count)| format!("{} {kind}", count.unwrap_or(0)));
        list(f, "VIOLATIONS", &found.collect::<Vec<_>>())?;
        for (kind, finding) in &verdict.findings {
            row(f, "", format_args!("{kind}: {finding}"))?;
        }
        match kinds(|count| count.is_none()).count() {
            _ if !verdict.is_clean() => Ok(()),
            0 => write!(f, "\nNo violations."),
            unjudged => {
                write!(f, "\nNo violation was seen, but {unjudged} kinds were not checked.")
            }
        }
    }
}

impl Display for Percentiles {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let [p50, p99, p999, p9999, max] =
            [self.p50, self.p99, self.p999, self.p9999, self.max].map(time);
        write!(f, "p50 {p50}, p99 {p99}, p99.9 {p999}, p99.99 {p9999}, max {max}")
    }
}

fn row(f: &mut Formatter<'_>, name: &str, value: impl Display) -> fmt::Result {
    writeln!(f, "  {name:<14}{value}")
}

fn list(f: &mut Formatter<'_>, name: &str, items: &[String]) -> fmt::Result {
    items
        .chunks(4)
        .enumerate()
        .try_for_each(|(line, items)| row(f, if line == 0 { name } else { "" }, items.join(", ")))
}

fn count(count: f64) -> String {
    match count {
        1e6.. => format!("{:.2} M", count / 1e6),
        1e4.. => format!("{:.1} k", count / 1e3),
        _ => format!("{count:.0}"),
    }
}

fn time(us: f64) -> String {
    match us {
        1e6.. => format!("{:.1} s", us / 1e6),
        1e3.. => format!("{:.1} ms", us / 1e3),
        10.0.. => format!("{us:.0} us"),
        _ => format!("{us:.2} us"),
    }
}

fn percent(share: f64) -> String {
    format!("{:.*}%", if share < 0.01 { 3 } else { 1 }, share * 100.0)
}
