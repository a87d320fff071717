//! The text of a play, and its variants.

use std::str::SplitWhitespace;
use std::time::Duration;

use crate::base::executor::ms;
use crate::base::rng::Rng;

/// How many variants a play has. `[a|b|c]` stands for each of its words, and `[#9]` for 0 to 8.
pub(super) const fn variants(text: &str) -> u64 {
    let (bytes, mut at, mut product, mut count) = (text.as_bytes(), 0, 1, 0);
    let mut is_number = false;
    while at < bytes.len() {
        match bytes[at] {
            b'[' => (count, is_number) = (1, false),
            b'#' if bytes[at - 1] == b'[' => (count, is_number) = (0, true),
            b'|' => count += 1,
            digit @ b'0'..=b'9' if is_number => count = 10 * count + (digit - b'0') as u64,
            b']' => (product, is_number) = (product * count, false),
            _ => {}
        }
        at += 1;
    }
    product
}

/// The text of one variant. `let S 0 T 1` in it gives `$S` and `$T` those values. A value that is not used only adds seeds.
pub(super) fn variant(text: &str, mut number: u64) -> String {
    let mut text = text.to_owned();
    while let (Some(open), Some(close)) = (text.find('['), text.find(']')) {
        let choices: Vec<String> = match text[open + 1..close].strip_prefix('#') {
            Some(count) => {
                (0..count.parse().expect("a count")).map(|it: u64| it.to_string()).collect()
            }
            None => text[open + 1..close].split('|').map(String::from).collect(),
        };
        text.replace_range(open..=close, &choices[(number % choices.len() as u64) as usize]);
        number /= choices.len() as u64;
    }
    while let Some(start) = text.find("let ") {
        let end = start + text[start..].find(';').expect("something follows");
        let values: String = text.drain(start..end).collect();
        for pair in Vec::from_iter(values.split_whitespace().skip(1)).chunks(2) {
            text = text.replace(&format!("${}", pair[0]), pair[1]);
        }
    }
    text
}

/// The words of one step. A mistake in them is a panic.
pub(super) struct Words<'a>(pub SplitWhitespace<'a>, pub &'a Rng);

impl<'a> Words<'a> {
    pub fn word(&mut self) -> &'a str {
        self.0.next().expect("a step lacks a word")
    }

    /// Skips the next word if it is this one.
    pub fn has(&mut self, word: &str) -> bool {
        self.0.clone().next() == Some(word) && self.0.next().is_some()
    }

    pub fn number(&mut self) -> usize {
        self.word().parse().expect("a number")
    }

    /// `0,2` is two servers, and `0*3,1` is 0, 0, 0 and 1.
    pub fn servers(&mut self) -> Vec<usize> {
        let repeat = |item: &str| {
            let (server, times) = item.split_once('*').unwrap_or((item, "1"));
            vec![server.parse().expect("a server"); times.parse().expect("a count")]
        };
        self.word().split(',').flat_map(repeat).collect()
    }

    /// `20ms`, `1.5s`, `1h`, or any time between the two in `1s~3s`.
    pub fn span(&mut self) -> Duration {
        let parse = |text: &str| {
            let (number, unit) = text.split_at(text.find(char::is_alphabetic).expect("a unit"));
            let units = [("ms", 1), ("s", 1_000), ("h", 3_600_000)];
            let (_, millis) = units.into_iter().find(|it| it.0 == unit).expect("a unit");
            ms(millis).mul_f64(number.parse().expect("a number"))
        };
        let word = self.word();
        match word.split_once('~') {
            Some((least, most)) => parse(least) + self.1.up_to(parse(most) - parse(least)),
            None => parse(word),
        }
    }
}
