//! The pool that `testing/format-7/make` has had commit 325c1a76 fill, and what that pool must still hold.

use std::collections::BTreeMap;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::Command;
use std::sync::LazyLock;
use std::time::Duration;

use keelring::admin::{self, ClientId, Limit, ServerState};
use keelring::{Client, Error, Options, PAGE_SIZE, ParcelError, ParcelRef, Pool, Transport};
use keelring_harness::{Launcher, Site, Warden};
use keelring_node::{Config, Node};

use crate::fixture::{eventually, succeeds};

pub const FOLDER: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../testing/format-7");
pub const MINUTE: Duration = Duration::from_secs(60);

pub static REGIONS: LazyLock<[Vec<u8>; 4]> = LazyLock::new(|| regions(FOLDER));

pub fn regions(folder: &str) -> [Vec<u8>; 4] {
    [0, 1, 2, 3].map(|server| {
        let file = format!("{folder}/server-{server}.gz");
        Command::new("gzip").args(["-dc", &file]).output().unwrap().stdout
    })
}

pub fn nodes() -> Launcher<Node> {
    nodes_on(&REGIONS, 0)
}

/// Today's nodes on old regions. The pool file has this `id`, and still has server 4, which has left the pool.
pub fn nodes_on(regions: &[Vec<u8>; 4], id: u64) -> Launcher<Node> {
    let mut site = Site::new("old", 5, &[], Transport::Tcp, 100 << 20).unwrap();
    site.pool.id = id;
    site.pool.save(site.pool_file()).unwrap();
    let start = |site: &Site, server: usize| {
        let config = Config::new(site.region(server), REGIONS[0].len() as u64, site.pool.keyring());
        Ok(Node::start(Config { listen: site.pool.servers[server].parse()?, ..config })?)
    };
    let mut nodes = Launcher::start(site, start).unwrap();
    nodes.stop(4);
    for (server, region) in regions.iter().enumerate() {
        let file = std::fs::File::options().write(true).open(nodes.region(server)).unwrap();
        file.write_all_at(region, 64 << 10).unwrap();
    }
    nodes
}

/// Today's nodes on the regions in a folder of format 11 or 12. The old wardens' directories are beside them, in `old`.
pub fn nodes_with_logs(folder: &str) -> Launcher<Node> {
    let regions = regions(folder);
    let nodes = nodes_on(&regions, u64::from_le_bytes(regions[0].as_chunks().0[4]));
    unpack_logs(folder, &nodes.dir().join("old"));
    nodes
}

pub fn unpack_logs(folder: &str, dir: &Path) {
    std::fs::create_dir(dir).unwrap();
    let line = format!("tar --no-same-owner -xmzf {folder}/warden*.tar.gz");
    assert!(Command::new("sh").args(["-c", &line]).current_dir(dir).status().unwrap().success());
}

/// The command that upgrades these nodes, with these further flags.
pub fn line(nodes: &Launcher<Node>, flags: &str) -> String {
    let old = nodes.dir().join("old");
    let logs = if old.exists() { format!(" --log {}", old.display()) } else { String::new() };
    format!("upgrade{logs} {flags}").trim_end().into()
}

/// Starts the pool's new warden, and upgrades the pool.
#[track_caller]
pub fn upgrade(nodes: &Launcher<Node>, flags: &str) -> Warden {
    let warden = Warden::start(&nodes.pool);
    succeeds(&nodes.pool_file(), &line(nodes, flags));
    warden
}

/// A line of `parcels.txt`.
pub struct OldParcel {
    pub is_live: bool,
    pub group: String,
    pub key: String,
    pub len: usize,
    pub reference: Option<ParcelRef>,
}

pub fn parcels(folder: impl AsRef<Path>) -> Vec<OldParcel> {
    let text = std::fs::read_to_string(folder.as_ref().join("parcels.txt")).unwrap();
    let parcels =
        text.lines().map(|line| Vec::from_iter(line.split(' '))).map(|fields| OldParcel {
            is_live: fields[0] == "live",
            group: fields[1].into(),
            key: fields[2].into(),
            len: fields[3].parse().unwrap(),
            reference: fields.get(4).map(|text| text.parse().unwrap()),
        });
    parcels.collect()
}

impl OldParcel {
    /// Says whether it is there. If so, it has the bytes that were sealed.
    pub fn is_at(&self, client: &Client, reference: &ParcelRef) -> bool {
        let mut bytes = vec![1; self.len];
        match client.read_parcel(reference, 0, &mut bytes) {
            Err(Error::Parcel(ParcelError::Gone)) => return false,
            outcome => outcome.unwrap_or_else(|error| panic!("{}: {error}", self.key)),
        }
        for (number, page) in bytes.chunks(PAGE_SIZE).enumerate() {
            let mut due = format!("{} {number}", self.key).into_bytes();
            due.extend(vec![0; (page.len() - 1).saturating_sub(due.len())]);
            due.push(0xff);
            assert!(page == &due[..page.len()], "page {number} of {}", self.key);
        }
        true
    }
}

