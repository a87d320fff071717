//! Bugs that lie beside the rules that they break, to show that the tests guard those rules.
//!
//! They exist only with the feature `planted`, which only tests turn on. `scripts/mutants` then
//! chooses one at a time, through the variable `KEELRING_PLANTED`.

/// Whether the bug of this name has been chosen. In the product this is the constant `false`.
#[doc(hidden)]
#[macro_export]
macro_rules! planted {
    ($name:literal) => {
        $crate::planted::is_chosen($name)
    };
}

/// See [`planted!`].
#[cfg(feature = "planted")]
pub fn is_chosen(name: &str) -> bool {
    static CHOSEN: std::sync::LazyLock<Option<String>> =
        std::sync::LazyLock::new(|| std::env::var("KEELRING_PLANTED").ok());
    CHOSEN.as_deref() == Some(name)
}

/// See [`planted!`].
#[cfg(not(feature = "planted"))]
#[inline(always)]
pub fn is_chosen(_name: &str) -> bool {
    false
}
