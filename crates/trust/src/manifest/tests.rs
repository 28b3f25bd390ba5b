use super::body::{BODY_LEN_MAX, take};
use super::*;
use crate::domain::{MANIFEST_LABEL, Message};
use crate::fixture::{KIB, PUBLISHER, Patch, SHAPES, flipped, identity, terms};
use crate::{Entry, EntryKind};

#[test]
fn the_file_hash_is_plain_blake3_at_every_shape() {
    let counts = (1..=17).map(|generations| (generations * 2 * KIB, 64));
    for (size, block_len) in SHAPES.into_iter().chain(counts).chain([(0, 64)]) {
        let Patch { bytes, manifest } = Patch::new(size, block_len);
        assert_eq!(manifest.file_hash().0, *blake3::hash(&bytes).as_bytes(), "{size} bytes");
        assert_eq!(Manifest::from_bytes(&manifest.to_bytes()).unwrap(), manifest);
    }
}

#[test]
fn a_generation_matches_its_own_bytes_whatever_follows_them() {
    for (size, block_len) in SHAPES {
        let patch = Patch::new(size, block_len);
        let (manifest, layout) = (&patch.manifest, patch.manifest.layout());
        for generation in 0..layout.generations() {
            let bytes = &patch.generation(generation)[..layout.file_len(generation)];
            assert!(manifest.matches(generation, bytes));
            assert!(manifest.matches(generation, &[bytes, b"rubbish"].concat()));
            assert!(!manifest.matches(generation, &bytes[..bytes.len() - 1]));
            assert!(!manifest.matches(generation, &flipped(bytes, bytes.len() - 1)));
            assert!(!manifest.matches(generation + 1, bytes));

            let in_pieces = |bytes: &[u8]| {
                manifest.matches_in_pieces(generation, &mut [0; 700], |offset, piece| {
                    let start = (offset - manifest.layout().offset(generation)) as usize;
                    piece.copy_from_slice(&bytes[start..][..piece.len()]);
                    Ok::<(), ()>(())
                })
            };
            assert_eq!(in_pieces(bytes), Ok(true));
            assert_eq!(in_pieces(&flipped(bytes, bytes.len() - 1)), Ok(false));
        }
    }
    assert!(!Patch::new(0, 64).manifest.matches(0, &[]));
}

#[test]
fn no_byte_can_be_changed_dropped_or_added() {
    for size in [0, 1, 5 * KIB] {
        let bytes = Patch::new(size, 64).manifest.to_bytes();
        for at in 0..bytes.len() {
            assert!(Manifest::from_bytes(&flipped(&bytes, at)).is_err(), "byte {at} of {size}");
            assert!(Manifest::from_bytes(&bytes[..at]).is_err());
        }
        for excess in [1, 32] {
            assert!(Manifest::from_bytes(&[&bytes, &[0; 32][..excess]].concat()).is_err());
        }
    }
}

#[test]
fn errors_name_what_is_wrong() {
    let bytes = Patch::typical().manifest.to_bytes();
    let error = |at| Manifest::from_bytes(&flipped(&bytes, at)).unwrap_err();
    assert!(matches!(error(0), ManifestError::NotAManifest));
    assert!(matches!(error(MANIFEST_LABEL.len()), ManifestError::Version(_)));
    assert!(matches!(error(MANIFEST_LABEL.len() + 1), ManifestError::Signature));
    assert!(matches!(error(bytes.len() - 1), ManifestError::Values));
}

#[test]
fn a_good_signature_does_not_excuse_a_body_out_of_range() {
    let publisher = identity(PUBLISHER);
    let read = |size, block_len, terms| {
        let (publisher_id, file_hash) = (publisher.id(), Digest::of(&[]));
        let body = Body {
            version: VERSION,
            publisher: publisher_id,
            size,
            block_len,
            file_hash,
            terms,
            spare_origins: Vec::new(),
        };
        let message = body.message(Salt::default(), FILE, &[]);
        Manifest::from_bytes(&[message.as_bytes(), &publisher.sign(&message).0].concat())
    };
    assert!(read(0, 64, terms()).is_ok());
    assert!(matches!(read(0, 0, terms()), Err(ManifestError::Layout(_))));
    assert!(matches!(read(u64::MAX, 64, terms()), Err(ManifestError::Layout(_))));
    assert!(matches!(read(1, 64, terms()), Err(ManifestError::Malformed)));
    let no_origins = Terms { origins: Vec::new(), ..terms() };
    assert!(matches!(read(0, 64, no_origins), Err(ManifestError::Terms(_))));
}

