//! Times a repair or a drain in a running pool. `journal/runs/repair-rate/run` uses it on one machine.
//!
//!     copy_rate POOL fill GIB KIB GROUPS   # puts random pairs of that size, in groups that are kept for a day
//!     copy_rate POOL repair SERVER         # waits for that server to be stopped, and times the repair
//!     copy_rate POOL drain SERVER          # drains that server, and times that
//!     copy_rate POOL check                 # compares every parcel of every fill

use std::thread::{scope, sleep};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use keelring::admin::{self, Observer};
use keelring::{Client, PAGE_SIZE, Pool, StoreOptions};

const PREFIX: &str = "copy-rate-";
const KEEP: Duration = Duration::from_secs(24 * 3600);

/// A client prefers a few servers, so there are several.
const CLIENTS: u64 = 8;
const READERS: usize = 32;
const POLL: Duration = Duration::from_millis(100);

fn main() -> Result<()> {
    let words = Vec::from_iter(std::env::args().skip(1));
    match Vec::from_iter(words.iter().map(String::as_str))[..] {
        [pool, "fill", gib, kib, groups] => {
            let len = kib.parse::<u64>()? << 10;
            let count = (gib.parse::<f64>()? * f64::from(1 << 30)) as u64 / len;
            fill(pool, len, count / groups.parse::<u64>()?, groups.parse()?)
        }
        [pool, "repair", server] => time(&Pool::load(pool)?, server.parse()?, false),
        [pool, "drain", server] => time(&Pool::load(pool)?, server.parse()?, true),
        [pool, "check"] => check(pool),
        _ => bail!("give POOL, and fill GIB KIB GROUPS, repair SERVER, drain SERVER or check"),
    }
}

/// A parcel's key says all about it.
fn key(seed: u64, len: u64, in_group: u64) -> Vec<u8> {
    [seed, len, in_group].map(u64::to_le_bytes).concat()
}

fn field(key: &[u8], at: usize) -> u64 {
    u64::from_le_bytes(key.as_chunks().0[at])
}

fn bytes(key: &[u8]) -> Vec<u8> {
    let mut bytes = vec![0; field(key, 1) as usize];
    fastrand::Rng::with_seed(field(key, 0)).fill(&mut bytes);
    bytes
}

fn side_by_side(count: usize, work: impl Fn(usize) -> Result<()> + Sync) -> Result<()> {
    scope(|scope| {
        let work = &work;
        let threads = Vec::from_iter((0..count).map(|at| scope.spawn(move || work(at))));
        threads.into_iter().try_for_each(|it| it.join().expect("no thread panics"))
    })
}

fn fill(pool: &str, len: u64, in_group: u64, groups: u64) -> Result<()> {
    let (run, at_once) = (fastrand::u32(..), ((4 << 20) / len).clamp(1, 256) as usize);
    side_by_side(CLIENTS as usize, |own| {
        let client = Client::open(pool)?;
        for number in 0..groups {
            let group = client.join_group(&format!("{PREFIX}{run:x}-{number}"), KEEP)?;
            let own = (0..in_group).filter(|at| (at + number) % CLIENTS == own as u64);
            let keys = Vec::from_iter(own.map(|_| key(fastrand::u64(..), len, in_group)));
            for keys in keys.chunks(at_once) {
                let all = Vec::from_iter(keys.iter().map(|key| bytes(key)));
                let parcels =
                    Vec::from_iter(keys.iter().zip(&all).map(|it| (&it.0[..], &it.1[..])));
                group.put_many(&parcels, StoreOptions::default().with_copies(2))?;
            }
        }
        Ok(())
    })?;
    let pool = Pool::load(pool)?;
    let each = Vec::from_iter(pool.numbers().map(|at| sealed_mib(&pool, at).ok().map(f64::round)));
    println!("put {} pairs; the servers have these MiB: {each:?}", in_group * groups);
    Ok(())
}

fn mib(observer: &mut Observer) -> Result<f64> {
    Ok(observer.snapshot()?.sealed as f64 * PAGE_SIZE as f64 / f64::from(1 << 20))
}

fn sealed_mib(pool: &Pool, server: usize) -> Result<f64> {
    mib(&mut Observer::connect(pool, server)?)
}

fn time(pool: &Pool, server: usize, drains: bool) -> Result<()> {
    let others = pool.numbers().filter(|&at| at != server);
    let mut others = Vec::from_iter(others.flat_map(|at| Observer::connect(pool, at)));
    let mut elsewhere = || others.iter_mut().map(mib).sum::<Result<f64>>();
    let mut own = Observer::connect(pool, server).context("start this while the server runs")?;
    let (before, lost) = (elsewhere()?, mib(&mut own)?);
    println!("server {server} has {lost:.0} MiB");
    let mut began = Instant::now();
    if drains {
        admin::drain_server(pool, server)?;
    }
    while !drains && mib(&mut own).is_ok() {
        began = Instant::now();
        sleep(POLL);
    }
    // The copying begins after the last look that finds nothing new.
    let mut idle = began.elapsed();
    while elsewhere()? <= before {
        idle = began.elapsed();
        sleep(POLL);
    }
    let mut longest = Duration::ZERO;
    loop {
        let asked = Instant::now();
        let groups = admin::groups(pool);
        longest = longest.max(asked.elapsed());
        let has_ended = match drains {
            true => sealed_mib(pool, server).is_ok_and(|it| it == 0.0),
            false => groups.is_ok_and(|it| it.iter().all(|it| it.lacking == Some(0))),
        };
        if has_ended {
            break;
        }
        sleep(POLL);
    }
    println!("the wardens' slowest answer took {longest:.0?}");
    let (took, idle) = (began.elapsed().as_secs_f64(), idle.as_secs_f64());
    let others = pool.numbers().filter(|&at| at != server);
    let gained = others.flat_map(|at| sealed_mib(pool, at)).sum::<f64>() - before;
    println!(
        "whole after {took:.1} s, copying from {idle:.1} s on: {:.0} MiB/s; the others gained {gained:.0} MiB",
        lost / (took - idle)
    );
    Ok(())
}

fn check(pool: &str) -> Result<()> {
    let (client, mut parcels) = (Client::open(pool)?, Vec::new());
    let names = admin::groups(&Pool::load(pool)?)?.into_iter().map(|it| it.label.name);
    for name in names.filter(|it| it.starts_with(PREFIX)) {
        let listed = client.join_group(&name, KEEP)?.list()?;
        let put = listed.first().map(|it| field(&it.key, 2));
        ensure!(put == Some(listed.len() as u64), "{name} has {} of {put:?}", listed.len());
        parcels.extend(listed);
    }
    ensure!(!parcels.is_empty(), "the pool has no such parcel");
    side_by_side(READERS, |own| {
        for parcel in parcels.iter().skip(own).step_by(READERS) {
            let mut read = vec![0; field(&parcel.key, 1) as usize];
            client.read_parcel(&parcel.reference, 0, &mut read)?;
            ensure!(read == bytes(&parcel.key), "a parcel has changed");
        }
        Ok(())
    })?;
    println!("all {} parcels are right", parcels.len());
    Ok(())
}
