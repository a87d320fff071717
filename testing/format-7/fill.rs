//! Fills a pool of format 7. `make` builds this against commit 325c1a76, and calls it once for each stage.
//!
//! Each parcel gets a line: its fate, its group, its key, its length and, if anybody got one, its reference.

use std::sync::atomic::{AtomicI32, Ordering::SeqCst};
use std::sync::{Arc, Barrier};
use std::time::Duration;

use keelring::{Client, Group, Options, PAGE_SIZE, Page, ParcelRef, Pool};
use keelring_harness::intercept::{Interceptor, intercepted};
use keelring_verbs::{InDoubt, Pending, Replies, Session, WorkList};

const HOUR: Duration = Duration::from_secs(3600);

/// What each dying client does, and before which of its work lists with that label it dies.
const DEATHS: [(&str, &str, i32); 17] = [
    ("put", "seal.commit", 1),
    ("put", "seal.finish", 1),
    ("seal", "seal.commit", 2),
    ("seal", "seal.finish", 1),
    ("seal", "seal.finish", 2),
    ("seal", "seal.claim", 4),
    ("free", "free.commit", 1),
    ("free", "free.commit", 2),
    ("free", "free.claim", 2),
    ("free", "free.claim", 4),
    ("free", "take.finish", 1),
    ("grab", "take.commit", 1),
    ("grab", "take.finish", 1),
    ("return", "give.commit", 1),
    ("return", "give.finish", 1),
    ("join", "group.name", 2),
    ("join", "group.link", 2),
];

fn contents(key: &str, len: usize) -> Vec<u8> {
    let mut bytes = vec![0; len];
    for (number, page) in bytes.chunks_mut(PAGE_SIZE).enumerate() {
        let text = format!("{key} {number}");
        let len = text.len().min(page.len());
        page[page.len() - 1] = 0xff;
        page[..len].copy_from_slice(&text.as_bytes()[..len]);
    }
    bytes
}

fn note(fate: &str, group: &Group, key: &str, reference: ParcelRef) -> ParcelRef {
    println!("{fate} {} {key} {} {reference}", group.name(), reference.len());
    reference
}

fn put(fate: &str, group: &Group, key: &str, len: usize) -> ParcelRef {
    note(fate, group, key, group.put(key.as_bytes(), &contents(key, len)).unwrap())
}

/// So many written pages from each of these servers.
fn written(client: &Client, key: &str, servers: &[usize], each: usize) -> Vec<Page> {
    let (mut pages, mut spare) = (Vec::<Page>::new(), Vec::new());
    while pages.len() < each * servers.len() {
        let page = keelring_harness::fixture::eventually(|| client.grab().ok());
        let had = pages.iter().filter(|it| it.server() == page.server()).count();
        let is_wanted = servers.contains(&page.server()) && had < each;
        if is_wanted { &mut pages } else { &mut spare }.push(page);
    }
    let bytes = contents(key, pages.len() * PAGE_SIZE);
    for (page, bytes) in pages.iter_mut().zip(bytes.chunks(PAGE_SIZE)) {
        page.write(0, bytes).unwrap();
    }
    drop(spare);
    client.flush(HOUR).unwrap();
    pages
}

fn seal(group: &Group, key: &str, mut pages: Vec<Page>) -> keelring::Result<ParcelRef> {
    let len = (pages.len() * PAGE_SIZE) as u64;
    group.seal(key.as_bytes(), &mut pages, len)
}

fn spread(fate: &str, client: &Client, group: &Group, key: &str, on: &[usize]) -> ParcelRef {
    note(fate, group, key, seal(group, key, written(client, key, on, 3)).unwrap())
}

/// Counts down the work lists with a label, and lets nothing through from zero on.
struct Death(&'static str, Arc<AtomicI32>);

impl Interceptor for Death {
    type SessionState = ();

    fn post<'a>(
        &'a self,
        (): &'a (),
        inner: &'a dyn Session,
        work: WorkList,
    ) -> Pending<'a, Result<Replies, InDoubt>> {
        self.1.fetch_sub(work.labels().contains(&self.0).into(), SeqCst);
        if self.1.load(SeqCst) > 0 { inner.post(work) } else { Box::pin(std::future::pending()) }
    }
}

