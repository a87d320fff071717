//! The lists of `keelring top`. A column that does not fit is left out, so no number is ever cut.

use std::ops::Range;

use ratatui::layout::Constraint::{Fill, Length};
use ratatui::style::{Color, Stylize};
use ratatui::text::Line;
use ratatui::widgets::{Block, BorderType, Row, Table};

use crate::output::grouped;
use crate::view::{ClientView, GroupView, LeaseHealth, PoolView, ServerView};

const BAR_WIDTH: u64 = 6;
/// A name is cut to this before a column of numbers is left out.
const NAME_WIDTH_MIN: usize = 21;

#[derive(Clone, Copy)]
pub enum Order {
    Pages,
    Rate,
    Name,
}

pub struct List {
    title: String,
    /// The most important columns come first.
    header: &'static [&'static str],
    /// The column that has the names, and the first that has numbers.
    columns: (usize, usize),
    rows: Vec<Vec<Line<'static>>>,
}

/// Servers that cannot be used come first, so that a large pool does not hide them.
pub fn sort(view: &mut PoolView, order: Order) {
    let rate = |client: &ClientView| client.taken_per_s + client.given_per_s;
    view.servers.sort_by_key(|view| (view.usage.is_some(), view.server));
    view.clients.sort_by(|a, b| match order {
        Order::Pages => b.pages.cmp(&a.pages),
        Order::Rate => rate(b).total_cmp(&rate(a)),
        Order::Name => a.name.cmp(&b.name),
    });
    view.groups.sort_by(|a, b| match order {
        Order::Pages | Order::Rate => b.pages.cmp(&a.pages),
        Order::Name => a.name.cmp(&b.name),
    });
}

pub fn servers(view: &PoolView, shown: Range<usize>) -> List {
    let row = |view: &ServerView| {
        let mut cells = vec![Line::from(view.server.to_string()), view.address.clone().into()];
        let Some(usage) = &view.usage else {
            cells.push(view.state().red().bold().into());
            return cells;
        };
        cells.push(bar(usage.pages - usage.free, usage.pages));
        let figures = [usage.free as f64, usage.taken_per_s, usage.given_per_s].map(short);
        let transfers = [usage.read_bytes_per_s, usage.written_bytes_per_s]
            .map(|rate| rate.map_or("-".into(), |rate| short(rate as f64) + "B"));
        let pages = [usage.held, usage.set_aside].map(|pages| short(pages as f64));
        cells.extend(figures.into_iter().chain(transfers).chain(pages).map(Line::from));
        cells
    };
    List {
        title: format!("Servers: {}", view.servers.len()),
        header: &[
            "#", "ADDRESS", "IN USE", "FREE", "TAKEN/s", "GIVEN/s", "READ/s", "WRITE/s", "HELD",
            "ASIDE",
        ],
        columns: (1, 3),
        rows: view.servers[shown].iter().map(row).collect(),
    }
}

pub fn clients(view: &PoolView, shown: Range<usize>) -> List {
    let row = |client: &ClientView| {
        let color = match client.lease {
            LeaseHealth::Live => Color::Green,
            LeaseHealth::Resuming | LeaseHealth::Silent => Color::Yellow,
            LeaseHealth::Evicted | LeaseHealth::Expired | LeaseHealth::Corrupt => Color::Red,
        };
        let mut cells = vec![client.name.clone().into(), client.lease_text().fg(color).into()];
        let [taken, given] = [client.taken_per_s, client.given_per_s].map(short);
        cells.extend(
            [grouped(client.pages), taken, given, client.servers.len().to_string()].map(Line::from),
        );
        cells
    };
    List {
        title: format!("Clients: {} of {} live", view.live_clients(), view.clients.len()),
        header: &["NAME", "LEASE", "PAGES", "TAKEN/s", "GIVEN/s", "SERVERS"],
        columns: (0, 2),
        rows: view.clients[shown].iter().map(row).collect(),
    }
}

pub fn groups(view: &PoolView, shown: Range<usize>) -> List {
    let row = |group: &GroupView| {
        let state = if group.ending { "ending".yellow() } else { "live".green() };
        let mut cells = vec![group.name.clone().into(), state.into()];
        cells.extend(
            [group.pages, group.parts, group.servers.len() as u64].map(|it| grouped(it).into()),
        );
        cells
    };
    List {
        title: format!("Groups: {}", view.groups.len()),
        header: &["NAME", "STATE", "PAGES", "PARTS", "SERVERS"],
        columns: (0, 2),
        rows: view.groups[shown].iter().map(row).collect(),
    }
}

impl List {
    /// The list in a panel that is so wide, with a note on its lower edge.
    pub fn table(mut self, width: u16, note: &'static str) -> Table<'static> {
        let (names, numbers) = self.columns;
        self.rows.insert(0, self.header.iter().map(|&name| name.bold().into()).collect());
        // Each column but the first has a space before it, and the panel has two edges.
        let mut room = usize::from(width).saturating_sub(1);
        let widths = Vec::from_iter((0..self.header.len()).map_while(|column| {
            let widest =
                self.rows.iter().filter_map(|row| row.get(column)).map(Line::width).max()?;
            let needed = if column == names { widest.min(NAME_WIDTH_MIN) } else { widest };
            room = room.checked_sub(needed + 1)?;
            Some(if column == names { Fill(1) } else { Length(needed as u16) })
        }));
        let align = |(column, cell): (usize, Line<'static>)| {
            if column < numbers { cell } else { cell.right_aligned() }
        };
        let rows = self.rows.into_iter().map(|row| Row::new((0..widths.len()).zip(row).map(align)));
        Table::new(rows, &widths)
            .block(panel(self.title).title_bottom(Line::from(note).right_aligned()))
    }
}

fn bar(used: u64, all: u64) -> Line<'static> {
    let (filled, percent) = (used * BAR_WIDTH / all, used * 100 / all);
    Line::from(vec![
        "━".repeat(filled as usize).fg(if percent < 95 { Color::Green } else { Color::Yellow }),
        "━".repeat((BAR_WIDTH - filled) as usize).dark_gray(),
        format!("{percent:4}%").into(),
    ])
}

pub fn panel(title: String) -> Block<'static> {
    let block = Block::bordered().border_type(BorderType::Rounded).border_style(Color::DarkGray);
    block.title(format!(" {title} ").reset().bold())
}

/// A figure in at most six columns.
pub fn short(figure: f64) -> String {
    let (figure, unit) = match figure {
        ..9_999.5 => return format!("{figure:.0}"),
        9_999.5..999.5e3 => (figure / 1e3, 'k'),
        999.5e3..999.5e6 => (figure / 1e6, 'M'),
        _ => (figure / 1e9, 'G'),
    };
    format!("{figure:.*} {unit}", usize::from(figure < 9.995) + usize::from(figure < 99.95))
}
