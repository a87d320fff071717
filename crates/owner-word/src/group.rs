//! An owner word for each 64 pages.
//!
//! Returned pages stay with the group's owner, which hands them out again. It picks from its
//! fullest groups first, so that the emptier ones have a chance to drain and go back.

use std::cell::{Cell, RefCell};

use crate::Table;
use crate::remote::{Remote, Search};

const CLASSES: usize = 6;

pub(crate) struct GroupTable {
    search: Search,
    shelves: RefCell<Shelves>,
    stranded: Cell<usize>,
}

struct Shelves {
    /// For each group, a bit for each page that we own and do not use.
    home: Vec<u64>,
    /// Groups with 1, 2 to 3, 4 to 7, .. pages at home. An entry may be out of date.
    classes: [Vec<u32>; CLASSES],
    /// For each group, a bit for each class that lists it.
    listed: Vec<u8>,
}

impl GroupTable {
    pub fn new(pages: u32) -> GroupTable {
        let groups = pages as usize / 64;
        let (home, listed) = (vec![0; groups], vec![0; groups]);
        let shelves = Shelves { home, classes: Default::default(), listed };
        GroupTable { search: Search::new(), shelves: shelves.into(), stranded: 0.into() }
    }

    fn take_own(&self, want: usize) -> Vec<u32> {
        let (shelves, mut pages) = (&mut *self.shelves.borrow_mut(), Vec::new());
        for (class, groups) in (0..).zip(&mut shelves.classes) {
            while pages.len() < want {
                let Some(group) = groups.pop() else { break };
                shelves.listed[group as usize] &= !(1 << class);
                let home = &mut shelves.home[group as usize];
                if home.count_ones().checked_ilog2() == Some(class) {
                    while *home != 0 {
                        pages.push(group * 64 + home.trailing_zeros());
                        *home &= *home - 1;
                    }
                }
            }
        }
        self.stranded.update(|count| count - pages.len());
        pages
    }

    /// Takes pages home, and gives the groups that are whole again.
    fn keep(&self, pages: &[u32]) -> Vec<u32> {
        let (shelves, mut whole) = (&mut *self.shelves.borrow_mut(), Vec::new());
        for page in pages {
            let group = (page / 64) as usize;
            shelves.home[group] |= 1 << (page % 64);
            let class = shelves.home[group].count_ones().ilog2() as usize;
            if class == CLASSES {
                shelves.home[group] = 0;
                whole.push(group as u32);
            } else if shelves.listed[group] & 1 << class == 0 {
                shelves.listed[group] |= 1 << class;
                shelves.classes[class].push(group as u32);
            }
        }
        self.stranded.update(|count| count + pages.len() - 64 * whole.len());
        whole
    }
}

impl Table for GroupTable {
    fn len(pages: u32) -> u64 {
        8 * u64::from(pages / 64)
    }

    async fn take(&self, remote: &Remote, want: usize) -> Vec<u32> {
        let own = self.take_own(want);
        if !own.is_empty() {
            return own;
        }
        let groups = self.search.claim(remote, remote.pages / 64, want.div_ceil(64)).await;
        groups.into_iter().flat_map(|group| group * 64..(group + 1) * 64).collect()
    }

    async fn give(&self, remote: &Remote, pages: Vec<u32>) -> usize {
        let whole = self.keep(&pages).into_iter().map(|group| (group, remote.seat));
        64 * remote.swap(whole.collect(), 0).await.len()
    }

    async fn reclaim(remote: &Remote, is_dead: &dyn Fn(u64) -> bool) -> usize {
        64 * remote.clear_dead(remote.pages / 64, is_dead).await
    }

    fn stranded(&self) -> usize {
        self.stranded.get()
    }
}
