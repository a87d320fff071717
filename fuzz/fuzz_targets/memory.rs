//! Arbitrary changes to a server's memory, under simulated clients, wardens and an operator.

#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| keelring_sim::fuzz(bytes));
