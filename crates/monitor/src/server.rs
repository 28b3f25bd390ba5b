//! An HTTP server whose threads, connections and memory a stranger cannot multiply.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::thread::{self, JoinHandle};
use std::time::Duration;
use std::{future, io, net};

use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout, timeout_at};

use crate::{Shared, routes};

/// Plenty for a room of people and their scrapers. Further callers wait in the system's queue.
const CONNECTIONS_MAX: usize = 64;

/// A connection serves one request, and gives up its place after this long.
const CONNECTION_LIFE: Duration = Duration::from_secs(5);

/// Or after this long if another caller needs it, so that idle callers cannot hold up a health check.
const CROWDED_LIFE: Duration = Duration::from_millis(250);

const REQUEST_BYTES_MAX: usize = 16 * 1024;

/// After a failure to accept, such as running out of descriptors, which would otherwise spin.
const REST: Duration = Duration::from_millis(100);

/// Stops when dropped.
pub(crate) struct Server(Option<(oneshot::Sender<()>, JoinHandle<()>)>);

impl Server {
    pub(crate) fn start(listener: net::TcpListener, board: Shared) -> io::Result<Self> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        listener.set_nonblocking(true)?;
        let listener = {
            let _inside = runtime.enter();
            TcpListener::from_std(listener)?
        };
        let (stop, stopped) = oneshot::channel();
        runtime.spawn(accept(listener, board));
        let serve = move || drop(runtime.block_on(stopped));
        Ok(Self(Some((stop, thread::Builder::new().name("http".into()).spawn(serve)?))))
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        if let Some((stop, thread)) = self.0.take() {
            drop(stop);
            thread.join().ok();
        }
    }
}

async fn accept(listener: TcpListener, board: Shared) {
    let is_private = listener.local_addr().is_ok_and(|address| address.ip().is_loopback());
    let mut open = VecDeque::<(Instant, tokio::task::JoinHandle<_>)>::new();
    loop {
        let Ok((stream, _)) = listener.accept().await else {
            tokio::time::sleep(REST).await;
            continue;
        };
        open.retain(|(_, task)| !task.is_finished());
        if open.len() >= CONNECTIONS_MAX
            && let Some((since, mut oldest)) = open.pop_front()
        {
            timeout_at(since + CROWDED_LIFE, &mut oldest).await.ok();
            oldest.abort();
        }
        let conversation = timeout(CONNECTION_LIFE, converse(stream, board.clone(), is_private));
        open.push_back((Instant::now(), tokio::spawn(conversation)));
    }
}

async fn converse(stream: TcpStream, board: Shared, is_private: bool) {
    let respond =
        |request| future::ready(Ok::<_, Infallible>(routes::respond(&request, &board, is_private)));
    let connection = http1::Builder::new()
        .keep_alive(false)
        .max_buf_size(REQUEST_BYTES_MAX)
        .serve_connection(TokioIo::new(stream), service_fn(respond));
    if let Err(error) = connection.await {
        tracing::debug!(%error, "an HTTP request failed");
    }
}
