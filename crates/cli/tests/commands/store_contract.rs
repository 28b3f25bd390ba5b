//! What `patchswarm_store::Store` promises, on a folder and on MinIO behind a proxy that injects faults.

use std::collections::HashMap;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use patchswarm_store::{Address, Error, Polled, S3Settings, Store};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tempfile::TempDir;

use crate::s3::{Fate, KEY_ID, Proxy, SECRET, Server};

/// With made-up credentials in a file of its own, and none of this machine's variables.
struct Bucket {
    proxy: Proxy,
    home: TempDir,
    _server: Server,
}

impl Bucket {
    fn new() -> Option<Self> {
        let server = Server::minio()?;
        let (proxy, home) = (Proxy::before(&server), TempDir::new().unwrap());
        let bucket = Self { proxy, home, _server: server };
        bucket.write_credentials(SECRET);
        Some(bucket)
    }

    fn write_credentials(&self, secret: &str) {
        let text =
            format!("[default]\naws_access_key_id={KEY_ID}\naws_secret_access_key={secret}\n");
        std::fs::write(self.home.path().join("credentials"), text).unwrap();
    }

    fn open(&self) -> Store {
        let file = self.home.path().join("credentials").display().to_string();
        let variables =
            move |name: &str| (name == "AWS_SHARED_CREDENTIALS_FILE").then(|| file.clone());
        let s3 = S3Settings { endpoint: Some(self.proxy.url.clone()), ..S3Settings::default() };
        Store::in_environment(&"s3://games/sky".parse().unwrap(), &s3, variables).unwrap()
    }

    /// A store that the bucket has answered once.
    fn opened(&self) -> Store {
        let store = self.open();
        assert_eq!(store.read("ledger").unwrap(), None);
        store
    }
}

fn files_are_as_they_were_put(store: &Store) {
    let name = |number: u8| format!("objects/push/{number}/file");
    let bytes = |number: u8| vec![number; 1 + usize::from(number) * 20_000];
    (0..12).for_each(|it| store.put(&name(it), bytes(it)).unwrap());
    (0..12).step_by(2).for_each(|it| store.delete(&name(it)).unwrap());
    for number in 0..14 {
        let expected = (number < 12 && number % 2 == 1).then(|| bytes(number));
        assert_eq!(
            store.len_of(&name(number)).unwrap(),
            expected.as_ref().map(|it| it.len() as u64)
        );
        assert!(store.read(&name(number)).unwrap() == expected, "{number}");
    }
    assert_eq!(store.children("objects/push").unwrap(), ["1", "11", "3", "5", "7", "9"]);
    let wanted = HashMap::from([(name(0), 1), (name(1), 20_001), (name(3), 5)]);
    assert_eq!(store.take_over("objects/push", &wanted).unwrap(), [name(1)].into());
    assert_eq!(store.files_under("objects").unwrap().len(), 6);
    assert_eq!(store.files_under("objects/pus").unwrap(), []);
}

fn racing_swaps_lose_nothing(store: &Store, turns: u8) {
    // A refused swap may have landed, so each writer looks for its byte first.
    let append = |byte: u8| loop {
        let found = store.read_versioned("list").unwrap();
        let bytes = found.as_ref().map_or(&[][..], |it| &it.bytes);
        let version = found.as_ref().map(|it| &it.version);
        if bytes.contains(&byte)
            || store.swap("list", version, [bytes, &[byte]].concat()).unwrap().is_some()
        {
            break;
        }
    };
    std::thread::scope(|scope| {
        for writer in 0..4 {
            scope.spawn(move || (0..turns).for_each(|turn| append(writer * turns + turn)));
        }
    });
    let last = store.read_versioned("list").unwrap().unwrap();
    assert_eq!(store.read_if_changed("list", Some(&last.version)).unwrap(), Polled::Unchanged);
    let mut bytes = last.bytes.to_vec();
    bytes.sort_unstable();
    assert_eq!(bytes, Vec::from_iter(0..4 * turns));
}

