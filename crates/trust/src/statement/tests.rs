use super::*;
use crate::Manifest;
use crate::fixture::{ADMISSION, ORIGINS, PUBLISHER, Patch, STRANGER, alterations, identity};
use crate::{Chain, Digest, NoncePath, ORIGINS_MAX, Stamp};

fn servers(serial: u64, origins: usize) -> Change {
    let origins = (0..origins).map(|index| format!("host-{serial}:{index}")).collect();
    Change::Servers { serial, origins, mirrors: vec![format!("https://cdn.example/{serial}")] }
}

fn withdrawal(reason: &str) -> Change {
    Change::Withdrawal { reason: reason.into() }
}

fn signed(manifest: &Manifest, change: Change) -> Statement {
    Statement::issue(manifest, &identity(PUBLISHER), change)
}

/// What a peer holds after each way of delivering all of these, with one of them replayed last.
fn outcomes(manifest: &Manifest, left: &[Statement], replayed: &[Statement]) -> Vec<Manifest> {
    if left.is_empty() {
        return replayed.iter().map(|statement| manifest.amended(statement).unwrap()).collect();
    }
    let starting_with = |first: usize| {
        let mut left = left.to_vec();
        outcomes(&manifest.amended(&left.remove(first)).unwrap(), &left, replayed)
    };
    (0..left.len()).flat_map(starting_with).collect()
}

#[test]
fn every_order_of_delivery_ends_in_the_same_servers() {
    let Patch { manifest, .. } = Patch::typical();
    let changes = [servers(1, 2), servers(2, 5), servers(3, 3), servers(3, 4)];
    let all = changes.map(|change| signed(&manifest, change));
    let ends = outcomes(&manifest, &all, &all);
    assert_eq!(ends.len(), 24 * 4);
    assert!(ends.iter().all(|end| *end == ends[0] && end.id() == manifest.id()));
    assert_eq!(ends[0].terms().origins[1].address, "host-3:1");
    assert_eq!(ends[0].terms().origins[1].key, identity(ORIGINS[1]).id());
    assert_eq!(ends[0].terms().mirrors, ["https://cdn.example/3"]);
}

#[test]
fn every_order_of_delivery_with_a_withdrawal_in_it_ends_withdrawn() {
    let Patch { manifest, .. } = Patch::typical();
    let changes = [servers(1, 2), withdrawal("it crashes"), servers(2, 3), servers(u64::MAX, 4)];
    let all = changes.map(|change| signed(&manifest, change));
    assert!(outcomes(&manifest, &all, &all).iter().all(|it| it.withdrawal() == Some("it crashes")));
}

#[test]
fn a_withdrawal_leaves_the_last_servers_in_force_also_in_its_file() {
    let Patch { manifest, .. } = Patch::typical();
    let all = [servers(1, 2), withdrawal("no"), servers(2, 3)].map(|it| signed(&manifest, it));
    for end in outcomes(&manifest, &all, &all) {
        let file = Statement::from_file(&Statement::to_file(end.statements())).unwrap();
        let read = manifest.amended_by_any(&file);
        assert_eq!(read.withdrawal(), Some("no"));
        assert_eq!(read.terms().origins[2].address, "host-2:2");
    }
}

#[test]
fn a_file_that_no_statement_could_fill_is_not_decoded() {
    let Patch { manifest, .. } = Patch::typical();
    let mirrors = vec![String::new(); Statement::LEN_MAX];
    let huge = signed(&manifest, Change::Servers { serial: 1, origins: Vec::new(), mirrors });
    assert_eq!(Statement::from_file(&Statement::to_file([&huge])), Err(StatementError::Malformed));
}

