//! Which two servers may hold the two copies of anything.

/// Whether the loss of one server, or of one declared rack, spares one of the two. A server without a
/// rack is alone in its own.
pub(crate) fn are_apart<S: Copy + Eq, R: Eq>(
    one: S,
    other: S,
    rack: impl Fn(S) -> Option<R>,
) -> bool {
    one != other && rack(one).is_none_or(|it| Some(it) != rack(other))
}
