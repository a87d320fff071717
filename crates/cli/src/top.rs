//! `keelring top` shows the servers and the clients live.

use std::collections::VecDeque;
use std::io::IsTerminal;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use keelring::PAGE_SIZE;
use ratatui::crossterm::event::{self, Event, KeyCode, KeyModifiers};
use ratatui::layout::Constraint::{Fill, Length};
use ratatui::layout::{Layout, Rect};
use ratatui::style::{Color, Stylize};
use ratatui::text::{Line, Span};
use ratatui::widgets::{
    Block, BorderType, Paragraph, RenderDirection, Row, Sparkline, Table, Wrap,
};
use ratatui::{DefaultTerminal, Frame};
use signal_hook::iterator::Signals;

use crate::flags::PoolFile;
use crate::output::grouped;
use crate::signals::stop_signals;
use crate::view::{ClientView, LeaseHealth, LiveView, PoolView, ServerView, Usage};

const REFRESH: Duration = Duration::from_millis(500);
const HISTORY_MAX: usize = 500;
const BAR_WIDTH: u64 = 10;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    pool: PoolFile,
}

pub fn run(args: Args) -> Result<()> {
    let pool = args.pool.load()?;
    ensure!(std::io::stdout().is_terminal(), "top needs a terminal; use `keelring status --json`");
    let (signals, live) = (stop_signals()?, LiveView::start(&pool));
    let outcome = ratatui::try_init().and_then(|terminal| show(terminal, &live, signals));
    ratatui::restore();
    Ok(outcome?)
}

#[derive(Clone, Copy)]
enum Order {
    Pages,
    Rate,
    Name,
}

struct Screen {
    view: PoolView,
    /// Pages taken and given in a second, newest first.
    history: VecDeque<[u64; 2]>,
    order: Order,
    scroll: usize,
}

fn show(mut terminal: DefaultTerminal, live: &LiveView, mut stop: Signals) -> std::io::Result<()> {
    let mut screen =
        Screen { view: live.now(), history: [].into(), order: Order::Pages, scroll: 0 };
    let mut refresh_at = Instant::now();
    while stop.pending().next().is_none() {
        if Instant::now() >= refresh_at {
            refresh_at = Instant::now() + REFRESH;
            screen.update(live.now());
        }
        terminal.draw(|frame| screen.draw(frame))?;
        if event::poll(refresh_at.saturating_duration_since(Instant::now()))?
            && let Event::Key(key) = event::read()?
        {
            match key.code {
                KeyCode::Char('c') if key.modifiers == KeyModifiers::CONTROL => break,
                KeyCode::Char('q') | KeyCode::Esc => break,
                KeyCode::Char('p') => screen.order = Order::Pages,
                KeyCode::Char('r') => screen.order = Order::Rate,
                KeyCode::Char('n') => screen.order = Order::Name,
                KeyCode::Down => screen.scroll += 1,
                KeyCode::Up => screen.scroll = screen.scroll.saturating_sub(1),
                KeyCode::PageDown => screen.scroll += 20,
                KeyCode::PageUp => screen.scroll = screen.scroll.saturating_sub(20),
                _ => {}
            }
        }
    }
    Ok(())
}

impl Screen {
    fn update(&mut self, view: PoolView) {
        self.view = view;
        let taken = self.total(|usage| usage.taken_per_s as u64);
        self.history.push_front([taken, self.total(|usage| usage.given_per_s as u64)]);
        self.history.truncate(HISTORY_MAX);
    }

    fn total(&self, figure: fn(&Usage) -> u64) -> u64 {
        self.view.usages().map(|(_, usage)| figure(usage)).sum()
    }

    fn draw(&mut self, frame: &mut Frame) {
        let problems = self.view.servers.iter().filter_map(|view| {
            Some(Line::from(format!(" server {}: {}", view.server, view.problem.as_ref()?)).red())
        });
        let problems: Vec<_> = problems.collect();
        let width = usize::from(frame.area().width).max(1);
        let problems_height = problems.iter().map(|line| line.width().div_ceil(width) as u16).sum();
        let servers_height = self.view.servers.len() as u16 + 3;
        let heights =
            [Length(1), Length(5), Length(servers_height), Length(problems_height), Fill(1)];
        let [title, rates, servers, notes, clients] = Layout::vertical(heights).areas(frame.area());
        frame.render_widget(self.title(), title);
        self.draw_rates(frame, rates);
        frame.render_widget(self.servers(), servers);
        frame.render_widget(Paragraph::new(problems).wrap(Wrap { trim: false }), notes);
        frame.render_widget(self.clients(clients.height.saturating_sub(3).into()), clients);
    }

