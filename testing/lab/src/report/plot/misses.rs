//! Misses in each second, under a row of bars for each kind of fault.

use std::collections::BTreeMap;

use anyhow::Result;
use keelring_check::Span;
use plotters::prelude::*;

use super::{Area, FONT, GUIDE, Group, LEFT, Run, chart, decades, legend, percent};

/// The least share shown, as a power of ten. A second with fewer misses lies on the axis.
const LEAST: i32 = -5;
const ROW_HEIGHT: i32 = 15;
/// Room on the right for the names of the rows.
const NAMES_WIDTH: i32 = 120;

pub(super) fn draw(area: &Area, groups: &[Group]) -> Result<()> {
    let runs = groups.iter().flat_map(|group| &group.runs);
    let seconds = runs.map(|run| run.series.len()).fold(1, usize::max) as f64;
    let rows = rows(groups[0].runs[0]);
    let (top, right) = match rows.len() as i32 {
        0 => (0, 0),
        count => (count * ROW_HEIGHT + 10, NAMES_WIDTH),
    };
    let below = area.margin(top, 0, 0, right);
    let mut chart = chart(
        &below,
        (0.0..seconds, ("seconds", &|second| format!("{}", (second * 10.0).round() / 10.0))),
        (decades(LEAST, 0), ("misses", &percent)),
    )?;

    let (left, width) = (LEFT as i32, chart.plotting_area().dim_in_pixel().0 as i32);
    let x = |second: f64| left + ((second / seconds).clamp(0.0, 1.0) * f64::from(width)) as i32;
    let floor = 10f64.powi(LEAST);
    for (y, (name, spans)) in (0..).step_by(ROW_HEIGHT as usize).zip(&rows) {
        area.draw(&Text::new(name.as_str(), (left + width + 8, y), (FONT, 14)))?;
        for span in spans {
            let corners =
                [(x(span.from), y + 1), (x(span.to).max(x(span.from) + 3), y + ROW_HEIGHT - 4)];
            area.draw(&Rectangle::new(corners, GUIDE.filled()))?;
        }
    }
    for span in Span::union(rows.into_values().flatten(), 0.0) {
        let corners = [(span.from, floor), (span.to.max(span.from + seconds / 400.0), 1.0)];
        chart.draw_series([Rectangle::new(corners, GUIDE.mix(0.12).filled())])?;
    }

    for group in groups {
        let steps = |run: &&Run| {
            let step = |(at, second): (u32, &super::Second)| {
                [at, at + 1].map(|at| (at.into(), second.miss_share.max(floor)))
            };
            (0..).zip(&run.series).flat_map(step).collect()
        };
        group.draw(&mut chart, group.runs.iter().map(steps))?;
    }
    legend(&mut chart, SeriesLabelPosition::UpperLeft)
}

/// When each kind of fault was in force. A probe is shown too, since it makes the others miss.
fn rows(run: &Run) -> BTreeMap<String, Vec<Span>> {
    let faults = run.marks.iter().map(|mark| (mark.kind.replace('_', " "), mark.span));
    let probes = run.workload.probe.iter();
    let probes =
        probes.map(|probe| ("probe".into(), Span::new(probe.at_s, probe.at_s + probe.for_s)));
    let mut rows = BTreeMap::<_, Vec<_>>::new();
    faults.chain(probes).for_each(|(name, span)| rows.entry(name).or_default().push(span));
    rows
}
