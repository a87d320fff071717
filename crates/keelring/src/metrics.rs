//! Figures in Prometheus's text format.
//!
//! The library opens no port. Serve a client's figures from your own `/metrics`, or write them
//! where the node exporter's textfile collector looks:
//!
//! ```no_run
//! # fn main() -> Result<(), Box<dyn std::error::Error>> {
//! # let client = keelring::Client::open("pool.toml")?;
//! std::fs::write("keelring.tmp", client.stats().to_prometheus("sorter-7"))?;
//! std::fs::rename("keelring.tmp", "keelring.prom")?;
//! # Ok(())
//! # }
//! ```

use std::fmt::Display;

use crate::Stats;

/// A page of metrics that is being written.
#[derive(Debug)]
pub struct Exposition {
    text: String,
    /// On every sample.
    label: String,
}

impl Exposition {
    /// An empty page, all of whose samples will have this label.
    pub fn new(label: &str, value: &str) -> Exposition {
        Exposition { text: String::new(), label: pair(label, value) }
    }

    /// Adds a metric with one sample. It is a counter if its name ends in `_total`, else a gauge.
    pub fn one(&mut self, name: &str, help: &str, value: impl Display) {
        self.describe(name, help);
        self.text += &format!("{name}{{{}}} {value}\n", self.label);
    }

    /// Adds a metric with a sample for each value of `label`.
    pub fn each(
        &mut self,
        name: &str,
        help: &str,
        label: &str,
        samples: impl IntoIterator<Item = (impl Display, impl Display)>,
    ) {
        self.describe(name, help);
        for (which, value) in samples {
            let which = pair(label, &which.to_string());
            self.text += &format!("{name}{{{},{which}}} {value}\n", self.label);
        }
    }

    /// The page.
    pub fn finish(self) -> String {
        self.text
    }

    fn describe(&mut self, name: &str, help: &str) {
        let kind = if name.ends_with("_total") { "counter" } else { "gauge" };
        self.text += &format!("# HELP {name} {help}\n# TYPE {name} {kind}\n");
    }
}

fn pair(label: &str, value: &str) -> String {
    let value = value.replace('\\', r"\\").replace('"', r#"\""#).replace('\n', r"\n");
    format!("{label}=\"{value}\"")
}

impl Stats {
    /// These figures as metrics named `keelring_client_*`, labelled with the client's name.
    pub fn to_prometheus(&self, client: &str) -> String {
        let mut page = Exposition::new("client", client);
        for (name, help, value) in [
            ("grabbed_pages_total", "Pages that workers received.", self.grabbed),
            ("returned_pages_total", "Returned pages that reached the ring.", self.returned),
            ("reused_pages_total", "Returned pages that went to the reserve.", self.reused),
            ("held_pages", "Pages that workers have.", self.held),
            ("reserved_pages", "Pages in the reserve.", self.reserved),
            ("outbox_pages", "Returned pages on their way to the ring.", self.outbox),
            ("cold_grabs_total", "Grabs that the reserve could not serve.", self.cold_grabs),
            ("leases_lost_total", "Leases lost, with their pages.", self.leases_lost),
            ("atomics_total", "CASes and FAAs posted.", self.atomics),
            ("round_trips_total", "Round trips for the allocator's verbs.", self.round_trips),
            ("adoptions_total", "Dead clients' seats emptied.", self.adoptions),
            ("reclaimed_pages_total", "Pages taken back from the dead.", self.pages_reclaimed),
            ("spoiled_total", "Batches and ledgers that failed a checksum.", self.spoiled),
        ] {
            page.one(&format!("keelring_client_{name}"), help, value);
        }
        let refusals = [
            ("empty", self.refused_empty),
            ("contention", self.refused_contention),
            ("unreachable", self.refused_unreachable),
            ("too_few", self.refused_too_few),
        ];
        page.each("keelring_client_refusals_total", "Grabs refused.", "cause", refusals);
        let reachable = self.servers.iter().map(|server| u8::from(server.reachable)).enumerate();
        page.each("keelring_client_server_up", "Whether a server is in use.", "server", reachable);
        page.finish()
    }
}
