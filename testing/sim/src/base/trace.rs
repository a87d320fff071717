//! The words in which a run is told.

use keelring_protocol::layout::{
    FORMAT_WORD, Layout, LeaseWord, OwnerTag, Part, ShareWord, Slot, SlotState,
};
use keelring_verbs::{Op, Verb};

/// Adds a line to the world's trace, if it keeps one.
macro_rules! trace {
    ($world:expr, $who:expr, $($text:tt)*) => {
        if let Some(lines) = &$world.trace {
            let (at, who) = ($world.now().as_secs_f64(), $who.to_string());
            lines.borrow_mut().push(format!("{at:11.6} {who:<10} {}", format_args!($($text)*)));
        }
    };
}
pub(crate) use trace;

/// A verb that has run, and the word that it fetched.
pub(crate) fn describe(layout: &Layout, verb: Verb, fetched: u64) -> String {
    let (place, show) = locate(layout, verb.address);
    match verb.op {
        Op::Read { len } => format!("READ {place}, {len} bytes"),
        Op::Write { len } => format!("WRITE {place}, {len} bytes"),
        Op::Faa { add } => format!("FAA {place}: {fetched} + {add}"),
        Op::Cas { expect, swap } if expect == fetched => {
            format!("CAS {place}: {} -> {}", show(expect), show(swap))
        }
        Op::Cas { expect, .. } => {
            format!("CAS {place} LOST: expected {}, found {}", show(expect), show(fetched))
        }
    }
}

type Show = fn(u64) -> String;

/// What is at an address, and how to show a word from there.
fn locate(layout: &Layout, address: u64) -> (String, Show) {
    let plain = |word: u64| word.to_string();
    let parts: [(_, _, _, Show); 14] = [
        ("page", layout.page(0), layout.page(1), plain),
        ("segment", layout.segment(0), layout.segment(1), plain),
        (
            "part",
            layout.part(layout.slots()),
            layout.part(layout.slots()) + Part::LEN as u64,
            plain,
        ),
        ("body", layout.body(0), layout.body(1), plain),
        ("group label", layout.group_label(0), layout.group_label(1), plain),
        ("group", layout.group_word(0), layout.group_word(1), group_word),
        ("owner", layout.owner(0), layout.owner(1), owner),
        ("slot", layout.slot(0), layout.slot(1), slot),
        ("client info", layout.client_info(0), layout.client_info(1), plain),
        ("level", layout.level(0), layout.level(1), |word| format!("{word:x}")),
        ("holder", layout.holder(0), layout.holder(1), |word| format!("{word:x}")),
        ("sequence", layout.sequence(0), layout.sequence(1), plain),
        ("lease word", layout.lease_word(0), layout.lease_word(1), lease_word),
        (["head", "tail"][(address / 8) as usize % 2], layout.head(0), layout.head(1), plain),
    ];
    if let Some(offset @ (0 | 8)) = address.checked_sub(layout.wait_list()) {
        return (if offset == 0 { "waiters joined" } else { "waiters left" }.into(), plain);
    }
    match parts.into_iter().filter(|it| address >= it.1).min_by_key(|it| address - it.1) {
        Some((name, first, second, show)) => {
            (format!("{name} {}", (address - first) / (second - first)), show)
        }
        None => (if address == FORMAT_WORD { "format word" } else { "header" }.into(), plain),
    }
}

fn owner_tag(OwnerTag { seat, generation }: OwnerTag) -> String {
    format!("seat {seat}/{generation}")
}

fn owner(word: u64) -> String {
    OwnerTag::from_owner(word).map_or("free".into(), owner_tag)
}

fn slot(word: u64) -> String {
    let Slot { state, stamp } = Slot::from_word(word);
    let state = match state {
        SlotState::Empty => "EMPTY".into(),
        SlotState::Filling(by) => format!("FILLING({})", owner_tag(by)),
        SlotState::Full => "FULL".into(),
        SlotState::Taking(by) => format!("TAKING({})", owner_tag(by)),
    };
    format!("{state} #{}", stamp.0 as i32)
}

fn group_word(word: u64) -> String {
    let ShareWord { state, group, .. } = ShareWord::from_word(word);
    format!("{state:?} for {:x}", group.0)
}

fn lease_word(word: u64) -> String {
    let LeaseWord { state, has_spare, generation, suspected, heartbeat, log_tail } =
        LeaseWord::from_word(word);
    format!(
        "{state:?}/{generation} heartbeat {heartbeat} @{log_tail}{}{}",
        if has_spare { " spare" } else { "" },
        if suspected { " suspected" } else { "" }
    )
}
