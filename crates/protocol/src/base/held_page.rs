//! How a client names a page of its ledger.

/// A page's index on its server, and its *position* in the ledger of the seat that holds it.
///
/// A page keeps its position from its take to its give. Positions are about as many as the pages
/// held, so whatever a client knows of its pages lies in plain arrays.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct HeldPage(u64);

impl HeldPage {
    /// The page with this index, at this position.
    #[inline]
    pub fn new(index: u32, position: u32) -> HeldPage {
        HeldPage(u64::from(position) << 32 | u64::from(index))
    }

    /// The page's index on its server.
    #[inline]
    pub fn index(self) -> u32 {
        self.0 as u32
    }

    /// The page's position in the ledger.
    #[inline]
    pub fn position(self) -> u32 {
        (self.0 >> 32) as u32
    }

    /// Both numbers in one word.
    #[inline]
    pub fn word(self) -> u64 {
        self.0
    }
}

/// The page's index, which is what a slot's body lists.
impl From<HeldPage> for u32 {
    #[inline]
    fn from(page: HeldPage) -> u32 {
        page.index()
    }
}
