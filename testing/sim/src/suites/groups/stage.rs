//! Performs a play: its clients' calls, and its demands on the pool.

mod copies;
mod demands;
mod runner;
mod troubles;
mod upgraded;

use std::cell::{Cell, RefCell, RefMut};
use std::collections::BTreeMap;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{join_all, select};
use keelring_protocol::Policy;
use keelring_protocol::client::cache::{Handle, Refusal};
use keelring_protocol::client::parcels::{Failure, Member, ParcelError};
use keelring_protocol::layout::{Geometry, GroupId, Term};
use keelring_verbs::Pending;

use self::runner::Runner;
use self::troubles::Saved;
use super::oracle::Oracle;
use super::script::{self, Words};
use crate::Outcome;
use crate::actors::client::Client;
use crate::actors::shipper::Shipper;
use crate::base::executor::{Signal, Time, ms};
use crate::base::scenario::Scenario;
use crate::base::trace::trace;
use crate::world::World;

pub(super) const HOUR: Duration = Duration::from_secs(3_600);

/// The pages that a client is about to seal, what the first of each copy begin with, and how many copies they are.
type Prepared = (Vec<Handle>, Vec<u64>, usize);

#[derive(Default)]
pub(super) struct Stage {
    pub pool: Vec<Rc<World>>,
    clients: RefCell<BTreeMap<char, Shipper>>,
    /// The memberships of each client, by the group's name.
    pub members: RefCell<BTreeMap<(char, String), Rc<Member>>>,
    pub prepared: RefCell<BTreeMap<(char, String), Prepared>>,
    words_used: Cell<u64>,
    oracle: RefCell<Oracle>,
    pub saved: RefCell<Saved>,
    /// Whether leaders keep being deposed and killed.
    pub is_restless: Cell<bool>,
    /// How many steps run in the background.
    beside: Cell<usize>,
    /// Calls off the traps that have not sprung.
    pub awaited: Signal,
}

/// Performs the variant of a play that this seed stands for.
pub(super) fn run(text: &str, seed: u64, traced: bool) -> Outcome {
    let is_restless = seed / script::variants(text) % 2 == 1;
    let needs_pleas = ["rerouted", "unled", " kill;"].iter().any(|word| text.contains(word));
    let mut text = script::variant(text, seed);
    // Pleas would otherwise keep every seat that a play's cuts are meant to cost.
    if is_restless && !needs_pleas {
        text = text.replacen(':', ", unheard:", 1);
    }
    perform(text, seed, traced, is_restless, async |_| {})
}

/// Performs a play, then `more`, and then the [ending](Stage::conclude) that all plays share.
pub(super) fn perform(
    text: String,
    seed: u64,
    traced: bool,
    mut is_restless: bool,
    more: impl AsyncFnOnce(&Rc<Stage>) + 'static,
) -> Outcome {
    let mut scenario =
        Scenario { checked: false, drift: true, ..Scenario::calm(seed, 64, 2, 1, 16) };
    scenario.geometry.parcel_slots = 24;
    let (setting, steps) = text.split_once(':').expect("a play begins with its setting");
    let (mut servers, mut is_upgraded, steps) = (0, false, steps.to_owned());
    for item in setting.split(',').map(str::trim) {
        let (count, what) = item.split_once(' ').unwrap_or(("0", item));
        let count = count.parse().expect("a number");
        match what {
            "server" | "servers" => servers = count as usize,
            "pages" => scenario.geometry.pages = count,
            "to a batch" => scenario.geometry.batch = count,
            "seats" => scenario.geometry = scenario.geometry.with_seats(count),
            "slots" => scenario.geometry.parcel_slots = count,
            "s to a lease" => scenario.geometry.lease = Duration::from_secs(count.into()),
            "s to a term" => {
                scenario.term = Term::at_least(Duration::from_secs(count.into())).expect("a term")
            }
            "disorder" => scenario.disorder = count.into(),
            "old-layout" => {
                let seats = scenario.geometry.client_seats();
                scenario.geometry = keelring_upgrade::upgraded_geometry(
                    Geometry { seats, ..scenario.geometry },
                    false,
                );
            }
            "unheard" => scenario.drops_pleas = true,
            "steady" => is_restless = false,
            "rdma" => scenario.rdma = true,
            "tcp" => {}
            "upgraded" => {
                (servers, scenario.geometry, is_upgraded) = (5, upgraded::geometry(), true)
            }
            "checked" => scenario.checked = true,
            "no-keep-alive" => scenario.keep_alive = false,
            _ => panic!("no setting is called {item}"),
        }
    }
    World::run_pool(vec![scenario; servers], traced, async move |pool| {
        let stage = Rc::new(Stage { pool: pool.to_vec(), ..Stage::default() });
        stage.is_restless.set(is_restless);
        if is_upgraded {
            upgraded::upgrade(pool).await;
        }
        stage.open();
        let is_cast = |letter: &char| {
            let speaks = |word: &str| word.split(':').next() == Some(&letter.to_string());
            steps.split_whitespace().any(speaks) && !steps.contains(&format!("{letter} start"))
        };
        ('a'..='h').filter(is_cast).for_each(|letter| stage.start(letter));
        pool[0].sleep(ms(1_000)).await;
        if is_upgraded {
            stage.inherit().await;
        }
        stage.play(&steps).await;
        more(&stage).await;
        stage.conclude().await;
    })
}

