//! A CAS that was meant for a part's body, and comes when that body's page has a new holder.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use keelring::{Client, Intercept, Options, StoreOptions};
use keelring_harness::drop_pleas_while;
use keelring_harness::fixture::{Fixture, TIMEOUT, eventually, short_leased};
use keelring_harness::intercept::{Interceptor, intercepted};
use keelring_protocol::layout::Layout;
use keelring_verbs::{InDoubt, Op, Pending, Replies, Session, Verb, WorkList};

const HOUR: Duration = Duration::from_secs(3_600);

/// Once it is armed, a pairing's CAS stays in the network, and so does all that follows it.
#[derive(Clone, Default)]
struct Trap {
    is_armed: Arc<AtomicBool>,
    caught: Arc<OnceLock<(usize, Verb)>>,
    server: usize,
    /// A sealer that has no page at hand uses a direct slot, whose body lies before this address.
    first_page: u64,
}

impl Interceptor for Trap {
    type SessionState = ();

    fn post<'a>(
        &'a self,
        _: &'a (),
        inner: &'a dyn Session,
        work: WorkList,
    ) -> Pending<'a, Result<Replies, InDoubt>> {
        if self.is_armed.load(SeqCst)
            && work.labels().contains(&"root.pair")
            && work.verbs()[0].op.is_atomic()
            && work.verbs()[0].address >= self.first_page
        {
            _ = self.caught.set((self.server, work.verbs()[0]));
        }
        match self.caught.get() {
            Some(_) => Box::pin(async { Err(InDoubt("the link is cut".into())) }),
            None => inner.post(work),
        }
    }
}

impl Trap {
    fn client(&self, fixture: &Fixture) -> Client {
        let trap = self.clone();
        let intercept: Intercept =
            Arc::new(move |server, fabric| intercepted(fabric, Trap { server, ..trap.clone() }));
        let options = Options::default().with_transfer_deadline(Duration::from_secs(3));
        let caught = self.caught.clone();
        let options =
            options.with_plea_intercept(Some(drop_pleas_while(move || caught.get().is_some())));
        Client::connect(&fixture.pool, options.with_intercept(Some(intercept))).unwrap()
    }
}

#[test]
fn a_late_pairing_changes_no_byte_of_the_next_holder() {
    let geometry = short_leased(1 << 14);
    let fixture = Fixture::with_warden(2, geometry);
    let trap = Trap { first_page: Layout::new(geometry, 0).page(0), ..Trap::default() };
    let (sealer, other) = (trap.client(&fixture), fixture.client());
    let [group, same_group] = [&sealer, &other].map(|it| it.join_group("job", HOUR).unwrap());
    let twice = StoreOptions::default().with_copies(2);
    for _ in 0..geometry.parcel_slots {
        same_group.put_with(b"", b"fills a direct slot", twice).unwrap();
    }
    trap.is_armed.store(true, SeqCst);
    let &(server, Verb { address, op, .. }) = eventually(|| {
        _ = group.put_with(b"", b"its body is in a page", twice);
        trap.caught.get()
    });
    let Op::Cas { expect, swap } = op else { panic!("a pairing is a CAS") };
    same_group.close().unwrap();

    let mut held = Vec::new();
    while held.len() < 2 << 14 {
        held.push(eventually(|| other.grab_within(TIMEOUT).ok()));
    }
    // The holder's WRITE of ones comes in two packets, and the CAS between them.
    let found = keelring::parts::run_event_loop(async {
        let mut work = WorkList::new();
        work.write(address, &[0xff; 4]);
        work.cas(address, expect, swap);
        work.fence();
        work.write(address + 4, &[0xff; 4]);
        let word = work.read_word(address);
        let session = fixture.pool.fabric(server).connect().await.unwrap();
        session.post(work).await.unwrap().word(word)
    });
    assert_eq!(found.unwrap(), u64::MAX);
}
