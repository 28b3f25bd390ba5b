//! A store that is a folder. The command's tests try a bucket, since its credentials come from the environment.

#![allow(clippy::disallowed_methods, reason = "a test may take a failed look for an absent file")]

use patchswarm_store::{Address, Error, Polled, S3Settings, Store};
use tempfile::TempDir;

fn open(folder: &TempDir) -> Store {
    Store::create(&Address::Folder(folder.path().join("www")), &S3Settings::default()).unwrap()
}

#[test]
fn a_folder_passes_the_test_of_its_swap_and_keeps_no_scratch_file() {
    let folder = TempDir::new().unwrap();
    open(&folder).check_swap().unwrap();
    assert_eq!(open(&folder).children("").unwrap(), [""; 0]);
}

#[test]
fn racing_writers_lose_no_change() {
    let folder = TempDir::new().unwrap();
    let append = |store: &Store, byte: u8| loop {
        let found = store.read_versioned("ledger").unwrap();
        let bytes = [found.as_ref().map_or(&[][..], |it| &it.bytes), &[byte]].concat();
        if store.swap("ledger", found.as_ref().map(|it| &it.version), bytes).unwrap().is_some() {
            break;
        }
    };
    std::thread::scope(|scope| {
        for writer in 0..8 {
            let store = open(&folder);
            scope.spawn(move || (0..10).for_each(|turn| append(&store, writer * 10 + turn)));
        }
    });
    let mut bytes = open(&folder).read("ledger").unwrap().unwrap();
    bytes.sort_unstable();
    assert_eq!(bytes, Vec::from_iter(0..80));
}

#[test]
fn a_poll_tells_a_change_from_none_and_from_a_store_that_has_gone() {
    let folder = TempDir::new().unwrap();
    let store = open(&folder);
    assert_eq!(store.read_if_changed("ledger", None).unwrap(), Polled::Missing);
    let first = store.swap("ledger", None, "1").unwrap().unwrap();
    assert_eq!(store.read_if_changed("ledger", Some(&first)).unwrap(), Polled::Unchanged);
    assert!(store.swap("ledger", Some(&first), "2").unwrap().is_some());
    let polled = store.read_if_changed("ledger", Some(&first)).unwrap();
    assert!(matches!(polled, Polled::Changed(stored) if stored.bytes == "2"));

    std::fs::remove_dir_all(folder.path().join("www")).unwrap();
    assert!(matches!(store.read_if_changed("ledger", None), Err(Error::NoFolder(_))));
    assert!(matches!(store.put("objects/a", vec![1]), Err(Error::NoFolder(_))));
    assert!(!folder.path().join("www").exists());
}

#[test]
fn an_empty_mount_point_is_no_store_until_its_share_is_there() {
    let (folder, share) = (TempDir::new().unwrap(), TempDir::new().unwrap());
    let point = folder.path().join("www");
    std::fs::create_dir(&point).unwrap();
    let store = Store::at(&Address::Folder(point.clone()), &S3Settings::default()).unwrap();
    let outcomes = [
        store.read("ledger").map(drop),
        store.len_of("objects/a").map(drop),
        store.children("").map(drop),
        store.files_under("objects").map(drop),
        store.swap("rules", None, "1").map(drop),
        store.put("objects/a", vec![1]),
        store.delete("objects/a"),
    ];
    assert!(outcomes.iter().all(|it| matches!(it, Err(Error::NoFolder(_)))), "{outcomes:?}");

    open(&share);
    std::fs::remove_dir(&point).unwrap();
    std::fs::rename(share.path().join("www"), &point).unwrap();
    assert_eq!(store.read("ledger").unwrap(), None);
}

#[test]
fn no_name_leads_out_of_the_store() {
    let folder = TempDir::new().unwrap();
    for name in ["../a", "/a", "a//b", "a/../../b", r"..\a", "C:a", ""] {
        assert!(matches!(open(&folder).put(name, vec![1]), Err(Error::Name(_))), "{name}");
    }
}

#[test]
fn racing_writers_of_one_manifest_all_succeed() {
    let (folder, name) = (TempDir::new().unwrap(), "releases/1/release.manifest");
    std::thread::scope(|scope| {
        for _ in 0..4 {
            scope.spawn(|| {
                let store = open(&folder);
                (0..50).for_each(|_| store.put(name, vec![7; 4096]).unwrap());
            });
        }
    });
    assert_eq!(std::fs::read(folder.path().join("www").join(name)).unwrap(), [7; 4096]);
}