pub fn connect(pool: &Pool) -> Client {
    Client::connect(pool, Options::default()).unwrap()
}

pub const INDEXES: &str = "keelring:indexes";

/// The free and the sealed pages, once no page is anywhere else.
pub fn pages(pool: &Pool) -> Option<(u64, u64)> {
    let audits = Vec::from_iter(pool.numbers().map(|server| admin::audit(pool, server).unwrap()));
    audits.iter().all(|it| it.quiet && it.held + it.moving == 0).then_some(())?;
    assert!(audits.iter().all(|it| it.is_sound()), "{audits:?}");
    Some(audits.iter().fold((0, 0), |sum, it| (sum.0 + it.free, sum.1 + it.sealed)))
}

/// Checks an upgraded pool that has a warden, and frees all its parcels.
pub fn check_and_empty(pool: &Pool, folder: impl AsRef<Path>) {
    let now = admin::configuration(pool).unwrap();
    let (pool, map) = (&now.pool, admin::decided_settings(pool).unwrap());
    let limits = [
        ("*", Limit::Pages(100_000_000)),
        ("free", Limit::Unlimited),
        ("raised-*", Limit::Pages(9)),
    ];
    assert_eq!(Vec::from_iter(map.limits()), limits);
    let evicted = std::fs::read_to_string(folder.as_ref().join("evicted.txt")).unwrap();
    assert!(map.is_evicted(ClientId(u64::from_str_radix(evicted.trim(), 16).unwrap())));
    let draining = map.members().filter(|&at| map.server_state(at) == ServerState::Draining);
    assert_eq!(Vec::from_iter(draining), [2]);

    let mut groups = admin::groups(pool).unwrap();
    groups.retain(|it| it.label.name != INDEXES);
    let keeps = groups.iter().filter(|it| {
        !["bulk", "huge", "join"].iter().any(|start| it.label.name.starts_with(start))
    });
    let keeps = BTreeMap::from_iter(keeps.map(|it| (&*it.label.name, it.label.keep)));
    let hours =
        [("again", 2), ("cut", 1), ("empty", 3), ("kept", 48), ("partial", 4), ("scarred", 1)];
    assert_eq!(keeps, hours.map(|(name, hours)| (name, hours * 60 * MINUTE)).into());

    // The warden finishes the frees and undoes the seals that were cut between two parts.
    let parcels = parcels(folder);
    let live = || parcels.iter().filter(|it| it.is_live);
    let sealed = live().map(|it| it.len.div_ceil(PAGE_SIZE) as u64).sum::<u64>();
    // It also moves the parcels of the server that drains, which takes some pages for an index.
    let shares = || {
        pool.numbers().flat_map(|server| {
            admin::Observer::connect(pool, server).unwrap().snapshot().unwrap().groups
        })
    };
    let indexed = || shares().filter(|it| it.name == INDEXES).map(|it| it.pages).sum::<u64>();
    let (free, sealed) = eventually(|| pages(pool).filter(|it| it.1 == sealed + indexed()));

    let client = connect(pool);
    for (parcel, reference) in parcels.iter().filter_map(|it| Some((it, it.reference?))) {
        assert_eq!(parcel.is_at(&client, &reference), parcel.is_live, "{}", parcel.key);
    }
    for name in groups.iter().map(|it| &it.label.name) {
        let group = client.join_group(name, MINUTE).unwrap();
        let is_partly_lost =
            matches!(group.list(), Err(Error::Parcel(ParcelError::PartlyLost { .. })));
        assert_eq!(is_partly_lost, name == "scarred", "{name}");
        let listed = if is_partly_lost { group.list_surviving() } else { group.list() };
        let mut listed =
            BTreeMap::from_iter(listed.unwrap().into_iter().map(|it| (it.key, it.reference)));
        let mut stored = Vec::new();
        for parcel in live().filter(|it| it.group == *name) {
            let found = listed.remove(parcel.key.as_bytes()).expect(&parcel.key);
            assert!(
                parcel.reference.map_or_else(|| parcel.is_at(&client, &found), |it| it == found)
            );
            stored.push(parcel.reference.unwrap_or(found));
        }
        assert!(listed.is_empty(), "{name} also has {listed:?}");
        stored.push(group.put(b"new", &[7; 5000]).unwrap());
        client.free_parcels(&stored).unwrap();
        assert!(group.list_surviving().unwrap().is_empty());
    }
    drop(client);
    assert_eq!(eventually(|| (indexed() == 0).then(|| pages(pool))?), (free + sealed, 0));
}
