//! Nodes that join a pool of one server.

use std::path::PathBuf;

use keelring::{Pool, Transport};
use keelring_harness::{Site, Warden};
use keelring_protocol::layout::Layout;

use crate::fixture::{await_adoption, command, eventually, fails, start, succeeds, tamper};

/// Gives a test two copies of the pool's file, and the addresses of two spare nodes.
fn with_spares(test: impl FnOnce([PathBuf; 2], [&str; 2])) {
    let site = Site::new("tide", 3, &[], Transport::Tcp, 0).unwrap();
    let (mut pool, addresses) = (site.pool.clone(), &site.pool.servers);
    pool.set_servers(addresses[..1].to_vec());
    let files = ["old", "new"].map(|it| site.pool_file().with_added_extension(it));
    files.iter().for_each(|file| pool.save_new(file).unwrap());
    let _nodes = [0, 1, 2].map(|server| {
        let mut node = command(&files[0], "memnode --size 8MiB --listen");
        node.arg(&addresses[server]).arg("--region").arg(site.region(server));
        start(node)
    });
    let _warden = Warden::start(&pool);
    succeeds(&files[0], "format --seats 16");
    await_adoption(&pool);
    test(files, [&addresses[1], &addresses[2]]);
}

#[test]
fn a_node_that_the_probes_pool_file_lacks_is_alive_and_then_ready() {
    with_spares(|[old, new], [added, _]| {
        succeeds(&old, &format!("health --server 1 --alive-at {added}"));
        fails(&old, "health --server 1", "there is no server 1");
        succeeds(&new, &format!("server add {added}"));
        succeeds(&old, "health --server 1");
    });
}

#[test]
fn a_server_whose_rack_is_forgotten_returns_only_with_one() {
    with_spares(|[_, file], [first, second]| {
        succeeds(&file, "server rack 0 east");
        succeeds(&file, &format!("server add {first} --rack east"));
        succeeds(&file, "server drain 1");
        succeeds(&file, "server remove 1");
        fails(&file, &format!("server add {second}"), "--rack");
        succeeds(&file, &format!("server add {first} --rack west"));
        fails(&file, &format!("server add {second}"), "--rack");
        succeeds(&file, "server drain 1");
        succeeds(&file, "server remove 1");
        // This may be the same server, which got another address while it was a member.
        fails(&file, &format!("server add {second}"), "--rack");
        succeeds(&file, &format!("server add {second} --rack west"));
        fails(&file, &format!("server add {first}"), "--rack");
        succeeds(&file, &format!("server add {first} --rack east"));
    });
}

#[test]
fn an_added_server_has_its_mark_at_once() {
    with_spares(|[_, file], [added, _]| {
        succeeds(&file, &format!("server add {added}"));
        let pool = Pool::load(&file).unwrap();
        assert_ne!(tamper(&pool, 1, |work| work.read_word(Layout::MARK_WORD)), [0; 8]);
    });
}

#[test]
fn a_removed_server_is_not_ready() {
    with_spares(|[old, new], [added, _]| {
        succeeds(&new, &format!("server add {added}"));
        succeeds(&new, "server drain 0");
        succeeds(&new, "server remove 0 --wait-s 30");
        let said = || command(&old, "health --server 0").output().unwrap();
        eventually(|| {
            String::from_utf8(said().stderr).unwrap().contains("not in the pool").then_some(())
        });
    });
}

#[test]
fn a_grown_server_keeps_its_route() {
    with_spares(|[rerouted, file], [added, route]| {
        let mut pool = Pool::load(&file).unwrap();
        pool.name_machines();
        pool.save(&file).unwrap();
        succeeds(&file, &format!("server add {added}"));
        let text = std::fs::read_to_string(&file).unwrap();
        std::fs::write(&rerouted, text.replace(added, route)).unwrap();
        succeeds(&file, "server drain 1");
        succeeds(&file, "server remove 1 --wait-s 30");
        succeeds(&file, &format!("server add {added}"));
        let now = keelring::admin::configuration(&Pool::load(&rerouted).unwrap()).unwrap();
        assert_eq!(now.pool.address(1), Some(route));
    });
}

#[test]
fn a_new_server_needs_no_rack_while_none_has_left() {
    with_spares(|[_, file], [added, _]| {
        succeeds(&file, "server rack 0 east");
        succeeds(&file, &format!("server add {added}"));
    });
}
