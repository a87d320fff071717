//! A wrapper around any transport, through which a test injects faults.

use std::rc::Rc;
use std::sync::Arc;

use crate::channel::ChannelOpener;
use crate::{
    ConnectError, Fabric, InDoubt, KeepAliveToken, Pending, Queue, Replies, ServerHello, Session,
    WorkList,
};

/// What a test does to the traffic between one client and one memory node.
///
/// An interceptor can delay, drop or shorten a work list, fail a session, or stop the process
/// between two verbs. Each provided method lets the traffic through unchanged.
pub trait Interceptor: 'static {
    /// What the interceptor remembers about one session. Each session starts with the default.
    type SessionState: Default;

    /// Runs before each attempt to connect, and may delay or fail the attempt.
    fn before_connect(&self) -> Pending<'_, Result<(), ConnectError>> {
        Box::pin(async { Ok(()) })
    }

    /// Takes the place of [`Session::post`]. The real session is `inner`.
    fn post<'a>(
        &'a self,
        state: &'a Self::SessionState,
        inner: &'a dyn Session,
        queue: Queue,
        work: WorkList,
    ) -> Pending<'a, Result<Replies, InDoubt>>;

    /// Takes the place of [`Session::channels`].
    fn channels(
        &self,
        _state: &Self::SessionState,
        inner: &dyn Session,
    ) -> Option<Arc<dyn ChannelOpener>> {
        inner.channels()
    }

    /// Whether a keep-alive ack that is sent now reaches the node.
    fn passes_ack(&self, _state: &Self::SessionState) -> bool {
        true
    }
}

/// Makes all the sessions of `fabric` go through `interceptor`.
pub fn intercepted(fabric: Box<dyn Fabric>, interceptor: impl Interceptor) -> Box<dyn Fabric> {
    Box::new(InterceptedFabric { inner: fabric, interceptor: Rc::new(interceptor) })
}

struct InterceptedFabric<I> {
    inner: Box<dyn Fabric>,
    interceptor: Rc<I>,
}

impl<I: Interceptor> Fabric for InterceptedFabric<I> {
    fn connect(&self) -> Pending<'_, Result<Rc<dyn Session>, ConnectError>> {
        Box::pin(async {
            self.interceptor.before_connect().await?;
            let (inner, interceptor) = (self.inner.connect().await?, self.interceptor.clone());
            Ok(Rc::new(InterceptedSession { inner, interceptor, state: Default::default() }) as _)
        })
    }
}

struct InterceptedSession<I: Interceptor> {
    inner: Rc<dyn Session>,
    interceptor: Rc<I>,
    state: I::SessionState,
}

// A provided method that is not forwarded here would hide the transport's own from every test.
#[warn(clippy::missing_trait_methods)]
impl<I: Interceptor> Session for InterceptedSession<I> {
    fn server_hello(&self) -> ServerHello {
        self.inner.server_hello()
    }

    fn post(&self, queue: Queue, work: WorkList) -> Pending<'_, Result<Replies, InDoubt>> {
        self.interceptor.post(&self.state, &*self.inner, queue, work)
    }

    fn channels(&self) -> Option<Arc<dyn ChannelOpener>> {
        self.interceptor.channels(&self.state, &*self.inner)
    }

    fn token(&self) -> KeepAliveToken {
        self.inner.token()
    }

    fn ack(&self, token: KeepAliveToken) {
        if self.interceptor.passes_ack(&self.state) {
            self.inner.ack(token);
        }
    }

    fn end(&self) {
        self.inner.end();
    }
}
