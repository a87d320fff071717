//! SVG plots of reports.

mod latency;
mod misses;
mod throughput;

use std::path::Path;

use anyhow::{Context, Result, ensure};
use plotters::coord::Shift;
use plotters::coord::ranged1d::{AsRangedCoord, ValueFormatter};
use plotters::prelude::*;
use serde::Deserialize;

use crate::workload::Probe;
use crate::{Distribution, Mark};

const SIZE: (u32, u32) = (860, 480);
const FONT: &str = "sans-serif";
/// Room for the labels of the vertical axis.
const LEFT: u32 = 84;
const GUIDE: RGBColor = RGBColor(110, 110, 110);
const GRID: RGBColor = RGBColor(230, 230, 230);

/// Okabe and Ito's colours, which colour-blind readers can tell apart.
const COLOURS: [RGBColor; 7] = [
    RGBColor(0, 114, 178),
    RGBColor(213, 94, 0),
    RGBColor(0, 158, 115),
    RGBColor(204, 121, 167),
    RGBColor(230, 159, 0),
    RGBColor(86, 180, 233),
    RGBColor(0, 0, 0),
];

type Area<'a> = DrawingArea<SVGBackend<'a>, Shift>;
type Chart<'a, 'b, X, Y> = ChartContext<'a, SVGBackend<'b>, Cartesian2d<X, Y>>;

/// What to draw.
#[derive(Clone, Copy, Debug)]
pub enum Plot {
    /// Pages a second against the number of clients.
    Throughput,
    /// The share of grabs that took longer than each time.
    Latency,
    /// The share of misses in each second, under the faults of the first run.
    Misses,
}

/// The parts of a [`Report`](crate::Report) that are plotted. It reads no more, so that reports of
/// different releases can be compared.
#[derive(Debug, Deserialize)]
pub struct Run {
    /// What the legend calls it. Runs with the same label share a colour.
    #[serde(skip)]
    pub label: String,
    clients: u32,
    grabs_per_s: f64,
    grab_ns_distribution: Distribution,
    series: Vec<Second>,
    marks: Vec<Mark>,
    workload: Workload,
}

#[derive(Debug, Deserialize)]
struct Second {
    miss_share: f64,
}

#[derive(Debug, Deserialize)]
struct Workload {
    name: String,
    pool: Pool,
    probe: Vec<Probe>,
}

#[derive(Debug, Deserialize)]
struct Pool {
    #[serde(default)]
    redis: bool,
}

impl Run {
    /// Reads a report's JSON, and labels it after its workload.
    pub fn load(path: &Path) -> Result<Self> {
        let context = || {
            format!("cannot use {}; `keelring-lab bench --json` prints a report", path.display())
        };
        let text = std::fs::read(path).with_context(context)?;
        let run: Self = serde_json::from_slice(&text).with_context(context)?;
        let Workload { name, pool, .. } = &run.workload;
        Ok(Self { label: format!("{name}{}", if pool.redis { " on Redis" } else { "" }), ..run })
    }
}

/// The runs that have one label.
struct Group<'a> {
    label: &'a str,
    colour: RGBColor,
    runs: Vec<&'a Run>,
}

impl Plot {
    /// Draws the runs, and returns the SVG.
    pub fn draw(self, runs: &[Run], title: Option<&str>) -> Result<String> {
        let groups = groups(runs)?;
        let usual_title = match self {
            Self::Throughput => "Throughput against clients",
            Self::Latency => "How long a grab takes",
            Self::Misses => "Misses among clients that no fault struck",
        };
        let mut svg = String::new();
        {
            let page = SVGBackend::with_string(&mut svg, SIZE).into_drawing_area();
            page.fill(&WHITE)?;
            let area =
                page.margin(14, 8, 8, 36).titled(title.unwrap_or(usual_title), (FONT, 22))?;
            let area = area.margin(12, 0, 0, 0);
            match self {
                Self::Throughput => throughput::draw(&area, &groups)?,
                Self::Latency => latency::draw(&area, &groups)?,
                Self::Misses => misses::draw(&area, &groups)?,
            }
            page.present()?;
        }
        Ok(svg)
    }
}

fn groups(runs: &[Run]) -> Result<Vec<Group<'_>>> {
    ensure!(!runs.is_empty(), "name at least one report");
    let mut groups: Vec<Group> = Vec::new();
    for run in runs {
        match groups.iter_mut().find(|group| group.label == run.label) {
            Some(group) => group.runs.push(run),
            None => {
                let too_many = || format!("use at most {} different labels", COLOURS.len());
                let colour = *COLOURS.get(groups.len()).with_context(too_many)?;
                groups.push(Group { label: &run.label, colour, runs: vec![run] });
            }
        }
    }
    Ok(groups)
}

/// An axis's name, and how to write its values.
type Axis<'a> = (&'a str, &'a dyn Fn(&f64) -> String);

/// A chart with its axes and its grid.
fn chart<'a, 'b, X, Y>(
    area: &'a Area<'b>,
    (x, (x_name, x_text)): (X, Axis),
    (y, (y_name, y_text)): (Y, Axis),
) -> Result<Chart<'a, 'b, X::CoordDescType, Y::CoordDescType>>
where
    X: AsRangedCoord<Value = f64, CoordDescType: ValueFormatter<f64>>,
    Y: AsRangedCoord<Value = f64, CoordDescType: ValueFormatter<f64>>,
{
    let mut chart = ChartBuilder::on(area)
        .x_label_area_size(48)
        .y_label_area_size(LEFT)
        .build_cartesian_2d(x, y)?;
    chart
        .configure_mesh()
        .max_light_lines(0)
        .bold_line_style(GRID)
        .label_style((FONT, 15))
        .axis_desc_style((FONT, 17))
        .x_desc(x_name)
        .y_desc(y_name)
        .x_label_formatter(x_text)
        .y_label_formatter(y_text)
        .draw()?;
    Ok(chart)
}

impl Group<'_> {
    /// Draws lines in this group's colour, with one entry in the legend.
    fn draw<X: Ranged<ValueType = f64>, Y: Ranged<ValueType = f64>>(
        &self,
        chart: &mut Chart<X, Y>,
        lines: impl IntoIterator<Item = Vec<(f64, f64)>>,
    ) -> Result<()> {
        let style = self.colour.stroke_width(2);
        chart
            .draw_series(lines.into_iter().map(|line| PathElement::new(line, style)))?
            .label(self.label)
            .legend(move |(x, y)| PathElement::new([(x, y), (x + 20, y)], style));
        Ok(())
    }
}

fn legend<'a, 'b: 'a, X: Ranged, Y: Ranged>(
    chart: &mut Chart<'a, 'b, X, Y>,
    position: SeriesLabelPosition,
) -> Result<()> {
    let mut legend = chart.configure_series_labels();
    legend.position(position).label_font((FONT, 16)).background_style(WHITE.mix(0.9));
    Ok(legend.border_style(GRID).draw()?)
}

/// A share that is a power of ten, such as 0.01%.
fn percent(share: &f64) -> String {
    format!("{:.*}%", (-share.log10() - 2.0).round().max(0.0) as usize, share * 100.0)
}

/// The powers of ten from 10^`low` to 10^`high`, as a logarithmic axis.
fn decades(
    low: i32,
    high: i32,
) -> impl AsRangedCoord<Value = f64, CoordDescType: ValueFormatter<f64>> {
    (10f64.powi(low)..10f64.powi(high))
        .log_scale()
        .with_key_points((low..=high).map(|power| 10f64.powi(power)).collect())
}
