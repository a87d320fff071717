//! Objects in the pages of a Keelring pool.

use std::path::Path;
use std::sync::Mutex;
use std::time::Duration;

use anyhow::Result;
use keelring::{Client, Options, PAGE_SIZE, Page, ReadRange, Transfer, WriteRange};

use super::{Objects, Store};
use crate::Cluster;
use crate::workload::PoolSpec;

const DEADLINE: Duration = Duration::from_secs(30);

pub(super) struct Pages {
    client: Client,
    _cluster: Mutex<Cluster>,
}

impl Pages {
    pub fn start(program: &Path, spec: &PoolSpec, channels: Option<usize>) -> Result<Pages> {
        let (cluster, mut options) = (Cluster::start(program, spec, 1)?, Options::default());
        options.channels = channels;
        Ok(Pages { client: Client::connect(cluster.pool(), options)?, _cluster: cluster.into() })
    }
}

impl Store for Pages {
    /// Each object is one grab, so its pages are wherever the allocator had some at hand.
    fn objects(&self, count: usize, len: usize) -> Result<Box<dyn Objects + '_>> {
        let grab = |_| {
            let mut pages = Vec::new();
            self.client.grab_exact(len / PAGE_SIZE, DEADLINE, &mut pages).map(|()| pages)
        };
        let objects = (0..count).map(grab).collect::<keelring::Result<_>>()?;
        Ok(Box::new(PageObjects { client: &self.client, objects }))
    }
}

struct PageObjects<'a> {
    client: &'a Client,
    objects: Vec<Vec<Page>>,
}

/// Waits for every transfer, even after one has failed.
fn wait_for_all(transfers: Vec<Transfer<()>>) -> Result<()> {
    let results: Vec<_> = transfers.into_iter().map(|transfer| transfer.wait().0).collect();
    Ok(results.into_iter().collect::<keelring::Result<()>>()?)
}

impl Objects for PageObjects<'_> {
    fn write(&mut self, object: usize, from: &[u8]) -> Result<()> {
        Ok(self.client.write_pages(&mut self.objects[object], from)?)
    }

    fn read(&mut self, object: usize, into: &mut [u8]) -> Result<()> {
        Ok(self.client.read_pages(&self.objects[object], into)?)
    }

    /// Each object is a transfer of its own, as it would be for independent tasks.
    fn write_all(&mut self, objects: &[usize], from: &[u8]) -> Result<()> {
        let mut parts = from.chunks(PAGE_SIZE);
        let submit = |&object: &usize| {
            let pairs = self.objects[object].iter().zip(&mut parts);
            let ranges: Vec<_> = pairs.map(|(page, from)| WriteRange::new(page, 0, from)).collect();
            // SAFETY: the pages and the buffer are borrowed until every transfer has ended.
            unsafe { self.client.submit_write_ranges(&ranges, (), DEADLINE) }
        };
        wait_for_all(objects.iter().map(submit).collect())
    }

    fn read_all(&mut self, objects: &[usize], into: &mut [u8]) -> Result<()> {
        let mut parts = into.chunks_mut(PAGE_SIZE);
        let submit = |&object: &usize| {
            let pairs = self.objects[object].iter().zip(&mut parts);
            let mut ranges: Vec<_> =
                pairs.map(|(page, into)| ReadRange::new(page, 0, into)).collect();
            // SAFETY: the pages and the buffer are borrowed until every transfer has ended.
            unsafe { self.client.submit_read_ranges(&mut ranges, (), DEADLINE) }
        };
        wait_for_all(objects.iter().map(submit).collect())
    }
}
