// A small pool inside this process. It yields what keeps the pool running, the pool, and its file.
{
    use keelring::admin::{self, Format, Geometry};

    let (folder, geometry) = (tempfile::tempdir_in("/dev/shm").unwrap(), Geometry::new(4096).with_seats(64));
    let key = keelring::Key::from_bytes([7; 32]);
    let config = keelring_node::Config::new(folder.path().join("region"), geometry.region_len(), key.clone());
    let node = keelring_node::Node::start(keelring_node::Config { threads: 1, ..config }).unwrap();
    let mut pool = keelring::Pool::new("example", vec![node.address().to_string()]);
    pool.key = key;
    pool.wardens.addresses.insert(keelring_harness::free_address(None).unwrap());
    let warden = keelring_harness::Warden::start(&pool);
    admin::format(&pool, 0, &Format { geometry, shuffle: None, force: false }).unwrap();
    let pool_file = folder.path().join("pool.toml");
    pool.save(&pool_file).unwrap();
    ((warden, node, folder), pool, pool_file)
}