#[test]
fn only_the_publisher_can_make_one_and_only_for_this_patch() {
    let patch = Patch::typical();
    for change in [servers(1, 3), withdrawal("no")] {
        let real = signed(&patch.manifest, change.clone());
        assert_eq!(Statement::from_file(&Statement::to_file([&real])), Ok(vec![real.clone()]));
        assert_eq!(patch.twin().manifest.amended(&real), Err(StatementError::Signature));
        let forge = |name| Statement::issue(&patch.manifest, &identity(name), change.clone());
        let forged = [ORIGINS[0], ADMISSION, STRANGER].map(forge);
        for statement in alterations(&real).into_iter().chain(forged) {
            assert_eq!(patch.manifest.amended(&statement), Err(StatementError::Signature));
        }
    }
}

#[test]
fn even_the_publishers_must_be_within_limits() {
    let Patch { manifest, .. } = Patch::typical();
    let accepts = |change| manifest.amended(&signed(&manifest, change)).is_ok();
    assert!(accepts(servers(1, ORIGINS_MAX)) && accepts(withdrawal("")));
    let no_port = Change::Servers { serial: 1, origins: vec!["a".into(); 2], mirrors: Vec::new() };
    let long = withdrawal(&"x".repeat(501));
    for bad in [servers(1, 1), servers(1, ORIGINS_MAX + 1), no_port, long, withdrawal("\x1b[2J")] {
        assert!(!accepts(bad.clone()), "{bad:?}");
    }
}

/// Or an honest forwarder of that stamp would be blamed for it.
#[test]
fn an_added_origins_stamp_is_good_to_a_peer_that_has_not_heard_of_it() {
    let patch = Patch::typical();
    let (manifest, nonce) = (&patch.manifest, Digest([1; 32]));
    let added = manifest.spare_origin(&identity(PUBLISHER), 2).unwrap();
    let amended = manifest.amended(&signed(manifest, servers(1, 3))).unwrap();
    assert_eq!(amended.terms().origins[2].key, added.id());

    let chain = Chain::new(&amended, 2, 4, &mut crate::fixture::rng(0)).id();
    let stamp = Stamp::issue(&amended, &added, chain, 1, nonce, 0, 0);
    assert!(stamp.verify(manifest, &nonce, &NoncePath::default()).is_ok());
    assert_eq!(manifest.origin_index(&added.id()), Some(2));
    assert!(manifest.spare_origin(&identity(STRANGER), 2).is_none());
    assert!(manifest.spare_origin(&identity(PUBLISHER), 1).is_none());
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Words<const KIND: u32>(String);

impl<const KIND: u32> Notice for Words<KIND> {
    const KIND: u32 = KIND;
}

fn words<const KIND: u32>(serial: u64, text: &str) -> Change {
    Change::notice(serial, &Words::<KIND>(text.into()))
}

#[test]
fn every_order_of_delivery_ends_in_the_best_of_each_kind() {
    let Patch { manifest, .. } = Patch::typical();
    let changes = [
        withdrawal("no"),
        words::<2>(300, "new"),
        servers(3, 2),
        words::<3>(2, "other"),
        words::<2>(4, "old"),
    ];
    let all = changes.map(|change| signed(&manifest, change));
    for end in outcomes(&manifest, &all, &all) {
        assert!(end.statements().eq(&all[..4]));
        assert_eq!(end.notice(), Some(Words::<2>("new".into())));
        assert_eq!(end.notice::<Words<1>>(), None);
        assert_eq!((end.withdrawal(), end.next_serial(7)), (Some("no"), 301));
    }
}

#[test]
fn a_notice_that_is_forged_too_long_or_of_a_later_kind_is_not_held() {
    let Patch { manifest, .. } = Patch::typical();
    let forged = Statement::issue(&manifest, &identity(STRANGER), words::<1>(1, ""));
    assert_eq!(manifest.amended(&forged), Err(StatementError::Signature));
    let long = signed(&manifest, words::<1>(1, &"x".repeat(NOTICE_LEN_MAX)));
    assert_eq!(manifest.amended(&long), Err(StatementError::TooLong));
    assert_eq!(manifest.amended(&signed(&manifest, words::<99>(1, ""))), Ok(manifest));
}