/// All die at once, so that nobody clears up behind another.
fn die(pool: &Pool, deaths: &[(&'static str, &'static str, i32)]) {
    let start = Arc::new(Barrier::new(deaths.len() + 1));
    let counters = deaths.iter().map(|&(deed, label, count)| {
        let (key, left) = (format!("{deed}-{label}-{count}"), Arc::new(AtomicI32::new(i32::MAX)));
        let (counter, armed, start) = (left.clone(), left.clone(), start.clone());
        let hook = Arc::new(move |_, fabric| intercepted(fabric, Death(label, counter.clone())));
        let options = Options::default().with_name(&key).with_intercept(Some(hook));
        let client = Client::connect(pool, options).unwrap();
        let group = client.join_group(if deed == "close" { "closing" } else { "cut" }, HOUR).unwrap();
        let all = [0, 1, 2];
        let doomed = matches!(deed, "free" | "close");
        let doomed = doomed.then(|| spread("gone", &client, &group, &key, &all));
        let mut pages = written(&client, &key, if deed == "put" { &[1] } else { &all }, 3);
        if (deed, label) == ("put", "seal.finish") {
            println!("live cut {key} {}", pages.len() * PAGE_SIZE);
        }
        std::thread::spawn(move || {
            start.wait();
            armed.store(count, SeqCst);
            match deed {
                "put" | "seal" => _ = seal(&group, &key, pages),
                "free" => _ = client.free_parcels(doomed.as_slice()),
                "grab" => while client.grab_exact(300, HOUR, &mut pages).is_ok() {},
                "return" => _ = (drop(pages), client.flush(HOUR)),
                "close" => _ = group.close(),
                _ => _ = client.join_group(&key, HOUR),
            }
            std::thread::sleep(HOUR);
        });
        left
    });
    let counters = Vec::from_iter(counters);
    start.wait();
    std::thread::sleep(Duration::from_millis(800));
    for (left, death) in counters.iter().zip(deaths) {
        assert!(left.load(SeqCst) <= 0, "{death:?} was not reached");
    }
}

fn main() {
    let args = Vec::from_iter(std::env::args().skip(1));
    let pool = Pool::load("pool.toml").unwrap();
    if let stage @ ("deaths" | "closer") = &*args[0] {
        die(&pool, if stage == "deaths" { &DEATHS } else { &[("close", "group.end", 2)] });
        std::process::exit(0);
    }
    let client = Client::connect(&pool, Options::default().with_name(&args[0])).unwrap();
    let join = |name: &str, hours| client.join_group(name, hours * HOUR).unwrap();
    match &*args[0] {
        "scarred" => {
            let group = join("scarred", 1_u32);
            spread("live", &client, &group, "spared", &[0]);
            spread("gone", &client, &group, "wiped", &[3]);
        }
        "kept" => {
            let group = join("kept", 48);
            for (number, len) in [0, 1, 4096, 5000, 70_000, 1 << 20, 5 << 20].iter().enumerate() {
                put("live", &group, &format!("put-{number}"), *len);
            }
            spread("live", &client, &group, "everywhere", &[0, 1, 2, 3]);
            for server in 0..4 {
                spread("live", &client, &group, &format!("on-{server}"), &[server]);
            }
            client.free_parcels(&[put("gone", &group, "freed", 9000)]).unwrap();
            let closed = join("again", 1);
            put("gone", &closed, "first", 9000);
            closed.close().unwrap();
            put("live", &join("again", 2), "second", 9000);
            join("empty", 3);
        }
        "partial" => _ = spread("live", &client, &join("partial", 4), "late", &[0, 1]),
        "bulk" => {
            let mebibytes: usize = args[1].parse().unwrap();
            put("live", &join("huge", 5), "huge", mebibytes << 18);
            let groups = Vec::from_iter((0..200).map(|number| join(&format!("bulk-{number}"), 6)));
            for (number, group) in (0..mebibytes * 3).zip(groups.iter().cycle()) {
                let len = if number % 16 == 0 { 4 << 20 } else { 1 + number % 20_000 };
                put("live", group, &format!("bulk-{number}"), len);
            }
        }
        // A client for the operator to evict.
        _ => {
            let _page = keelring_harness::fixture::eventually(|| client.grab().ok());
            let seats = keelring::admin::Observer::connect(&pool, 0).unwrap().snapshot().unwrap().seats;
            println!("{}", seats.iter().find(|seat| seat.name == "evicted").unwrap().id);
            std::process::exit(0)
        }
    }
}
