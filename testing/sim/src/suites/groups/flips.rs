//! One flipped bit in a word that groups depend on: each bit of each kind of word. The suite `flips` has the words of pages.

use std::rc::Rc;

use keelring_protocol::layout::{
    FORMAT_WORD, HolderWord, Layout, SETTINGS_WORD, ServerState, SettingsWord,
};

use super::stage::{Stage, perform};
use crate::Outcome;
use crate::base::trace::trace;
use crate::world::World;

/// Performs `before`, flips a bit of a word of server 0, and performs `after`.
fn flip(
    (before, after): (&str, &'static str),
    address: impl Fn(&Rc<Stage>) -> u64 + 'static,
    (seed, traced): (u64, bool),
    check: impl Fn(&World) + 'static,
) -> Outcome {
    perform(before.into(), seed, traced, false, async move |stage| {
        let (world, address, bit) = (stage.world(), address(stage), seed % 64);
        trace!(world, "server", "*** bit {bit} at {address} flips");
        world.node.set_word(address, world.node.word(address) ^ 1 << bit);
        stage.play(after).await;
        check(world);
    })
}

fn layout(stage: &Rc<Stage>) -> Layout {
    stage.world().node.layout
}

/// The seat of the client `a` on server 0.
fn seat(stage: &Rc<Stage>) -> u16 {
    let (node, id) = (&stage.world().node, stage.runner("a").client().process.id());
    (0..).find(|&at| HolderWord(node.word(node.layout.holder(at))).names(id)).expect("it has one")
}

/// Place 0 has a living group, and place 1 had a group that has ended.
const TWO_PLACES: &str =
    "2 servers, steady: a join 1h; a seal 0; a pair 0,1; a:old join 1h; a:old seal 0; a:old close;
    b:other join 1h; b:other seal 1; wait 2s";

// The share's group lives on, and no list is short. Only the bit that says so makes the group partly lost.
scene!("groups/flipped-share", 0..64, |seed, traced| {
    let address = move |stage: &Rc<Stage>| {
        let job = stage.oracle().named["job"];
        stage.oracle().run(job).may_be_partly_lost = seed % 64 == 61;
        layout(stage).group_word(0)
    };
    let after =
        "a may within 1s list; wait 12s; a list; b:other list; a seal 0; a pair 0,1; a list";
    flip((TWO_PLACES, after), address, (seed, traced), |_| {})
});

// The group is closed before the leader has mended the word. Its place's next group gets none of its parcels.
scene!("groups/flipped-share-is-closed", 0..64, |seed, traced| {
    let after = "a close; wait 1s; sealed 1; a join 1h; a seal 0; a list";
    flip((TWO_PLACES, after), |it| layout(it).group_word(0), (seed, traced), |_| {})
});

scene!("groups/flipped-free-place", 0..64, |seed, traced| {
    let after = "wait 12s; living 2; a list; b:other list; b:other seal 0; b:other list";
    flip((TWO_PLACES, after), |it| layout(it).group_word(1), (seed, traced), |_| {})
});

// The count is 2. Sessions from before and after the flip go on, and so does a new leader.
scene!("groups/flipped-count-of-places", 0..128, |seed, traced| {
    let before = "1 server, steady: a join 1h; a seal 0; b:other join 1h; b:other seal 0; wait 2s";
    let after = [
        "b:third join 1h; b:third seal 0; b:third list; a list",
        "leader killed 1s; wait 14s; c start; c:other join 1h; c:other list; counted 2",
    ];
    flip(
        (before, after[seed as usize / 64 % 2]),
        |it| layout(it).groups_used(),
        (seed, traced),
        |_| {},
    )
});

// The member's only seat is its only sign of life. A new leader has never seen the right word, and a resume checks it.
scene!("groups/flipped-holder", 0..192, |seed, traced| {
    let after = [
        "wait 20s; a list; a unevicted",
        "leader killed 0s; wait 20s; a list",
        "a reset; wait 20s; a list",
    ];
    let before = "1 server, steady: a join 4s; a seal 0; wait 3s";
    flip(
        (before, after[seed as usize / 64 % 3]),
        |it| layout(it).holder(seat(it)),
        (seed, traced),
        |_| {},
    )
});

const ONE_SERVER: &str = "1 server, steady: a join 1h; a seal 0; b join 1h; b seal 0; wait 2s";

// This may cost the seat's lease, but no other, and no parcel.
scene!("groups/flipped-sequence", 0..128, |seed, traced| {
    let after = [
        "wait 8s; b unevicted; b list; b read 0",
        "a reset; wait 8s; b unevicted; b list; b read 0",
    ];
    flip(
        (ONE_SERVER, after[seed as usize / 64 % 2]),
        |it| layout(it).sequence(seat(it)),
        (seed, traced),
        |_| {},
    )
});

scene!("groups/flipped-serial", 0..64, |seed, traced| {
    let address = |stage: &Rc<Stage>| {
        let mut words = (layout(stage).write_serials(seat(stage))..).step_by(8);
        words.find(|&at| stage.world().node.word(at) != 0).expect("it has written")
    };
    flip(
        (ONE_SERVER, "a reset; wait 2s; a seal 0; a unevicted; b list"),
        address,
        (seed, traced),
        |_| {},
    )
});

scene!("groups/flipped-format-word", 0..64, |seed, traced| {
    let after = "wait 2s; a unevicted; a list; c start; c join 1h; c seal 0; c list";
    flip((ONE_SERVER, after), |_| FORMAT_WORD, (seed, traced), |_| {})
});

scene!("groups/flipped-settings-word", 0..64, |seed, traced| {
    let lends = |world: &World| {
        if SettingsWord::from_word(world.node.word(SETTINGS_WORD)).state() != ServerState::Active {
            world.fail("stuck", "an active server lends nothing".into());
        }
    };
    let after = "wait 16s; c start; c join 1h; c list; a list; a seal 0";
    flip((ONE_SERVER, after), |_| SETTINGS_WORD, (seed, traced), lends)
});

// The node counts as restarted, until somebody stamps it again.
scene!("groups/flipped-stamp", 0..64, |seed, traced| {
    let after = "wait 12s; c start; c join 1h; c seal 0; c list";
    flip((ONE_SERVER, after), |it| layout(it).caught_up(), (seed, traced), |_| {})
});

// The leader finds this at its next decision, or else before it is replaced a minute later.
scene!("groups/flipped-mark", 0..128, |seed, traced| {
    let after = [
        "a:other join 1h; a:other seal 0; a close",
        "wait 61s; leader killed 1s; wait 5s; a close",
    ];
    flip((ONE_SERVER, after[seed as usize / 64 % 2]), |_| Layout::MARK_WORD, (seed, traced), |_| {})
});

/// The words that need no check, or that carry their own.
const OTHER_WORDS: [fn(&Layout, u16) -> u64; 18] = [
    |_, _| 48,
    |layout, _| layout.head(0),
    |layout, _| layout.tail(0),
    |layout, _| layout.wait_list(),
    |layout, _| layout.wait_list() + 8,
    |layout, _| layout.wait_list() + 16,
    |layout, _| layout.required_level(),
    |layout, _| layout.level_in_use(),
    |layout, _| layout.scan_start(0),
    |layout, _| layout.long_sweeps(),
    |layout, _| layout.group_label(0),
    |layout, seat| layout.level(seat),
    |layout, seat| layout.client_info(seat),
    |_, _| Layout::COMEBACKS,
    |_, _| Layout::BOARD_ASKS,
    |_, _| Layout::CONFIRMED_STOP,
    |_, _| Layout::FORMATTED_IN,
    |_, _| Layout::FORMATTED_AT,
];

scene!("groups/flipped-other-words", 0..64 * OTHER_WORDS.len() as u64, |seed, traced| {
    let word = OTHER_WORDS[seed as usize / 64 % OTHER_WORDS.len()];
    let after = "b free 1; b exit; leader killed 1s; wait 2s; c start; c join 1h; c seal 0*8; a seal 0; a unevicted; c list";
    flip((ONE_SERVER, after), move |it| word(&layout(it), seat(it)), (seed, traced), |_| {})
});
