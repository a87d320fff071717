//! `keelring-lab sim --model`, `--full-pool` and `--cold-grabs`

use std::sync::Mutex;
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use keelring_sim::{Figures, FullPoolCase, FullPoolRow, Model};

/// Runs the standard cases of these names, or all of them, on so many threads.
pub fn run(names: &[String], scale: u32, seed: u64, threads: usize, json: bool) -> Result<()> {
    let is_named =
        |(name, _): &(&str, Model)| names.is_empty() || names.iter().any(|at| at == name);
    let cases: Vec<_> = Model::cases().into_iter().filter(is_named).collect();
    let models = cases.iter().map(|(_, model)| Model { seed, ..model.scaled(scale) });
    let found = cases.iter().map(|(name, _)| *name).zip(measure_all(models.collect(), threads)?);
    if json {
        let cases: std::collections::BTreeMap<_, _> = found.collect();
        println!("{:#}", serde_json::json!({ "simulated": true, "cases": cases }));
        return Ok(());
    }

    println!("SIMULATED, with one page for every {scale}. Shares are in percent.\n");
    println!("{:22}{:^24}{:^16}{:^24}{:^14}", "", "misses", "refused", "each second", "reserves");
    println!(
        "case       M pages/s       all  second  client     all   >1 ms   trips      MB  wakeups   \
         mean    max  M trimmed/s   M reused/s"
    );
    for (name, at) in found {
        println!(
            "{name:<10} {:>9.2}  {:>8.3}{:>8.3}{:>8.3}{:>8.3}{:>8.3}{:>8.0}{:>8.1}{:>9.0}{:>7.2}{:>7.2}{:>13.2}{:>13.2}",
            at.pages_per_s / 1e6,
            100.0 * at.miss_share,
            100.0 * at.miss_share_worst_second,
            100.0 * at.miss_share_worst_client,
            100.0 * at.refused_share,
            100.0 * at.slow_refusal_share,
            at.round_trips_per_s,
            at.bytes_per_s / 1e6,
            at.wake_ups_per_s,
            100.0 * at.reserve_share,
            100.0 * at.reserve_share_max,
            at.trimmed_per_s / 1e6,
            at.reused_per_s / 1e6,
        );
    }
    Ok(())
}

/// Runs the full pool's cases whose names contain one of these texts, or all of them.
pub fn full_pool(texts: &[String], seed: u64, threads: usize, json: bool) -> Result<()> {
    let mut cases = FullPoolCase::all();
    cases.retain(|case| texts.is_empty() || texts.iter().any(|text| case.name.contains(text)));
    ensure!(!cases.is_empty(), "no case has such a name; try skew-99.5-on-32 or overload");
    let models = cases.iter().flat_map(|case| case.models(seed));
    let found = measure_all(models.collect(), threads)?;
    let rows = cases.iter().zip(found.as_chunks().0).flat_map(|(case, found)| case.rows(found));
    if json {
        println!("{:#}", serde_json::json!({ "simulated": true, "rows": Vec::from_iter(rows) }));
    } else {
        println!("{}", FullPoolRow::HEADING);
        rows.for_each(|row| println!("{row}"));
    }
    Ok(())
}

/// With the shipped reserve hardly any grab is cold, so the load also runs with none.
pub fn cold_grabs(json: bool) -> Result<()> {
    let shipped = Model::one_rdma_server();
    let Model { geometry, clients, round_trip, atomic_cost, length, .. } = shipped;
    eprintln!(
        "Simulating {length:?} of one server: {} pages, 80% held by {clients} clients, \
         {round_trip:?} a round trip, {atomic_cost:?} an atomic. This takes a minute and 4 GiB.",
        geometry.pages
    );
    let none = Model { policy: shipped.policy.with_reserve(Duration::ZERO), ..shipped };
    let found = measure_all(vec![none, shipped], 2)?;
    if json {
        let report = serde_json::json!({ "simulated": true, "no_reserve": found[0], "shipped_reserve": found[1] });
        println!("{report:#}");
        return Ok(());
    }
    for (title, found) in ["With no reserve", "With the shipped reserve"].into_iter().zip(found) {
        let (rate, cold, all) = (found.pages_per_s / 1e6, found.cold_grabs, found.grabs);
        println!("\n{title} (SIMULATED): {rate:.2} M pages/s; {cold} of {all} grabs were cold");
        for (percent, wait) in found.wait_us {
            println!("{percent:>7}% of those within {wait:>5.1} us");
        }
        if let Some(share) = found.within_four_round_trips {
            println!("{:>7.3}% of those within four round trips", 100.0 * share);
        }
    }
    Ok(())
}

fn measure_all(models: Vec<Model>, threads: usize) -> Result<Vec<Figures>> {
    let queue = Mutex::new(models.into_iter().enumerate());
    let next = || queue.lock().expect("no thread panics with the lock").next();
    let work = || Vec::from_iter(std::iter::from_fn(next).map(|(at, model)| (at, model.measure())));
    let mut found: Vec<_> = std::thread::scope(|scope| {
        let threads: Vec<_> = (0..threads).map(|_| scope.spawn(work)).collect();
        threads.into_iter().flat_map(|at| at.join().expect("a run catches its panics")).collect()
    });
    found.sort_by_key(|(position, _)| *position);
    found.into_iter().map(|(_, found)| found.map_err(|violation| anyhow!("{violation}"))).collect()
}
