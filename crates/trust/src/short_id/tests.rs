use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::fixture::{ORIGINS, Patch, STRANGER, alterations, identity};
use crate::{Digest, LogId, Register, ShortPage, ShortSet};

fn key(number: u32) -> PeerId {
    PeerId(Digest::of(&number.to_le_bytes()).0)
}

#[test]
fn only_the_named_origin_can_sign_a_page() {
    let Patch { manifest, .. } = Patch::typical();
    let ids = ShortIds::of(&[key(1), key(2)], &mut ChaCha8Rng::seed_from_u64(1));
    let place = (LogId { origin: 0, run: [7; 8] }, 3);
    let issue = |signer| ShortPage::issue(&manifest, &identity(signer), place, ids.clone());
    assert_eq!(issue(ORIGINS[0]).verify(&manifest), Ok(()));
    for page in alterations(&issue(ORIGINS[0])).into_iter().chain([ORIGINS[1], STRANGER].map(issue))
    {
        assert!(page.verify(&manifest).is_err(), "{page:?}");
    }
}

#[test]
fn ids_are_whole_and_in_order_and_not_too_many() {
    let of = |count| {
        ShortIds::of(&Vec::from_iter((0..count as u32).map(key)), &mut ChaCha8Rng::seed_from_u64(1))
    };
    let counts = [0, 1, SHORT_IDS_MAX, SHORT_IDS_MAX + 1];
    assert_eq!(counts.map(|count| of(count).is_well_formed()), [false, true, true, false]);
    for bytes in [vec![1; 9], vec![1; 16], [[2; 8], [1; 8]].concat()] {
        assert!(!ShortIds { ids: bytes.into(), ..of(1) }.is_well_formed());
    }
}

/// Each culprit's key is an honest one's but for its last bit.
#[test]
fn a_quarter_of_a_million_look_alikes_shut_out_none_of_a_million_honest_keys() {
    let look_alike = |number| {
        let mut key = key(number);
        key.0[31] ^= 1;
        key
    };
    let culprits = Vec::from_iter((0..250_000).map(look_alike));
    let (mut set, mut rng) = (ShortSet::new(&Register::default()), ChaCha8Rng::seed_from_u64(1));
    assert!(culprits.chunks(SHORT_IDS_MAX).all(|page| set.insert(&ShortIds::of(page, &mut rng))));
    assert!(culprits.iter().all(|culprit| set.ids_of(culprit).len() == 1));
    assert!((0..1_000_000).all(|number| set.ids_of(&key(number)).is_empty()));
}

#[test]
fn sets_that_share_a_register_learn_nothing_from_each_other() {
    let register = Register::default();
    let [mut ours, mut theirs] = [(); 2].map(|()| ShortSet::new(&register));
    let page = ShortIds::of(&[key(1)], &mut ChaCha8Rng::seed_from_u64(1));
    let id = page.find(&key(1)).unwrap();
    assert!(theirs.insert(&page) && theirs.solve(key(1)) == [id]);
    assert!(!ours.contains(&id) && ours.solve(key(1)).is_empty());
    assert!(ours.insert(&page) && !ours.insert(&page) && ours.contains(&id));
    assert_eq!([ours.key_of(&id), theirs.key_of(&id)], [None, Some(key(1))]);
}
