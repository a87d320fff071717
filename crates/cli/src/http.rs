//! A small HTTP server for one page of metrics.
//!
//! Anybody who can reach the port may talk to it, and the process has more important work. So the
//! server has one thread, and a fixed allowance of connections, memory and time.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::rc::Rc;
use std::time::Duration;

use hyper::body::Incoming;
use hyper::header::CONTENT_TYPE;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Method, Request, Response, StatusCode};
use hyper_util::rt::TokioIo;
use rustix::io::Errno;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::{JoinHandle, LocalSet, spawn_local, yield_now};
use tokio::time::{sleep, timeout};

/// When there are more, the oldest gives way, so idle connections cannot keep a scraper out.
const CONNECTIONS_MAX: usize = 64;

/// The most bytes in the head of a request. A body is never read.
const REQUEST_LEN_MAX: usize = 16 << 10;

/// How long a connection may take over its one request and the answer.
const CONNECTION_TIME_MAX: Duration = Duration::from_secs(10);

/// Serves `page` at `/metrics` for as long as the process lives, and says where it listens.
pub fn serve_metrics(
    address: SocketAddr,
    page: impl Fn() -> String + Send + 'static,
) -> io::Result<SocketAddr> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let listener = runtime.block_on(TcpListener::bind(address))?;
    let address = listener.local_addr()?;
    std::thread::Builder::new().name("metrics".into()).spawn(move || {
        let accept = async || Ok(listener.accept().await?.0);
        LocalSet::new().block_on(&runtime, serve(accept, Rc::new(page)));
    })?;
    Ok(address)
}

async fn serve(
    mut accept: impl AsyncFnMut() -> io::Result<TcpStream>,
    page: Rc<dyn Fn() -> String>,
) {
    let mut connections = VecDeque::<JoinHandle<()>>::new();
    loop {
        let accepted = accept().await;
        connections.retain(|connection| !connection.is_finished());
        let mut allowance = CONNECTIONS_MAX;
        match accepted {
            Ok(stream) => connections.push_back(spawn_local(converse(stream, page.clone()))),
            // The error is one connection's, and its peer can cause it at will.
            Err(error) if !is_lack_of_resources(&error) => yield_now().await,
            // The newest connection is spared, since this error comes even if no other is waiting.
            Err(_) if connections.len() > 1 => allowance = connections.len() - 1,
            Err(error) => {
                log::warn!("cannot accept a connection for metrics: {error}");
                sleep(Duration::from_millis(100)).await;
            }
        }
        if connections.len() > allowance
            && let Some(oldest) = connections.pop_front()
        {
            oldest.abort();
            _ = oldest.await;
        }
    }
}

fn is_lack_of_resources(error: &io::Error) -> bool {
    let errno = Errno::from_io_error(error);
    matches!(errno, Some(Errno::MFILE | Errno::NFILE | Errno::NOBUFS | Errno::NOMEM))
}

async fn converse(stream: TcpStream, page: Rc<dyn Fn() -> String>) {
    let service =
        service_fn(|request| std::future::ready(Ok::<_, Infallible>(respond(&request, &*page))));
    let mut server = http1::Builder::new();
    server.keep_alive(false).half_close(true).max_buf_size(REQUEST_LEN_MAX);
    // A scraper that has gone away is no concern of ours.
    _ = timeout(CONNECTION_TIME_MAX, server.serve_connection(TokioIo::new(stream), service)).await;
}

fn respond(request: &Request<Incoming>, page: &dyn Fn() -> String) -> Response<String> {
    let (status, body) = match (request.method(), request.uri().path()) {
        (&Method::GET | &Method::HEAD, "/metrics") => (StatusCode::OK, page()),
        (_, "/metrics") => (StatusCode::METHOD_NOT_ALLOWED, "use GET\n".into()),
        _ => (StatusCode::NOT_FOUND, "see /metrics\n".into()),
    };
    let response = Response::builder().status(status).header(CONTENT_TYPE, prometheus::TEXT_FORMAT);
    response.body(body).expect("the status and the header are valid")
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    /// Linux fails an `accept` in this way for each connection from port 0.
    #[test]
    fn connections_that_cannot_be_accepted_do_not_delay_a_scraper() {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        LocalSet::new().block_on(&runtime, async {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let mut scraper = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
            scraper.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").await.unwrap();
            let mut errors = std::iter::repeat_n(Errno::CONNABORTED, 3_000);
            let accept = async move || match errors.next() {
                Some(errno) => Err(errno.into()),
                None => Ok(listener.accept().await?.0),
            };
            spawn_local(serve(accept, Rc::new(String::new)));
            timeout(Duration::from_secs(20), scraper.read_u8()).await.unwrap().unwrap();
        });
    }
}
