//! A share that has no part gives its place up to a repair, and no seal is lost with it.

use keelring_protocol::layout::{GroupId, GroupState, ShareWord};

use super::script::variant;
use super::stage::{Stage, perform};
use crate::base::executor::ms;

/// Drains fill nine of the ten places of server 2 with shares, whose parts are then freed. A pair lies on the other two servers.
const FULL: &str = "3 servers, 8 slots, steady: drain 1;
    9 times a:x% join 1h then a:x% seal 0 then drain 0 then wait 12s then a:x% free then remove 0 then add 0 then wait 2s;
    add 1; wait 20s; a join 1h; a pair 0,1";

fn word(stage: &Stage, place: u16) -> ShareWord {
    let node = &stage.pool[2].node;
    ShareWord::from_word(node.word(node.layout.group_word(place)))
}

/// The name of the group that has the last place, which is given up first.
fn last_group(stage: &Stage) -> String {
    let (members, id) = (stage.members.borrow(), word(stage, 9).group);
    members.iter().find(|(_, it)| it.id == id).expect("a group has it").0.1.clone()
}

async fn await_word(stage: &Stage, is_due: impl Fn(ShareWord) -> bool) {
    let due = stage.world().now() + ms(60_000);
    while !is_due(word(stage, 9)) {
        if stage.world().now() > due {
            return stage.world().fail("late_repair", "no share gives its place up".into());
        }
        stage.world().sleep(ms(5)).await;
    }
}

// The leader is undisturbed, or fails at some step after it has shut a share.
scene!("places/repair-among-empty-shares", 0..16, |seed, traced| {
    perform(FULL.into(), seed, traced, false, async move |stage| {
        stage.play("leader far 50ms from 2 for 40s; down 0 150s").await;
        await_word(stage, |it| it.is_shut).await;
        let steps = "wait 0s~800ms; [wait 0s|leader killed 1s|leader deposed 0s|leader pause 3s];
            whole 60s; wait 10s; down 1 9s; a within 5s read 9";
        stage.play(&variant(steps, seed)).await;
    })
});

// Nothing is in danger while a drain waits, so a running job keeps its places, although those are empty.
play!(
    "places/drain-among-empty-shares",
    "3 servers, 8 slots, steady: drain 1;
    9 times a:x% join 1h then a:x% seal 0 then drain 0 then wait 12s then a:x% free then remove 0 then add 0 then wait 2s;
    a join 1h; a seal 0; drain 0; wait 20s; 9 times a:x% seal 2 then a:x% free"
);

// A member seals into the share once that is shut.
scene!("places/seal-into-a-shut-share", 0..20, |seed, traced| {
    perform(FULL.into(), seed, traced, false, async move |stage| {
        let subject = format!("a:{}", last_group(stage));
        let steps = "X seal 2; X free; X grab 2; leader far 100ms from 2 for 60s; down 0 90s";
        stage.play(&steps.replace('X', &subject)).await;
        await_word(stage, |it| it.is_shut).await;
        stage.world().sleep(ms(60 * (seed % 20))).await;
        stage.play(&"X crowded seal; whole 60s; X list".replace('X', &subject)).await;
    })
});

// It seals and frees all the time, so a part may come between the leader's first search and the shutting.
scene!("places/seal-behind-a-search", 0..16, |seed, traced| {
    perform(FULL.into(), seed, traced, false, async move |stage| {
        let steps = "leader far 100ms from 2 for 60s; down 0 90s; wait 10s;
            12 times X crowded seal 2 then wait 800ms then X list then X may free then wait 0s~400ms; whole 60s";
        stage.play(&steps.replace('X', &format!("a:{}", last_group(stage)))).await;
    })
});

// A leader has died beside a vacant place. The group gets that again, for pairs only. A member still knows the earlier share.
scene!("places/share-of-another-kind", 0..2, |seed, traced| {
    let text = "3 servers, steady: a join 1h; b join 1h; a seal 2; a free";
    perform(text.into(), seed, traced, false, async move |stage| {
        let (node, vacant) =
            (&stage.pool[2].node, word(stage, 0).becoming(GroupId(0), GroupState::Ending));
        node.set_word(node.layout.group_word(0), vacant.word());
        stage
            .play(
                "leader killed 1s; wait 5s; b pair 1,2; a seal 2; b list; down 2 9s; b cannot list",
            )
            .await;
    })
});
