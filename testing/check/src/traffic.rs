//! A summary of all of a client's grabs and returns, from which `starved` is judged.

use serde::{Deserialize, Serialize};

use crate::{ClientId, Span};

/// What one client's threads grabbed and returned in a short time, such as a tenth of a second.
/// Each span runs from the beginning of the first such call to the end of the last.
///
/// A client may leave returns out, but no grab.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Traffic {
    /// The client.
    pub client: ClientId,
    /// The grabs that got pages.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub served: Option<Span>,
    /// The grabs that were refused.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub refused: Option<Span>,
    /// Those of them that needed only one page, and were not refused for the client's limit.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub hungry: Option<Span>,
    /// The returns.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub returning: Option<Span>,
    /// The pages in those returns, by server.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub returned: Vec<u64>,
}

impl Traffic {
    /// Notes a grab that got pages.
    pub fn serve(&mut self, call: Span) {
        cover(&mut self.served, Some(call));
    }

    /// Notes a grab that was refused.
    pub fn refuse(&mut self, call: Span, is_hungry: bool) {
        cover(&mut self.refused, Some(call));
        cover(&mut self.hungry, is_hungry.then_some(call));
    }

    /// Counts a page that the call of the next [`give_back`](Self::give_back) returns.
    pub fn count_return(&mut self, server: u32) {
        self.returned.resize(self.returned.len().max(server as usize + 1), 0);
        self.returned[server as usize] += 1;
    }

    /// Notes a call that returned pages.
    pub fn give_back(&mut self, call: Span) {
        cover(&mut self.returning, Some(call));
    }

    /// Whether no call has been noted.
    pub fn is_empty(&self) -> bool {
        self.served.or(self.refused).or(self.returning).is_none()
    }

    /// Moves all of `other`'s calls here. `other` keeps its memory.
    pub fn absorb(&mut self, other: &mut Self) {
        let mine = self.spans_mut();
        mine.into_iter().zip(other.spans_mut()).for_each(|(mine, other)| cover(mine, other.take()));
        self.returned.resize(self.returned.len().max(other.returned.len()), 0);
        self.returned.iter_mut().zip(other.returned.drain(..)).for_each(|(sum, more)| *sum += more);
    }

    /// All of its spans.
    pub fn spans_mut(&mut self) -> [&mut Option<Span>; 4] {
        [&mut self.served, &mut self.refused, &mut self.hungry, &mut self.returning]
    }
}

fn cover(span: &mut Option<Span>, more: Option<Span>) {
    let both = span.zip(more).map(|(a, b)| Span::new(a.from.min(b.from), a.to.max(b.to)));
    *span = both.or(*span).or(more);
}
