//! A server may allow one connection, and our own reads of small files must not keep a download from it.

use std::collections::HashMap;
use std::pin::pin;
use std::sync::{Arc, LazyLock, Mutex, PoisonError, Weak};
use std::time::Duration;

use tokio::sync::{OwnedRwLockReadGuard, RwLock};
use tokio::time::timeout;
use url::{Origin, Url};

/// A repeated request waits so long for the small files. Later ones wait meanwhile, and may be a withdrawal.
const WAIT_MAX: Duration = Duration::from_secs(1);

/// It is then left alone for so long, to reach the server first.
const HEAD_START: Duration = Duration::from_millis(250);

/// A client may last for only one fetch, so these belong to the process.
static WAYS: LazyLock<Mutex<HashMap<Origin, Weak<RwLock<()>>>>> = LazyLock::new(Mutex::default);

/// To be held while a small file is read from the site of this URL.
pub(crate) async fn share(url: &Url) -> OwnedRwLockReadGuard<()> {
    way_to(url).read_owned().await
}

/// Makes a request between two reads of small files from the site of this URL.
pub(crate) async fn go_first<T>(url: &Url, request: impl Future<Output = T>) -> T {
    let (alone, mut request) = (timeout(WAIT_MAX, way_to(url).write_owned()).await, pin!(request));
    if let Ok(answer) = timeout(HEAD_START, &mut request).await {
        return answer;
    }
    drop(alone);
    request.await
}

fn way_to(url: &Url) -> Arc<RwLock<()>> {
    let mut ways = WAYS.lock().unwrap_or_else(PoisonError::into_inner);
    ways.retain(|_, way| way.strong_count() > 0);
    let way = ways.get(&url.origin()).and_then(Weak::upgrade).unwrap_or_default();
    ways.insert(url.origin(), Arc::downgrade(&way));
    way
}