#[test]
fn a_patch_that_shrank_or_grew_is_not_published() {
    let layout = Layout::new(5000, 64).unwrap();
    for len in [0, 4999, 5001] {
        let result = Manifest::publish(
            io::repeat(7).take(len),
            layout.clone(),
            terms(),
            &identity(PUBLISHER),
        );
        assert!(matches!(result, Err(ManifestError::SizeChanged(5000))));
    }
}

/// Validly signed, whatever it lists. A path that ends in `>` stands for a folder.
fn folder_manifest(paths: &[&str], len: u64) -> Vec<u8> {
    let entry = |path: &&str| match path.strip_suffix('>') {
        Some(folder) => Entry { path: folder.into(), kind: EntryKind::Folder },
        None => Entry { path: (*path).into(), kind: EntryKind::File { len, executable: true } },
    };
    let (signer, file_hash) = (identity(PUBLISHER), Digest::of(&[]));
    let (version, publisher) = (VERSION, signer.id());
    let body = Body {
        version,
        publisher,
        size: 0,
        block_len: 64,
        file_hash,
        terms: terms(),
        spare_origins: Vec::new(),
    };
    let entries: Vec<_> = paths.iter().map(entry).collect();
    let message = body.message(Salt::default(), FOLDER, &postcard::to_stdvec(&entries).unwrap());
    [message.as_bytes(), &signer.sign(&message).0].concat()
}

#[test]
fn the_signature_covers_the_listing() {
    let bytes = folder_manifest(&["bin>", "bin/game", "saves>"], 0);
    assert_eq!(Manifest::from_bytes(&bytes).unwrap().listing().unwrap().entries().len(), 3);
    for at in 0..bytes.len() {
        assert!(Manifest::from_bytes(&flipped(&bytes, at)).is_err(), "byte {at}");
        assert!(Manifest::from_bytes(&bytes[..at]).is_err());
    }
}

#[test]
fn a_good_signature_does_not_excuse_a_hostile_listing() {
    let long = "x".repeat(256);
    let alone = [
        "",
        ".",
        "..",
        "/etc",
        "..\\x",
        "\\\\host\\share",
        "C:",
        "C:x",
        "a:stream",
        "a\0",
        "a\n",
        "NUL",
        "nul.txt",
        "Con .tar.gz",
        "com1",
        "LPT²",
        "CONIN$",
        "a.",
        "a ",
        ".. ",
        "a*",
        "PROGRA~1",
        ".\u{200c}.",
        "unlisted/a",
        &long,
    ];
    let together: [&[&str]; 11] = [
        &["..>", "../x"],
        &["a>", "a/..>", "a/../..>", "a/../../x"],
        &[">", "/x"],
        &["a>", "a/"],
        &["a", "a/under-a-file"],
        &["a", "a"],
        &["A", "a"],
        &["Data>", "data"],
        &["e\u{301}", "é"],
        &["k", "\u{212a}"],
        &["b", "a"],
    ];
    for paths in alone.iter().map(std::slice::from_ref).chain(together) {
        let error = Manifest::from_bytes(&folder_manifest(paths, 0)).unwrap_err();
        assert!(matches!(error, ManifestError::Listing(ListingError::Path { .. })), "{paths:?}");
    }
    let error = Manifest::from_bytes(&folder_manifest(&["a"], 1)).unwrap_err();
    assert!(matches!(error, ManifestError::Listing(ListingError::Size)));
}

#[test]
fn a_body_longer_than_any_true_one_is_not_decoded() {
    let mut bytes = crate::fixture::Patch::typical().manifest.to_bytes();
    let (mut body, _) = take::<Body>(&bytes[MANIFEST_LABEL.len()..]).unwrap();
    body.terms.mirrors = vec![String::new(); BODY_LEN_MAX];
    bytes.truncate(MANIFEST_LABEL.len());
    let bytes = postcard::to_extend(&(body, [[0u8; 32]; 2]), bytes).unwrap();
    // Had it been decoded, its signature would have been found wrong.
    assert!(matches!(Manifest::from_bytes(&bytes), Err(ManifestError::Malformed)));
}

#[test]
fn another_salt_gives_another_id() {
    let id = |salt| {
        let (layout, publisher) = (Layout::new(1, 64).unwrap(), identity(PUBLISHER));
        Manifest::sign(&[0][..], PatchKind::File, salt, layout, terms(), &publisher).unwrap().id()
    };
    assert_eq!(id([1; 16]), id([1; 16]));
    assert_ne!(id([1; 16]), id([2; 16]));
}

/// Reads the manifest of an empty patch, validly signed with this version and these last fields.
fn read_with(version: u8, after_body: impl serde::Serialize) -> Result<Manifest, ManifestError> {
    let bytes = Patch::new(0, 64).manifest.to_bytes();
    let body = Body { version, ..take(&bytes[MANIFEST_LABEL.len()..]).unwrap().0 };
    let message = Message::manifest(&postcard::to_stdvec(&(body, after_body)).unwrap());
    Manifest::from_bytes(&[message.as_bytes(), &identity(PUBLISHER).sign(&message).0].concat())
}

