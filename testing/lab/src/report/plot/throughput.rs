//! A dot for every run, so that the worse ones show, and a line through the medians.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use plotters::prelude::*;

use super::{Area, Group, chart, legend};

pub(super) fn draw(area: &Area, groups: &[Group]) -> Result<()> {
    let runs = || groups.iter().flat_map(|group| &group.runs);
    let counts: BTreeSet<u32> = runs().map(|run| run.clients.max(1)).collect();
    let counts: Vec<f64> = counts.into_iter().map(f64::from).collect();
    let clients =
        (counts[0] / 1.2..counts[counts.len() - 1] * 1.2).log_scale().with_key_points(counts);
    let best = runs().map(|run| run.grabs_per_s).fold(1.0, f64::max);
    let rate = |rate: &f64| match best {
        1e6.. => format!("{} M", (rate / 1e3).round() / 1e3),
        _ => format!("{} k", rate.round() / 1e3),
    };
    let mut chart = chart(
        area,
        (clients, ("clients", &|count| format!("{count:.0}"))),
        (0.0..1.25 * best, ("pages grabbed a second", &rate)),
    )?;

    for group in groups {
        let mut rates = BTreeMap::<u32, Vec<f64>>::new();
        for run in &group.runs {
            rates.entry(run.clients).or_default().push(run.grabs_per_s);
            let dot = Circle::new((run.clients.into(), run.grabs_per_s), 4, group.colour.filled());
            chart.draw_series([dot])?;
        }
        let medians = rates.into_iter().map(|(clients, rates)| (clients.into(), median(rates)));
        group.draw(&mut chart, [medians.collect()])?;
    }
    legend(&mut chart, SeriesLabelPosition::UpperLeft)
}

fn median(mut values: Vec<f64>) -> f64 {
    values.sort_by(f64::total_cmp);
    (values[(values.len() - 1) / 2] + values[values.len() / 2]) / 2.0
}
