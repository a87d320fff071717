//! Memory that may come from the library, which can place it better than the heap does.

use std::ops::Deref;

pub enum Kept<T: ?Sized + 'static> {
    Owned(Box<T>),
    Lent(&'static T),
}

impl<T: ?Sized> Deref for Kept<T> {
    type Target = T;

    #[inline(always)]
    fn deref(&self) -> &T {
        match self {
            Kept::Owned(it) => it,
            Kept::Lent(it) => it,
        }
    }
}
