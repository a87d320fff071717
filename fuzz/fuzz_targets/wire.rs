//! Arbitrary bytes at both ends of the TCP wire.

#![no_main]

use keelring_verbs::tcp::fuzz;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    fuzz::request(bytes);
    fuzz::replies(bytes);
    fuzz::channel_head(bytes);
});
