//! An HTTP server whose threads, connections and memory a stranger cannot multiply.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::Duration;
use std::{future, io, net};

use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use patchswarm_mirror::LazyClient;
use patchswarm_trust::PatchId;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout, timeout_at};

use crate::launch::Shared;
use crate::routes::{self, Routes};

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
    pub(crate) fn start(
        listener: net::TcpListener,
        launch: Shared,
        patch: Option<PatchId>,
    ) -> io::Result<Self> {
        let runtime =
            patchswarm_net::build_runtime(&mut tokio::runtime::Builder::new_current_thread())?;
        let is_private = listener.local_addr()?.ip().is_loopback();
        let routes = Routes { launch, patch, is_private, client: LazyClient::default() };
        listener.set_nonblocking(true)?;
        let listener = {
            let _inside = runtime.enter();
            TcpListener::from_std(listener)?
        };
        let (stop, stopped) = oneshot::channel();
        runtime.spawn(accept(listener, Arc::new(routes)));
        let serve = move || {
            runtime.block_on(stopped).ok();
            // A mirror's name may still be being looked up.
            runtime.shutdown_background();
        };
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

async fn accept(listener: TcpListener, routes: Arc<Routes>) {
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
        let conversation = timeout(CONNECTION_LIFE, converse(stream, routes.clone()));
        open.push_back((Instant::now(), tokio::spawn(conversation)));
    }
}

async fn converse(stream: TcpStream, routes: Arc<Routes>) {
    let respond = |request| future::ready(Ok::<_, Infallible>(routes::respond(&request, &routes)));
    let connection = http1::Builder::new()
        .keep_alive(false)
        .max_buf_size(REQUEST_BYTES_MAX)
        .serve_connection(TokioIo::new(stream), service_fn(respond));
    if let Err(error) = connection.await {
        tracing::debug!(%error, "an HTTP request failed");
    }
}