#[test]
fn a_folder_keeps_the_contract() {
    let folder = TempDir::new().unwrap();
    let store =
        Store::create(&Address::Folder(folder.path().into()), &S3Settings::default()).unwrap();
    files_are_as_they_were_put(&store);
    racing_swaps_lose_nothing(&store, 20);
}

#[test]
fn a_bucket_keeps_the_contract_while_a_fifth_of_its_requests_fail() {
    let Some(bucket) = Bucket::new() else { return };
    let (store, rng) = (bucket.opened(), Mutex::new(StdRng::seed_from_u64(1)));
    bucket.proxy.set(move |_, _| match rng.lock().unwrap().random_range(0..45) {
        0 => Fate::Refuse(400, "RequestTimeout"),
        1 => Fate::Refuse(409, "OperationAborted"),
        2 => Fate::Refuse(429, "TooManyRequests"),
        3 => Fate::Refuse(500, "InternalError"),
        4 => Fate::Refuse(503, "SlowDown"),
        5 => Fate::Page(404),
        6 => Fate::Page(502),
        7 => Fate::LoseReply,
        8 => Fate::HangUp,
        _ => Fate::Pass,
    });
    files_are_as_they_were_put(&store);
    racing_swaps_lose_nothing(&store, 10);
}

#[test]
fn a_bucket_keeps_the_contract_with_one_write_a_second_to_a_name() {
    let Some(bucket) = Bucket::new() else { return };
    let (store, written) = (bucket.opened(), Mutex::new(HashMap::<String, Instant>::new()));
    bucket.proxy.set(move |method, path| {
        let mut written = written.lock().unwrap();
        if method == "PUT"
            && written.get(path).is_some_and(|it| it.elapsed() < Duration::from_secs(1))
        {
            return Fate::Refuse(429, "TooManyRequests");
        }
        written.extend((method == "PUT").then(|| (path.into(), Instant::now())));
        Fate::Pass
    });
    racing_swaps_lose_nothing(&store, 1);
}

#[test]
fn a_write_that_meets_another_is_repeated_and_one_that_is_not_implemented_is_not() {
    let Some(bucket) = Bucket::new() else { return };
    let (store, is_first_try) = (bucket.opened(), AtomicBool::new(true));
    bucket.proxy.set(move |method, _| {
        match method == "PUT" && is_first_try.fetch_xor(true, Ordering::SeqCst) {
            true => Fate::Refuse(409, "ConditionalRequestConflict"),
            false => Fate::Pass,
        }
    });
    let first = store.swap("ledger", None, "1").unwrap().unwrap();
    assert!(store.swap("ledger", Some(&first), "2").unwrap().is_some());
    assert_eq!(store.swap("ledger", Some(&first), "3").unwrap(), None);

    bucket.proxy.set(|_, _| Fate::Refuse(501, "NotImplemented"));
    assert!(matches!(store.check_swap(), Err(Error::NoSwap { .. })));
}

#[test]
fn a_proxys_404_is_an_outage_and_never_a_missing_file() {
    let Some(bucket) = Bucket::new() else { return };
    let store = bucket.open();
    bucket.proxy.set(|_, _| Fate::Page(404));
    let outcomes = [
        store.read("ledger").map(drop),
        store.len_of("objects/a").map(drop),
        store.children("").map(drop),
        store.swap("ledger", None, "1").map(drop),
        store.delete("objects/a"),
    ];
    assert!(outcomes.iter().all(|it| matches!(it, Err(Error::Down { .. }))), "{outcomes:?}");
}

#[test]
fn renewed_credentials_are_read_after_a_refusal() {
    let Some(bucket) = Bucket::new() else { return };
    bucket.write_credentials("made-up-and-expired");
    let store = bucket.open();
    assert!(matches!(store.len_of("ledger"), Err(Error::Denied { .. })));
    bucket.write_credentials(SECRET);
    assert_eq!(store.len_of("ledger").unwrap(), None);

    bucket.proxy.set(|_, _| Fate::Refuse(400, "ExpiredToken"));
    assert!(matches!(store.read("ledger"), Err(Error::Denied { .. })));
}