    fn title(&self) -> Line<'_> {
        let size = |figure| ByteSize(self.total(figure) * PAGE_SIZE as u64);
        let (up, all) = (self.view.usages().count(), self.view.servers.len());
        Line::from(vec![
            format!(" pool {}", self.view.pool).bold(),
            format!("   {up} of {all} servers up").fg(if up == all {
                Color::Green
            } else {
                Color::Red
            }),
            format!("   {} free of {}", size(|usage| usage.free), size(|usage| usage.pages)).into(),
        ])
    }

    fn draw_rates(&self, frame: &mut Frame, area: Rect) {
        let halves: [Rect; 2] = Layout::horizontal([Fill(1); 2]).areas(area);
        let shown = || self.history.iter().take(halves[0].width.into());
        let max = shown().flatten().copied().max().unwrap_or(0).max(1);
        for (way, (name, color)) in
            [("Taken", Color::Cyan), ("Given", Color::Magenta)].into_iter().enumerate()
        {
            let now = self.history.front().map_or(0, |rates| rates[way]);
            let graph = Sparkline::default().data(shown().map(|rates| rates[way])).max(max);
            let graph = graph.direction(RenderDirection::RightToLeft).fg(color);
            let title = format!("{name}: {} pages/s", short(now as f64));
            frame.render_widget(graph.block(panel(title)), halves[way]);
        }
    }

    fn servers(&self) -> Table<'_> {
        let mut header = vec!["#".into(), "ADDRESS".into(), "IN USE".into()];
        header.extend(["FREE", "HELD", "ASIDE", "TAKEN/s", "GIVEN/s"].map(right));
        let widths = [Length(2), Fill(1), Length(15)].into_iter().chain([Length(8); 5]);
        let rows = self.view.servers.iter().map(server_row);
        Table::new(rows, widths).header(Row::new(header).bold()).block(panel("Servers".into()))
    }

    fn clients(&mut self, rows_max: usize) -> Table<'_> {
        let clients = &mut self.view.clients;
        let rate = |client: &ClientView| client.taken_per_s + client.given_per_s;
        clients.sort_by(|a, b| match self.order {
            Order::Pages => b.pages.cmp(&a.pages),
            Order::Rate => rate(b).total_cmp(&rate(a)),
            Order::Name => a.name.cmp(&b.name),
        });
        self.scroll = self.scroll.min(clients.len().saturating_sub(rows_max));
        let live = clients.iter().filter(|client| client.lease == LeaseHealth::Live).count();
        let keys = " sort by (p)ages, (r)ate, (n)ame · ↑↓ scroll · (q)uit ";
        let panel = panel(format!("Clients: {live} of {} live", clients.len()));
        let mut header = vec!["NAME".into(), "LEASE".into()];
        header.extend(["SERVERS", "PAGES", "TAKEN/s", "GIVEN/s"].map(right));
        let widths = [Fill(1), Length(15), Length(8), Length(17), Length(8), Length(8)];
        Table::new(clients.iter().skip(self.scroll).take(rows_max).map(client_row), widths)
            .header(Row::new(header).bold())
            .block(panel.title_bottom(Line::from(keys).right_aligned()))
    }
}

fn server_row(view: &ServerView) -> Row<'_> {
    let mut cells = vec![Line::from(view.server.to_string()), view.address.as_str().into()];
    match &view.usage {
        Some(usage) => {
            cells.push(bar(usage.pages - usage.free, usage.pages));
            let pages = [usage.free, usage.held, usage.set_aside].map(|pages| pages as f64);
            let figures = pages.into_iter().chain([usage.taken_per_s, usage.given_per_s]);
            cells.extend(figures.map(short).map(right));
        }
        None => cells.push(view.state().red().bold().into()),
    }
    Row::new(cells)
}

fn client_row(client: &ClientView) -> Row<'_> {
    let color = match client.lease {
        LeaseHealth::Live => Color::Green,
        LeaseHealth::Resuming | LeaseHealth::Silent => Color::Yellow,
        LeaseHealth::Evicted | LeaseHealth::Expired | LeaseHealth::Corrupt => Color::Red,
    };
    Row::new([
        client.name.as_str().into(),
        client.lease_text().fg(color).into(),
        right(client.servers.len().to_string()),
        right(grouped(client.pages)),
        right(short(client.taken_per_s)),
        right(short(client.given_per_s)),
    ])
}

fn bar(used: u64, all: u64) -> Line<'static> {
    let (filled, percent) = (used * BAR_WIDTH / all, used * 100 / all);
    Line::from(vec![
        "━".repeat(filled as usize).fg(if percent < 95 { Color::Green } else { Color::Yellow }),
        "━".repeat((BAR_WIDTH - filled) as usize).dark_gray(),
        format!("{percent:4}%").into(),
    ])
}

fn panel(title: String) -> Block<'static> {
    let block = Block::bordered().border_type(BorderType::Rounded).border_style(Color::DarkGray);
    block.title(format!(" {title} ").reset().bold())
}

fn right<'a>(text: impl Into<Span<'a>>) -> Line<'a> {
    Line::from(text.into()).right_aligned()
}

/// A figure in at most eight columns.
fn short(figure: f64) -> String {
    match figure {
        ..1e4 => format!("{figure:.0}"),
        1e4..1e6 => format!("{:.1} k", figure / 1e3),
        _ => format!("{:.2} M", figure / 1e6),
    }
}
