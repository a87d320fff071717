//! The tail of each run on logarithmic axes, where one grab in a million is as plain as the median.

use anyhow::{Result, ensure};
use plotters::prelude::*;

use super::{Area, FONT, GUIDE, Group, chart, decades, legend, percent};
use crate::Distribution;
use crate::agent::MISS_NS;

/// The rarest share shown, as a power of ten.
const RAREST: i32 = -6;

pub(super) fn draw(area: &Area, groups: &[Group]) -> Result<()> {
    let tails = |group: &Group| -> Vec<_> {
        group.runs.iter().map(|run| tail(&run.grab_ns_distribution)).collect()
    };
    let times: Vec<f64> = groups.iter().flat_map(tails).flatten().map(|(nanos, _)| nanos).collect();
    ensure!(!times.is_empty(), "these runs made no grab; there is nothing to plot");
    let miss = MISS_NS as f64;
    let [fastest, slowest] =
        [f64::min, f64::max].map(|pick| times.iter().copied().fold(miss, pick).log10());
    let mut chart = chart(
        area,
        (decades(fastest.floor() as i32, slowest.ceil() as i32), ("time", &time)),
        (decades(RAREST, 0), ("grabs that took longer", &percent)),
    )?;

    let line = [(miss, 10f64.powi(RAREST)), (miss, 1.0)];
    chart.draw_series(DashedLineSeries::new(line, 5, 4, GUIDE.into()))?;
    let note = Text::new(time(&miss), (6, 4), (FONT, 15).into_font().color(&GUIDE));
    chart.draw_series([EmptyElement::at((miss, 1.0)) + note])?;
    for group in groups {
        group.draw(&mut chart, tails(group))?;
    }
    legend(&mut chart, SeriesLabelPosition::UpperRight)
}

/// For each bucket's edge, the share of times beyond it, until that leaves the plot.
fn tail(times: &Distribution) -> Vec<(f64, f64)> {
    let (all, rarest) = (times.0.values().sum::<u64>(), 10f64.powi(RAREST));
    let (mut left, mut points) = (all, Vec::new());
    for (&nanos, count) in &times.0 {
        left -= count;
        let share = left as f64 / all as f64;
        points.push((nanos.max(1) as f64, share.max(rarest)));
        if share <= rarest {
            break;
        }
    }
    points
}

fn time(nanos: &f64) -> String {
    let units = [(1e9, "s"), (1e6, "ms"), (1e3, "us")];
    let (size, unit) =
        units.into_iter().find(|(size, _)| nanos.round() >= *size).unwrap_or((1.0, "ns"));
    format!("{:.0} {unit}", nanos / size)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_tail_is_the_share_beyond_each_bucket() {
        let times = Distribution([(50, 90), (2_000, 9), (70_000, 1)].into());
        assert_eq!(tail(&times), [(50.0, 0.1), (2_000.0, 0.01), (70_000.0, 10f64.powi(RAREST))]);
    }
}
