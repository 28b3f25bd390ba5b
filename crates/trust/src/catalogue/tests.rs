//! What releases that share a swarm can and cannot do to each other.

use std::sync::Arc;
use std::time::Duration;

use patchswarm_coding::{Coefficients, encode};

use crate::fixture::{ADMISSION, ORIGINS, PUBLISHER, UPLOADER, identity, rng, terms};
use crate::{
    Amnesty, Block, Catalogue, Chain, ChangeId, Date, Draft, Game, Manifest, Object, Proof,
    ProofError, SignedHeader, TagPage, Terms, Ticket,
};

const DAY_MS: u64 = 24 * 3_600_000;
const MIX: Coefficients = Coefficients([3; 32]);

fn game(product: &str) -> Game {
    Game::new(identity(PUBLISHER).id(), product)
}

fn bytes(content: u8) -> Vec<u8> {
    Vec::from_iter((0..2048_u32).map(|at| (at % 251) as u8 ^ content))
}

fn object(content: u8) -> Object {
    Object::of(&bytes(content))
}

fn under(objects: &[Object], terms: Terms) -> Manifest {
    Manifest::sign_objects(objects, b"", [0; 16], 64, terms, &identity(PUBLISHER)).unwrap()
}

fn games_terms() -> Terms {
    Terms { game: Some(game("kestrel")), ..terms() }
}

fn release(contents: &[u8]) -> Manifest {
    under(&Vec::from_iter(contents.iter().copied().map(object)), games_terms())
}

/// A block of the release's first generation, mixed from these bytes.
fn signed(release: &Manifest, bytes: &[u8]) -> (Block, SignedHeader) {
    let (mut payload, uploader) = (vec![0; 64], identity(UPLOADER));
    encode(bytes, &[MIX], &mut [&mut payload]);
    let (block, header) = Block::sign(release, &uploader, 0, MIX, payload.into());
    let ticket = Ticket::issue(release, &uploader.id(), &identity(ADMISSION)).naming(release);
    (block, header.with_ticket(Arc::new(ticket)))
}

fn true_proof(release: &Manifest, content: u8) -> Proof {
    let (block, header) = signed(release, &[content; 2048]);
    Proof::build(release, &header, &block.payload, &bytes(content)).unwrap().proof().clone()
}

fn dated(release: &Manifest, signed_ms: u64, amnesty: Option<Amnesty>) -> Manifest {
    let mut draft = Draft::new(game("kestrel"), ChangeId([1; 16]));
    draft.keys_mut().amnesties.extend(amnesty);
    release.with_ledger(&draft.sign(&identity(PUBLISHER), signed_ms).unwrap()).0
}

#[test]
fn an_object_keeps_its_number_in_every_release() {
    let (old, new) = (release(&[1, 2, 3]), release(&[4, 3, 1]));
    let catalogue = Catalogue::new(&old).with(&new).unwrap().with(&old).unwrap();
    let numbering = catalogue.numbering(new.id()).unwrap();
    assert_eq!(Vec::from_iter(numbering.numbers()), [3, 2, 0]);
    assert!(catalogue.manifest().objects().eq([1, 2, 3, 4].map(object)));
    assert_eq!(catalogue.number_of(numbering.name(1, 2).unwrap()), Some(2));
    assert_eq!(
        [numbering.name(1, 1), catalogue.number_of(3), catalogue.number_of(2 << 20)],
        [None; 3]
    );
}

#[test]
fn other_terms_make_another_swarm() {
    let (first, usual) = (release(&[1]), games_terms());
    let others = [
        Terms { game: Some(game("osprey")), ..usual.clone() },
        Terms { game: None, ..usual.clone() },
        Terms { open: true, ..usual.clone() },
        Terms { admission: identity(UPLOADER).id(), ..usual.clone() },
        Terms { key_interval: Duration::from_secs(1), ..usual.clone() },
        Terms { origins: usual.origins.iter().rev().cloned().collect(), ..usual.clone() },
    ];
    for terms in others {
        assert!(Catalogue::new(&first).with(&under(&[object(1)], terms)).is_none());
    }
    let (origins, spare_origins) = (usual.origins[..1].to_vec(), vec![usual.origins[1].key]);
    assert_eq!(
        under(&[object(2)], Terms { origins, spare_origins, ..usual }).swarm(),
        first.swarm()
    );
}

#[test]
fn a_proof_holds_in_every_release_of_its_game_and_in_no_other_game() {
    let proof = true_proof(&release(&[1]), 1);
    let faster = Terms { key_interval: Duration::from_secs(1), ..games_terms() };
    assert!(proof.clone().verify(&under(&[object(2)], faster)).is_ok());
    let other = Terms { game: Some(game("osprey")), ..terms() };
    assert_eq!(proof.clone().verify(&under(&[object(1)], other)), Err(ProofError::Signature));
    assert!(proof.verify(&under(&[object(1)], terms())).is_err());
}

#[test]
fn a_proof_whose_ticket_only_one_release_could_check_holds_in_none() {
    let (old, new) = (release(&[1]), release(&[2, 1]));
    let ticket = Ticket::issue(&old, &identity(UPLOADER).id(), &identity(ADMISSION));
    let proof = Proof { ticket, ..true_proof(&old, 1) };
    assert_eq!([old, new].map(|it| proof.clone().verify(&it).err()), [Some(ProofError::Ticket); 2]);
}