impl Stage {
    pub fn world(&self) -> &Rc<World> {
        &self.pool[0]
    }

    pub fn oracle(&self) -> RefMut<'_, Oracle> {
        self.oracle.borrow_mut()
    }

    fn start(&self, letter: char) {
        self.members.borrow_mut().retain(|key, _| key.0 != letter);
        let client = Shipper(Client::start_on(&self.pool, Policy::PLAIN));
        self.clients.borrow_mut().insert(letter, client);
    }

    /// `a` is a client in its dealings with the group `job`, and `a:other` with the group `other`.
    pub fn runner(self: &Rc<Self>, subject: &str) -> Runner {
        let (letter, name) = subject.split_once(':').unwrap_or((subject, "job"));
        let letter = letter.parse().expect("a client's name is one letter");
        let shipper = self.clients.borrow().get(&letter).expect("it has started").clone();
        Runner {
            stage: self.clone(),
            letter,
            name: name.into(),
            shipper,
            deadline: ms(30_000),
            insists: false,
            skips_silence: false,
        }
    }

    /// What a page that is about to be sealed begins with.
    pub fn new_word(&self) -> u64 {
        1 << 63 | self.words_used.replace(self.words_used.get() + 1)
    }

    pub fn closed(&self, group: GroupId, now: Time) {
        self.oracle().run(group).end.confirm(now);
        let mut oracle = self.oracle();
        oracle.run(group).closed_at = oracle.run(group).closed_at.min(now);
    }

    pub async fn play(self: &Rc<Self>, steps: &str) {
        for step in steps.split(';').map(str::trim).filter(|step| !step.is_empty()) {
            let Some(step) = step.strip_prefix('&') else {
                self.chain(step).await;
                continue;
            };
            let (stage, step) = (self.clone(), step.to_owned());
            self.beside.update(|count| count + 1);
            self.world().spawn(async move {
                stage.chain(&step).await;
                stage.beside.update(|count| count - 1);
            });
            self.world().sleep(Duration::from_nanos(1)).await;
        }
    }

    /// Steps that `then` joins. A repetition or a trap governs all that follow it.
    pub fn chain<'a>(self: &'a Rc<Self>, steps: &'a str) -> Pending<'a, ()> {
        Box::pin(async move {
            let (step, rest) = steps.split_once(" then ").unwrap_or((steps, ""));
            let mut words = Words(step.split_whitespace(), &self.world().rng);
            let Some(first) = words.0.next() else { return };
            if let (Ok(times), true) = (first.parse::<usize>(), words.has("times")) {
                let (_, steps) = steps.split_once("times").expect("it was just seen");
                for number in 0..times {
                    self.chain(&steps.replace('%', &number.to_string())).await;
                }
                return;
            }
            trace!(self.world(), "play", "{step}");
            match first {
                "at" => return self.trap(words, rest).await,
                "wait" => self.world().sleep(words.span()).await,
                "await" => {
                    while self.beside.get() > 0 {
                        self.awaited.raise();
                        self.world().sleep(ms(1)).await;
                    }
                }
                _ if first.len() == 1 && words.has("start") => {
                    self.start(first.parse().expect("it is one letter"));
                    self.world().sleep(if words.has("now") { ms(5) } else { ms(1_000) }).await;
                }
                _ if first.len() == 1 || first.contains(':') => {
                    self.act(self.runner(first), words).await
                }
                _ if self.demand(first, &mut words).await => {}
                _ => self.trouble(first, words).await,
            }
            self.chain(rest).await;
        })
    }

    /// A client's step. A call runs in the client's process, so it stops when that does.
    async fn act(self: &Rc<Self>, runner: Runner, mut words: Words<'_>) {
        let process = runner.client().process.clone();
        if self.befall(&runner, &mut words).await || process.life.is_dead() {
            return;
        }
        let names = match words.has("each") {
            true => Vec::from_iter(
                (0..words.number()).step_by(words.number()).map(|it| format!("#{it}")),
            ),
            false => vec![runner.name.clone()],
        };
        let (call, ended) = (Vec::from_iter(words.0).join(" "), Rc::<Signal>::default());
        let raised = ended.clone();
        process.spawn(async move {
            join_all(
                names.into_iter().map(|name| make_call(Runner { name, ..runner.clone() }, &call)),
            )
            .await;
            raised.raise();
        });
        while ended.raised() == 0 && !process.life.is_dead() {
            select(pin!(ended.wait()), pin!(self.world().sleep(ms(20)))).await;
        }
    }
}