#[test]
fn an_unknown_addition_or_kind_asks_for_a_newer_program() {
    let read = |additions: Additions, kind: u8, contents: &[u8]| {
        read_with(VERSION, (Salt::default(), additions, kind, contents))
    };
    assert!(read(vec![], FILE, b"").is_ok());
    assert!(matches!(read(vec![(1, b"new")], FILE, b""), Err(ManifestError::Newer)));
    assert!(matches!(read(vec![], OBJECTS_IN_FOLDERS + 1, b"new"), Err(ManifestError::Newer)));
    assert!(matches!(read(vec![], FILE, b"excess"), Err(ManifestError::Malformed)));
    assert!(matches!(read(vec![], FOLDER, b"\0excess"), Err(ManifestError::Malformed)));
}

#[test]
fn a_deadline_is_signed_with_the_manifest_and_the_latest_statement_replaces_it() {
    let due = |due_ms| Some(crate::Deadline { set_ms: 1, due_ms });
    let (terms, key) = (Terms { deadline: due(7), ..terms() }, identity(PUBLISHER));
    let signed = Manifest::publish(&[][..], Layout::new(0, 64).unwrap(), terms, &key).unwrap();
    let manifest = Manifest::from_bytes(&signed.to_bytes()).unwrap();
    assert_eq!(manifest.terms().deadline, due(7));

    let say =
        |key, serial, due| Statement::issue(&manifest, key, crate::Change::notice(serial, &due));
    let (moved, ended, stranger) = (say(&key, 1, due(9)), say(&key, 2, None), identity(99));
    assert_eq!(manifest.amended_by_any([&moved]).terms().deadline, due(9));
    assert_eq!(manifest.amended_by_any([&ended, &moved]).terms().deadline, None);
    assert_eq!(manifest.amended_by_any([&say(&stranger, 3, None)]).terms().deadline, due(7));
}

#[test]
fn formats_1_to_3_open_and_have_no_current_statement() {
    let folders = vec![Entry { path: "a".into(), kind: EntryKind::Folder }];
    let old = [read_with(1, ()), read_with(2, &folders), read_with(3, &b"index"[..])];
    let [file, folder, release] = old.map(Result::unwrap);
    assert!(file.listing().is_none() && file.index().is_none());
    assert_eq!(folder.listing().unwrap().entries(), folders);
    assert_eq!(release.index(), Some(&b"index"[..]));
    assert!(![file, folder, release].iter().any(Manifest::has_current_statement));
    assert!(Patch::typical().manifest.has_current_statement());
}

#[test]
fn each_object_matches_by_its_plain_hash_and_only_in_its_own_place() {
    let patch = Patch::of_objects();
    let manifest = Manifest::from_bytes(&patch.manifest.to_bytes()).unwrap();
    assert_eq!(manifest.index(), Some(&b"index"[..]));
    assert_eq!(
        manifest.layout().size(),
        manifest.objects().map(|it| u64::from(it.len)).sum::<u64>()
    );
    for (generation, object) in (0..).zip(manifest.objects()) {
        let bytes = &patch.generation(generation)[..object.len as usize];
        let hash = blake3::hash(bytes).to_hex();
        assert_eq!(object.path(), format!("{}/{hash}", &hash[..2]));
        let is_it = |&it: &u32| crate::Generation::check(&manifest, it, bytes.to_vec()).is_some();
        assert_eq!(Vec::from_iter((0..6).filter(is_it)), [generation]);
    }
}

#[test]
fn objects_that_are_empty_too_long_or_repeated_are_refused() {
    let refusal = |lens: &[u32], block_len| {
        let objects = Vec::from_iter(lens.iter().map(|&len| Object { len, hash: Digest([1; 32]) }));
        Layout::of_objects(&objects, block_len).err()
    };
    assert_eq!(refusal(&[2048], 64), None);
    assert_eq!(refusal(&[2049], 64), Some(LayoutError::ObjectLen(2049)));
    assert_eq!(refusal(&[0], 64), Some(LayoutError::ObjectLen(0)));
    assert_eq!(refusal(&[17 << 20], 1 << 20), Some(LayoutError::ObjectLen(17 << 20)));
    assert_eq!(refusal(&[1, 1], 64), Some(LayoutError::RepeatedObject(Digest([1; 32]))));
    let longer = [Patch::of_objects().manifest.to_bytes(), vec![0; 32]].concat();
    assert!(matches!(Manifest::from_bytes(&longer), Err(ManifestError::Malformed)));
}
