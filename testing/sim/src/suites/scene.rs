//! Scenes: runs that have a name and seeds of their own, so that adding one renumbers no other.

use std::ops::Range;

use crate::{Outcome, Report, Suite};

/// Declares a scene beside its script. The tests, `keelring-lab sim` and the scripts find it there.
///
/// ```text
/// scene!("leases/slow-renewal", 0..8, run);
/// scene!("leases/slow-renewal", 0..8, run, reaches ["slow_link", "OutOfDate"]);
/// ```
///
/// The tests run the given seeds, and a campaign runs any others. Some seed of the tests must meet
/// each fault and each rare path that follows `reaches`.
macro_rules! scene {
    ($name:literal, $seeds:expr, $run:expr $(, reaches $reaches:expr)? $(,)?) => {
        inventory::submit! {
            $crate::Scene::new($name, $seeds, $run)$(.reaching(&$reaches))?
        }
    };
}

/// Names the scenes that a suite chooses by ranges of its own seeds. They keep those numbers, by which
/// known failures are replayed, so a new scene is declared with `scene!` and gets no such range.
macro_rules! numbered_scenes {
    ($suite:ident: $($name:literal => $seeds:expr,)+) => {
        $(inventory::submit! { $crate::Scene::numbered($name, $seeds, $crate::Suite::$suite) })+
    };
}

/// A named kind of run. Each suite is one too, under the suite's name.
#[derive(Clone, Debug)]
pub struct Scene {
    /// The suite's name, and after a slash the scene's own.
    pub name: &'static str,
    /// The seeds that the tests run.
    pub seeds: Range<u64>,
    /// The faults and rare paths that those seeds must meet.
    pub reaches: &'static [&'static str],
    script: Script,
}

#[derive(Clone, Copy, Debug)]
enum Script {
    Own(fn(u64, bool) -> Outcome),
    Of(Suite),
}

inventory::collect!(Scene);

impl Scene {
    /// A scene whose runs `run` makes from a seed, with a trace if asked.
    pub const fn new(name: &'static str, seeds: Range<u64>, run: fn(u64, bool) -> Outcome) -> Self {
        Scene { name, seeds, reaches: &[], script: Script::Own(run) }
    }

    pub(crate) const fn numbered(name: &'static str, seeds: Range<u64>, suite: Suite) -> Self {
        Scene { name, seeds, reaches: &[], script: Script::Of(suite) }
    }

    /// The same scene, whose seeds must meet these faults and rare paths.
    pub const fn reaching(self, reaches: &'static [&'static str]) -> Self {
        Scene { reaches, ..self }
    }

    /// Those that `scene!` has declared, by name.
    pub fn declared() -> Vec<Scene> {
        let is_declared = |scene: &&Scene| matches!(scene.script, Script::Own(_));
        let mut scenes: Vec<_> = inventory::iter::<Scene>().filter(is_declared).cloned().collect();
        scenes.sort_by_key(|scene| scene.name);
        scenes
    }

    /// The names of the suites, and then of the declared scenes.
    pub fn names() -> impl Iterator<Item = &'static str> {
        let suites = Suite::ALL.into_iter().map(|(name, _)| name);
        suites.chain(Scene::declared().into_iter().map(|scene| scene.name))
    }

    /// The names of the scenes that are ranges of a suite's seeds.
    pub fn numbered_names() -> impl Iterator<Item = &'static str> {
        let is_numbered = |scene: &&Scene| matches!(scene.script, Script::Of(_));
        inventory::iter::<Scene>().filter(is_numbered).map(|scene| scene.name)
    }

    /// The suite or the scene of this name.
    pub fn named(name: &str) -> Option<Scene> {
        let Some((name, suite)) = Suite::ALL.into_iter().find(|(known, _)| *known == name) else {
            return inventory::iter::<Scene>().find(|scene| scene.name == name).cloned();
        };
        Some(Scene::numbered(name, 0..suite.usual_seeds(), suite))
    }

    /// The name of the narrowest scene that makes this seed's run.
    pub fn name_at(&self, seed: u64) -> &'static str {
        let has_it = |other: &&Scene| match (self.script, other.script) {
            (Script::Of(ours), Script::Of(theirs)) => ours == theirs && other.seeds.contains(&seed),
            _ => false,
        };
        inventory::iter::<Scene>().find(has_it).map_or(self.name, |scene| scene.name)
    }

    /// Runs one seed. The same seed always gives the same run, with or without its trace.
    pub fn run(&self, seed: u64, traced: bool) -> Outcome {
        match self.script {
            Script::Own(run) => run(seed, traced),
            Script::Of(suite) => suite.run(seed, traced),
        }
    }

    /// Runs many seeds, on so many threads. `fail_fast` starts none after one has failed.
    pub fn run_all(&self, seeds: Range<u64>, threads: usize, fail_fast: bool) -> Report {
        Report::gather(seeds, threads, fail_fast, |seed| self.run(seed, false))
    }
}
