//! The verbs of a [`Probe`].

use std::cell::RefCell;
use std::rc::Rc;

use futures_util::lock::Mutex;
use keelring_protocol::council::{Probe, SAMPLE_LEN, WardenList};
use keelring_protocol::{Connection, Fault, Server, map};
use keelring_verbs::{Pending, WorkList};

/// The probe of a real server.
pub struct ServerProbe {
    server: Server,
    /// Users take turns, since a new session ends the one before it.
    conn: Mutex<Option<Rc<Connection>>>,
    /// The list that this session has read, and the serial number of that copy of the map.
    known: RefCell<Option<(u32, WardenList)>>,
}

impl ServerProbe {
    /// A probe that has no session yet.
    pub fn new(server: Server) -> ServerProbe {
        ServerProbe { server, conn: Mutex::default(), known: RefCell::default() }
    }

    async fn in_session<T>(
        &self,
        task: impl AsyncFnOnce(&Connection) -> Result<T, Fault>,
    ) -> Result<T, Fault> {
        let mut kept = self.conn.lock().await;
        let conn = match kept.take() {
            Some(conn) => conn,
            None => {
                self.known.take();
                self.server.open().await?.into()
            }
        };
        task(&conn).await.inspect(|_| *kept = Some(conn.clone()))
    }
}

impl Probe for ServerProbe {
    fn wardens(&self) -> Pending<'_, Result<WardenList, Fault>> {
        Box::pin(self.in_session(async |conn| {
            conn.read_counters().await?;
            let known = self.known.take().filter(|it| it.0 == conn.settings_word().current);
            let known = match known {
                Some(known) => known,
                None => {
                    map::load(conn).await.map(|it| (it.word.current, it.map.wardens().clone()))?
                }
            };
            Ok(self.known.borrow_mut().insert(known).1.clone())
        }))
    }

    fn sample(&self) -> Pending<'_, Result<(), Fault>> {
        Box::pin(self.in_session(async |conn| {
            let mut work = WorkList::labelled("sample");
            work.read(0, SAMPLE_LEN);
            conn.post(work).await.map(drop)
        }))
    }
}