/// Makes a call, and demands the outcome that its first word names. That is success if there is none.
async fn make_call(mut runner: Runner, text: &str) {
    let world = runner.stage.world().clone();
    let mut words = Words(text.split_whitespace(), &world.rng);
    let mood = ["may", "cannot", "too-late", "evicted", "insists", "doubts", "crowded"]
        .into_iter()
        .find(|it| words.has(it));
    runner.deadline = match words.has("within") {
        true => words.span(),
        false if mood == Some("cannot") => ms(3_000),
        false => runner.deadline,
    };
    runner.skips_silence = words.has("warily");
    runner.insists = mood == Some("insists");
    let (runner, verb) = (&runner, words.word());
    let servers = words
        .0
        .clone()
        .next()
        .filter(|_| matches!(verb, "grab" | "seal" | "grab-pair" | "pair"))
        .map(|_| words.servers());
    let keep = matches!(verb, "join" | "visit").then(|| words.span());
    let chosen = words.0.next().map(|number| number.parse().expect("a parcel's number"));
    let call = async || {
        if let Some(servers) = &servers {
            runner.prepare(servers, 1 + usize::from(verb.ends_with("pair"))).await?;
        }
        match (
            verb,
            runner.member(),
            runner.newest().and(chosen.or(runner.newest())).filter(|&it| {
                runner.stage.oracle().parcels.get(it).is_some_and(|it| it.reference.is_some())
            }),
        ) {
            ("join", ..) => runner.join(keep.expect("it was read")).await,
            ("visit", ..) => runner.join(keep.expect("it was read")).await.map(|()| runner.leave()),
            ("fresh", ..) => runner.begin_afresh().await,
            ("leave", ..) => {
                runner.leave();
                Ok(())
            }
            ("grab" | "grab-pair", ..) => Ok(()),
            ("seal" | "pair", Some(member), _) => runner.seal(&member).await,
            ("list", Some(member), _) => runner.list(&member).await.map(drop),
            ("tidy", Some(member), _) => {
                runner.list(&member).await.map(|pages| runner.stage.expect_sealed(pages))
            }
            ("close", Some(member), _) => runner.close(&member).await,
            ("read", _, Some(parcel)) => runner.read(parcel).await.map(drop),
            ("free", _, Some(parcel)) => runner.free(parcel).await,
            _ if mood == Some("may") => Ok(()),
            _ => panic!("{} cannot do this: {text}", runner.letter),
        }
    };
    let outcome = if mood == Some("may") { call().await } else { runner.patiently(call).await };
    let is_right = match (mood, &outcome) {
        (_, Err(Failure::Parcel(ParcelError::TooManyGroups { .. }))) => mood == Some("crowded"),
        (None | Some("insists" | "crowded"), Ok(())) | (Some("may"), _) => true,
        (Some("too-late"), Err(Failure::Parcel(ParcelError::GroupEnded { .. }))) => true,
        (Some("doubts"), Err(Failure::Parcel(ParcelError::PartlyLost { .. }))) => true,
        (Some("evicted"), Err(failure)) => *failure == Failure::Refused(Refusal::Evicted),
        (Some("cannot"), Err(failure)) => !matches!(failure, Failure::Parcel(_)),
        _ => false,
    };
    trace!(world, "play", "{} {text}: {outcome:?}", runner.letter);
    if !is_right && !runner.client().process.life.is_dead() {
        let violation = if outcome.is_ok() { "guessed" } else { "hung" };
        world.fail(
            violation,
            format!("`{}:{} {text}` gives {outcome:?}", runner.letter, runner.name),
        );
    }
}
