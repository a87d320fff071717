//! Plays that show a known issue from seed 2,000,000,000 on. The earlier seeds leave its trigger out.

use super::stage::perform;

fn trigger(seed: u64, steps: &str) -> &str {
    if seed < 2_000_000_000 { "wait 0s" } else { steps }
}

// A seal times out while its commit is on its way, and another client lists the group.
scene!("groups/list-beside-anothers-doubt", 0..1, |seed, traced| {
    let cut = trigger(seed, "& at verb a 0 0 cut_requests 1s seal.commit");
    let text = format!(
        "1 server, steady: a join 1h; b join 1h; a seal 0; {cut}; a may within 200ms seal 0"
    );
    perform(text, seed, traced, false, async |stage| {
        let lister = stage.runner("b");
        let member = lister.member().expect("it has joined");
        let first = lister.list(&member).await;
        stage.play("wait 5s").await;
        if lister.list(&member).await != first {
            stage.world().fail("parcel_risen", "a failed put turns up after a list".into());
        }
    })
});
