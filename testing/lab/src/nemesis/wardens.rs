//! Notes when the faults leave too few wardens at work to take a dead client's pages back.

use keelring_check::Span;

/// Follows which of a run's wardens are struck.
pub(super) struct Majority {
    /// When each warden was last struck. It then needs up to a lease before it agrees that a client is dead.
    struck_at: Vec<f64>,
    lease_s: f64,
    lacking_since: Option<f64>,
}

impl Majority {
    pub(super) fn new(wardens: u32, lease_s: f64) -> Self {
        Self { struck_at: vec![f64::MIN; wardens as usize], lease_s, lacking_since: None }
    }

    /// Takes in which wardens are struck now. Gives a time without a majority, if one has just ended.
    pub(super) fn note(&mut self, now: f64, is_struck: impl Fn(u32) -> bool) -> Option<Span> {
        for (_, at) in (0..).zip(&mut self.struck_at).filter(|it| is_struck(it.0)) {
            *at = now;
        }
        let unready = self.struck_at.iter().filter(|&&at| now < at + self.lease_s).count();
        if self.struck_at.contains(&now) && 2 * unready >= self.struck_at.len() {
            self.lacking_since.get_or_insert(now);
            return None;
        }
        self.lacking_since.take().map(|since| Span::new(since, now))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The times without a majority, if one warden is struck from 1 s to 2 s, and another for a second from `second`.
    fn lacks(wardens: u32, second: u32) -> Vec<Span> {
        let mut majority = Majority::new(wardens, 4.0);
        let note =
            |now: u32| majority.note(now.into(), |it| [(0, 1), (1, second)].contains(&(it, now)));
        (0..20).filter_map(note).collect()
    }

    #[test]
    fn only_most_wardens_within_one_lease_excuse_anything() {
        assert_eq!(lacks(3, 3), [Span::new(3.0, 4.0)]);
        assert_eq!(lacks(3, 9), []);
        assert_eq!(lacks(5, 3), []);
        assert_eq!(lacks(1, 9), [Span::new(1.0, 2.0)]);
    }
}
