//! The verbs by which one server's roll is read and changed.

use std::cell::RefCell;
use std::rc::Rc;

use futures_util::lock::Mutex;
use keelring_verbs::{Pending, Replies, WorkList};

use super::roll::{self, Board};
use crate::{Connection, Fault, Server};

/// The board of a real server.
pub struct ServerBoard {
    server: Server,
    conn: RefCell<Option<Rc<Connection>>>,
    /// Readers take turns, since a new session ends the one before it.
    reading: Mutex<()>,
}

impl ServerBoard {
    /// A board that connects when it is first read.
    pub fn new(server: Server) -> ServerBoard {
        ServerBoard { server, conn: RefCell::default(), reading: Mutex::default() }
    }

    /// Posts what `add` makes of the roll's address. Any fault, such as a new format, ends the session.
    async fn post<T>(&self, add: impl Fn(&mut WorkList, u64) -> T) -> Result<(Replies, T), Fault> {
        let conn = self.conn.borrow().clone();
        let conn = conn.ok_or_else(|| Fault::Unreachable("the session has ended".into()))?;
        let mut work = WorkList::labelled("roll");
        let added = add(&mut work, conn.layout.roll());
        let replies = conn.post_and_read_counters(work).await;
        Ok((replies.inspect_err(|_| drop(self.conn.take()))?, added))
    }
}

impl Board for ServerBoard {
    fn read(&self) -> Pending<'_, Result<Vec<u8>, Fault>> {
        Box::pin(async {
            let _turn = self.reading.lock().await;
            let read = || self.post(|work, start| work.read(start, roll::LEN));
            let (replies, bytes) = match read().await {
                Ok(answer) => answer,
                Err(_) => {
                    self.conn.replace(Some(self.server.open().await?.into()));
                    read().await?
                }
            };
            Ok(replies.bytes(bytes).to_vec())
        })
    }

    fn cas(&self, offset: usize, expect: u64, swap: u64) -> Pending<'_, Result<bool, Fault>> {
        Box::pin(async move {
            let posted = self.post(|work, start| work.cas(start + offset as u64, expect, swap));
            posted.await.map(|(replies, found)| replies.word(found) == expect)
        })
    }

    fn write(&self, offset: usize, bytes: Vec<u8>) -> Pending<'_, Result<(), Fault>> {
        Box::pin(async move {
            self.post(|work, start| work.write(start + offset as u64, &bytes)).await.map(drop)
        })
    }
}
