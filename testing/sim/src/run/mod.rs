//! A whole run, from a formatted pool to its outcome.

pub mod faults;
pub mod lifecycle;
pub mod report;

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::rc::Rc;

use futures_util::future::LocalBoxFuture;

use self::lifecycle::format_at_once;
use crate::actors::{fleet, wardens};
use crate::base::outcome::Outcome;
use crate::base::scenario::Scenario;
use crate::world::World;

type Lifecycle = Box<dyn FnOnce(&[Rc<World>]) -> LocalBoxFuture<'_, ()>>;

impl World {
    /// Runs `lifecycle` on a formatted server, until it ends or a promise is broken.
    pub fn run(
        scenario: Scenario,
        traced: bool,
        lifecycle: impl AsyncFnOnce(&Rc<World>) + 'static,
    ) -> Outcome {
        World::run_pool(vec![scenario], traced, async |pool| lifecycle(&pool[0]).await)
    }

    /// The same with a server for each scenario.
    pub fn run_pool(
        scenarios: Vec<Scenario>,
        traced: bool,
        lifecycle: impl AsyncFnOnce(&[Rc<World>]) + 'static,
    ) -> Outcome {
        World::run_boxed(
            scenarios,
            traced,
            Box::new(|pool| Box::pin(async move { lifecycle(pool).await })),
        )
    }

    /// Is not generic, so that it is compiled once, and not once for each scene.
    fn run_boxed(scenarios: Vec<Scenario>, traced: bool, lifecycle: Lifecycle) -> Outcome {
        let pool = World::create(scenarios, traced, faults::inject);
        let (world, stages) = (&pool[0], pool.clone());
        world.spawn(async move {
            fleet::list_voters(&stages);
            format_at_once(&stages);
            lifecycle(&stages).await;
            stages[0].is_over.set(true);
        });
        world.spawn(wardens::vouch_if_nobody_can(pool.clone()));
        if let Err(panic) = catch_unwind(AssertUnwindSafe(|| world.turn())) {
            let text = panic.downcast_ref::<String>().map(String::as_str);
            let text = text.or(panic.downcast_ref::<&str>().copied());
            world.fail("panic", text.unwrap_or("no message").into());
        }

        // Tasks and processes refer to their world, so it would otherwise never be freed.
        world.executor.clear();
        world.council.wardens.take();
        for world in &pool {
            world.failpoints.retire();
            world.clear();
            world.demand.borrow_mut().clear();
        }
        world.take_outcome()
    }
}