#[test]
fn no_later_release_turns_a_good_block_against_its_signer() {
    let (block, header) = signed(&release(&[1]), &bytes(1));
    let shorter = Object { len: 2047, ..object(1) };
    for later in [release(&[2]), under(&[shorter], games_terms())] {
        assert!(block.verify(&later, &header.signer()).is_err());
        let framed = Proof::at_column(&later, &header, &block.payload, &bytes(2), 0).unwrap();
        for object in [later.object(0), Some(object(1)), None] {
            assert!(Proof { object, ..framed.clone() }.verify(&later).is_err());
        }
    }
}

#[test]
fn masks_go_by_the_object_and_not_by_its_place() {
    let (old, new) = (release(&[1, 2]), release(&[2, 1]));
    let key = Chain::new(&old, 0, 1, &mut rng(0)).key(1).expand(&old);
    // Zeros have tags of zero, so these pages are the bare masks.
    let page = |release, generation| {
        TagPage::issue(release, &identity(ORIGINS[0]), &key, generation, &[0; 2048])
            .signed()
            .clone()
    };
    let (first, moved, other) = (page(&old, 0), page(&new, 1), page(&new, 0));
    assert_eq!(
        (first.masked, first.tripwires, first.signature),
        (moved.masked, moved.tripwires, moved.signature)
    );
    assert!(first.masked != other.masked && first.tripwires != other.tripwires);
    assert!(first.verify(&new).is_err() && moved.verify(&new).is_ok());
}

#[test]
fn a_date_is_signed_and_the_ledger_judges_it() {
    let (game, then) = (release(&[1]), 1000 * DAY_MS);
    let proof = true_proof(&dated(&game, then, None), 1);
    let verdict = |ms, amnesty| proof.clone().verify(&dated(&game, ms, amnesty)).map(drop);
    let since = |from_ms| Some(Amnesty { from_ms, until_ms: then + 9 });
    assert_eq!(
        [verdict(then + 90 * DAY_MS, None), verdict(then + 9, since(then + 1))],
        [Ok(()); 2]
    );
    assert_eq!(verdict(then + 9, since(then)), Err(ProofError::Void));

    let mut redated = proof.clone();
    redated.signature.date = Some(Date(then + 9));
    assert_eq!(redated.verify(&game), Err(ProofError::Signature));
}

/// The release under the last of the ledgers that were signed on these days.
fn changed_on(release: &Manifest, days: &[u64]) -> Manifest {
    let mut last = None;
    for (change, day) in (1..).zip(days) {
        let first = || Draft::new(game("kestrel"), ChangeId([change; 16]));
        let draft = last.as_ref().map_or_else(first, |it| Draft::after(it, ChangeId([change; 16])));
        last = Some(draft.sign(&identity(PUBLISHER), day * DAY_MS).unwrap());
    }
    release.with_ledger(&last.unwrap()).0
}

#[test]
fn a_proof_lapses_only_sixty_days_after_its_block_could_last_be_sent() {
    let game = release(&[1]);
    let proof = true_proof(&changed_on(&game, &[1000]), 1);
    let verdict = |days| proof.clone().verify(&changed_on(&game, days)).map(drop);
    assert_eq!(verdict(&[1000, 1031, 1091]), Err(ProofError::Void));
    assert_eq!(verdict(&[1000, 1031, 1090]), Ok(()));
    // Its block may have been sent just before the last change, as the date was never left behind until then.
    assert_eq!([verdict(&[1000, 2000]), verdict(&[1000, 1030, 2000])], [Ok(()); 2]);
    // A polluter chose the date, in a launch with no ledger.
    assert_eq!(verdict(&[2000]), Ok(()));
    assert_eq!(verdict(&[2000, 2060]), Err(ProofError::Void));
}

#[test]
fn a_proof_from_before_the_first_ledger_stands_until_an_amnesty() {
    let (game, now) = (release(&[1]), 1000 * DAY_MS);
    let verdict = |amnesty| true_proof(&game, 1).verify(&dated(&game, now, amnesty)).map(drop);
    assert_eq!(verdict(None), Ok(()));
    assert_eq!(verdict(Some(Amnesty { from_ms: 0, until_ms: now })), Err(ProofError::Void));
    assert!(!dated(&game, now, None).takes_block(game.date(), now));
}

#[test]
fn every_block_that_is_taken_leads_to_a_proof_that_is() {
    let now = 1000 * DAY_MS;
    let endless = Amnesty { from_ms: now - 5 * DAY_MS, until_ms: u64::MAX };
    let game = dated(&release(&[1]), now, Some(endless));
    assert!(game.takes_block(game.date(), 0) && !game.takes_proof(Some(Date(u64::MAX)), now));
    for date in
        (0..1100).map(|day| Some(Date(day * DAY_MS))).filter(|it| game.takes_block(*it, now))
    {
        assert!(dated(&game, now, Some(endless)).takes_proof(date, 0));
        assert!(dated(&release(&[1]), now + 59 * DAY_MS, None).takes_proof(date, now));
    }
}
