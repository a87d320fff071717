//! The warden's Prometheus endpoint.

use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::{Result, anyhow};
use keelring::metrics::Exposition;
use keelring::{Pool, Stats, Warden};
use tiny_http::{Header, Response, Server};

use crate::view::{ClientView, LiveView, PoolView, Usage};

const CONTENT_TYPE: &str = "Content-Type: text/plain; version=0.0.4; charset=utf-8";

/// Serves `/metrics` for as long as the process lives, and says where. A scrape reads the latest
/// view, so it neither waits for a silent server nor adds to the servers' load.
pub fn serve(address: SocketAddr, pool: &Pool, warden: Arc<Warden>) -> Result<String> {
    let server = Server::http(address).map_err(|error| {
        anyhow!("cannot listen on {address}: {error}; choose another --metrics")
    })?;
    let url = format!("http://{}/metrics", server.server_addr());
    let live = LiveView::start(pool);
    let content_type: Header = CONTENT_TYPE.parse().expect("it is a header");
    std::thread::spawn(move || {
        for request in server.incoming_requests() {
            let response = match request.url().split('?').next() {
                Some("/metrics") => Response::from_string(render(&live.now(), &warden.stats())),
                _ => Response::from_string("see /metrics\n").with_status_code(404),
            };
            // A scraper that has gone away is no concern of ours.
            let _ = request.respond(response.with_header(content_type.clone()));
        }
    });
    Ok(url)
}

fn render(view: &PoolView, warden: &Stats) -> String {
    let mut page = Exposition::new("pool", &view.pool);
    let up = view.servers.iter().map(|view| (view.server, u8::from(view.usage.is_some())));
    page.each("keelring_server_up", "Whether the server answers and can be used.", "server", up);

    let mut servers = |name: &str, help, figure: fn(&Usage) -> u64| {
        let samples = view.usages().map(|(server, usage)| (server, figure(usage)));
        page.each(&format!("keelring_server_{name}"), help, "server", samples);
    };
    servers("pages", "Pages that the server lends.", |usage| usage.pages);
    servers("free_pages", "Pages in the ring.", |usage| usage.free);
    servers("held_pages", "Pages of clients with a lease.", |usage| usage.held);
    servers("set_aside_pages", "Pages of dead clients, not yet back.", |usage| usage.set_aside);
    servers("taken_pages_per_second", "Leaving the ring.", |usage| usage.taken_per_s as u64);
    servers("given_pages_per_second", "Entering the ring.", |usage| usage.given_per_s as u64);
    servers("seats", "The most clients.", |usage| usage.seats);
    servers("used_seats", "Seats that are taken or resting.", |usage| usage.seats_used);
    servers("set_aside_slots", "Slots in quarantine.", |usage| usage.slots_quarantined);
    servers("ledger_segments", "Room for ledgers.", |usage| usage.ledger_segments);
    servers("used_ledger_segments", "Room that ledgers take.", |usage| usage.ledger_segments_used);

    let mut leases = |name: &str, help, figure: fn(&ClientView) -> f64| {
        let samples = view.clients.iter().map(|client| (&client.name, figure(client)));
        page.each(&format!("keelring_lease_{name}"), help, "client", samples);
    };
    leases("pages", "Pages that a client answers for.", |client| client.pages as f64);
    leases("silent_seconds", "For how long it has not renewed.", |client| client.silent_s);

    for (name, help, value) in [
        ("adoptions_total", "Dead clients' seats that this warden emptied.", warden.adoptions),
        ("reclaimed_pages_total", "The pages that it found there.", warden.pages_reclaimed),
        ("spoiled_total", "Batches and ledgers that failed a checksum.", warden.spoiled),
    ] {
        page.one(&format!("keelring_warden_{name}"), help, value);
    }
    page.finish()
}
