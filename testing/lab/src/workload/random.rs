//! Workloads drawn at random, so that the allocator's policy is fitted to none.

use anyhow::Result;
use fastrand::Rng;

use super::Workload;

impl Workload {
    /// This workload's fleet, pool and mean rate, under traffic that its seed draws from the parts
    /// that the shipped workloads are made of. The name lists the parts that were drawn.
    ///
    /// # Errors
    ///
    /// If a drawn part cannot be combined with this workload, as with `load.flat_out`.
    pub fn randomised(&self) -> Result<Self> {
        let mut draw = Draw { rng: Rng::with_seed(self.seed), base: self, parts: Vec::new() };
        draw.time();
        draw.clients();
        draw.grabs();
        draw.faults();
        let (names, mut settings): (Vec<_>, Vec<_>) = draw.parts.into_iter().unzip();
        settings.push(format!("name='{}'", names.join("+")));
        self.with(&settings)
    }
}

struct Draw<'a> {
    rng: Rng,
    base: &'a Workload,
    /// Each part's name and its settings.
    parts: Vec<(&'static str, String)>,
}

impl Draw<'_> {
    /// How the load varies over time. Exactly one of these parts is drawn.
    fn time(&mut self) {
        let (seconds, rate) = (f64::from(self.base.seconds), self.base.load.pages_per_s);
        match self.rng.u8(..5) {
            0 => {
                let held = self.between(0.8, 0.95);
                self.part("steady", format!("pool.held_share={held}"));
            }
            1 => {
                let idle_s = self.between(2.0, 8.0);
                self.part("step", format!("idle_s={idle_s}\nwarm_up_s=0"));
            }
            2 => {
                // One group's stage takes up to an eighth of the pool.
                let groups = self.rng.u32(1..=4);
                let period_max_s = self.base.pool.pages() as f64 / 8.0 / rate.max(1.0);
                let period_s = (period_max_s * self.between(0.4, 1.0)).clamp(0.2, 10.0);
                let active_s = period_s * self.between(0.5, 0.8);
                let bursts = format!("groups={groups},period_s={period_s},active_s={active_s}");
                self.part("stages", format!("load.drift=0\nload.bursts={{{bursts}}}"));
            }
            3 => {
                let mut phase = |number: u8| {
                    let (at_s, rate) = (f64::from(number) * seconds / 6.0, self.between(0.0, 1.3));
                    format!("{{at_s={at_s},rate={rate}}}")
                };
                let phases = [0, 1, 2, 3, 4, 5].map(&mut phase).join(",");
                self.part("swings", format!("load.phases=[{phases}]"));
            }
            _ => {
                let (from_s, to_s) = (seconds * 0.1, seconds * 0.7);
                let demand = self.between(1.02, 1.3);
                let phases = format!("{{at_s={from_s},held_share={demand}}},{{at_s={to_s}}}");
                self.part("dry", format!("pool.held_share=0.92\nload.phases=[{phases}]"));
            }
        }
    }

    /// How the load is shared between clients.
    fn clients(&mut self) {
        let count = self.base.clients.count;
        match self.rng.u8(..4) {
            0 => {
                let clients = (count / self.rng.u32(20..=80)).max(1);
                let (share, shift_s) = (self.between(0.5, 0.8), self.between(2.0, 10.0));
                let hot = format!("clients={clients},share={share},shift_s={shift_s}");
                self.part("hot", format!("load.hot={{{hot}}}"));
            }
            1 => {
                let (clients, threads) = (self.between(0.5, 1.0), self.between(0.0, 1.0));
                let shift_s = self.between(1.0, 8.0);
                let zipf = format!("clients={clients},threads={threads},shift_s={shift_s}");
                self.part("skew", format!("load.zipf={{{zipf}}}"));
            }
            2 => {
                let (share, period_s) = (self.between(0.05, 0.4), self.between(3.0, 15.0));
                self.part("wave", format!("load.wave={{share={share},period_s={period_s}}}"));
            }
            _ => {}
        }
        if self.rng.f64() < 0.2 {
            let clients = self.rng.u32(1..=2).min(count);
            self.part("busy", format!("clients.busy={{clients={clients},cores=4}}"));
        }
    }

    /// What a thread does with its pages.
    fn grabs(&mut self) {
        if self.rng.bool() {
            let (middle, large) = (self.rng.u32(2..=128), 256 << self.rng.u32(..=4));
            let (weight, run) = (self.between(0.5, 3.0) / f64::from(large), self.rng.u32(128..512));
            let sizes = format!("1=1,{middle}=0.05,{large}={weight}");
            self.part("sizes", format!("load.sizes={{{sizes}}}\nload.run={run}"));
        }
        if self.rng.bool() {
            let keys = ["short_lived_share", "long_lived_share", "handed_over_share"];
            let settings = keys.map(|key| format!("load.{key}={}", self.between(0.1, 0.9)));
            self.part("lives", settings.join("\n"));
        }
        if self.rng.f64() < 0.3 {
            let share = self.between(2e-4, 1e-3);
            self.part("touch", format!("data.token_share={share}"));
        }
    }

    fn faults(&mut self) {
        let (seconds, mut faults) = (f64::from(self.base.seconds), Vec::new());
        if self.rng.f64() < 0.3 {
            let count = (self.base.clients.count / self.rng.u32(20..=100)).max(1);
            let at_s = self.between(0.1, 0.4) * seconds;
            faults.push(format!("{{kind='kill',count={count},at_s={at_s},for_s=2}}"));
            self.part("crashes", format!("fault=[{}]", faults.join(",")));
        }
        if self.rng.f64() < 0.2 {
            // The other servers' free pages must last for the outage.
            let (at_s, for_s) = (self.between(0.2, 0.6) * seconds, self.between(1.0, 2.0));
            faults.push(format!("{{kind='pause',target='server',at_s={at_s},for_s={for_s}}}"));
            self.part("silent", format!("fault=[{}]", faults.join(",")));
        }
    }

    fn part(&mut self, name: &'static str, settings: String) {
        self.parts.push((name, settings));
    }

    fn between(&mut self, low: f64, high: f64) -> f64 {
        low + (high - low) * self.rng.f64()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn every_seed_draws_one_valid_workload_and_every_part_turns_up() {
        let mut parts = BTreeSet::new();
        for seed in 0..200 {
            let base = Workload { seed, ..Workload::for_this_machine() };
            let drawn = base.randomised().unwrap();
            assert_eq!(drawn, base.randomised().unwrap());
            parts.extend(drawn.name.split('+').map(String::from));
        }
        assert_eq!(parts.len(), 14, "{parts:?}");
    }
}
