//! Spells out `docs/spec/formats.md` byte by byte, without the crate's own helpers. A failure here means
//! that a format has changed, so the document and the manifest's version must change with it.

use std::sync::Arc;
use std::time::Duration;

use ed25519_dalek::{Signer, SigningKey};
use patchswarm_coding::{Coefficients, field};
use patchswarm_trust::{
    Amnesty, Block, Chain, Change, ChangeId, ChannelFile, ChannelState, Deadline, Digest, Draft,
    EarlierChannel, Game, GameGrant, Grant, GrantedKey, Hint, Identity, Imported, KeyRole, Keys,
    Layout, Ledger, Manifest, NamedStore, NonceBatch, OpenPush, Origin, PatchId, PeerId, Proof,
    ReleaseEntry, RosterOrigin, Servers, Stamp, Statement, TagPage, Terms, Ticket, UnlockKey,
    Unlocking, WayBack,
};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

/// One key plays every part but the uploader's, since an origin cannot be accused.
const SEED: [u8; 32] = [7; 32];
const UPLOADER_SEED: [u8; 32] = [8; 32];

/// Two generations of two chunks.
fn patch() -> Vec<u8> {
    (0..4096).map(|at| (at % 251) as u8).collect()
}

fn identity() -> Identity {
    Identity::from_bytes(&SEED)
}

fn manifest() -> Manifest {
    let terms = Terms {
        origins: vec![Origin { key: identity().id(), address: "host:1".into() }],
        mirrors: vec!["http://cdn/a".into()],
        admission: identity().id(),
        open: true,
        key_interval: Duration::from_secs(5),
        max_skew: Duration::from_millis(500),
        deadline: None,
        game: None,
        spare_origins: Vec::new(),
    };
    Manifest::publish(&patch()[..], Layout::new(4096, 64).unwrap(), terms, &identity()).unwrap()
}

fn chain() -> Chain {
    Chain::new(&manifest(), 0, 2, &mut ChaCha8Rng::seed_from_u64(0))
}

fn sign(parts: &[&[u8]]) -> [u8; 64] {
    SigningKey::from_bytes(&SEED).sign(&parts.concat()).to_bytes()
}

fn derive<const N: usize>(purpose: &str, parts: &[&[u8]]) -> [u8; N] {
    let mut hasher = blake3::Hasher::new_derive_key(&format!("patchswarm 1 {purpose}"));
    let mut output = [0; N];
    hasher.update(&parts.concat()).finalize_xof().fill(&mut output);
    output
}

fn subtree_value(offset: usize, len: usize) -> [u8; 32] {
    use blake3::hazmat::HasherExt;
    let bytes = &patch()[offset..][..len];
    blake3::Hasher::new().set_input_offset(offset as u64).update(bytes).finalize_non_root()
}

fn wire(value: &impl serde::Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).unwrap()
}

#[test]
fn manifest_file() {
    let key = identity().id().0;
    let spare = |index: u8| {
        let seed =
            derive("spare origin", &[&SEED, &key, blake3::hash(&patch()).as_bytes(), &[index]]);
        SigningKey::from_bytes(&seed).verifying_key().to_bytes()
    };
    let signed = [
        &b"patchswarm manifest\n\x04"[..],
        &key,
        &[0x80, 0x20, 64],
        blake3::hash(&patch()).as_bytes(),
        &[1],
        &key,
        b"\x06host:1",
        b"\x01\x0chttp://cdn/a",
        &key,
        &[1, 5, 0, 0, 0x80, 0xca, 0xb5, 0xee, 0x01],
        &[15],
        (1..16).map(spare).collect::<Vec<_>>().as_flattened(),
        &[0; 16],
        &[0, 1, 0],
    ]
    .concat();
    let values = [subtree_value(0, 2048), subtree_value(2048, 2048)];
    assert_eq!(
        manifest().to_bytes(),
        [&signed[..], &sign(&[&signed]), values.as_flattened()].concat()
    );
    assert_eq!(manifest().id().0, derive("patch id", &[&signed]));
}

#[test]
fn ticket() {
    let (manifest, key) = (manifest(), identity().id());
    for (bit, word) in [(0, ""), (1, "seeder:")] {
        let ticket = Ticket::issue_as(&manifest, &key, &identity(), bit == 1);
        let signature = sign(&[b"patchswarm ticket\n", &manifest.id().0, &key.0, &[bit]]);
        assert_eq!(wire(&ticket), [&key.0[..], &[bit], &signature].concat());
        assert_eq!(
            ticket.to_string(),
            format!("patchswarm-ticket:{word}{key}:{}", hex::encode(signature))
        );
    }
}

#[test]
fn ticket_for_all_releases() {
    let (key, peer) = (identity().id(), Identity::from_bytes(&UPLOADER_SEED).id());
    let ticket = Ticket::grant(&manifest(), &peer, &identity(), Grant::SeederOfAll);
    let signature = sign(&[b"patchswarm studio ticket\n", &key.0, &peer.0, &[2]]);
    assert_eq!(wire(&ticket), [&key.0[..], &[2], &signature].concat());
    let text = format!("patchswarm-ticket:seeder-of-all:{key}:{}", hex::encode(signature));
    assert_eq!(ticket.to_string(), text);
}

#[test]
fn block_and_proof() {
    let (manifest, vector, payload) = (manifest(), [3; 32], [9; 64]);
    let uploader = Identity::from_bytes(&UPLOADER_SEED);
    let mixes = [vector, [4; 32]].map(|it| (Coefficients(it), payload.to_vec().into()));
    let (block, signed_header) = Block::sign_all(&manifest, (&uploader, None), 1, mixes).remove(0);
    let hash = blake3::hash(&payload);
    let [leaf, sibling]: [[u8; 32]; _] =
        [vector, [4; 32]].map(|it| derive("block leaf", &[&it, hash.as_bytes(), &[1, 0, 0, 0]]));
    let root: [u8; 32] = derive("block node", &[&leaf.min(sibling), &leaf.max(sibling)]);
    let signed = [&b"patchswarm block\n"[..], &manifest.id().0, &root];
    let signature = SigningKey::from_bytes(&UPLOADER_SEED).sign(&signed.concat()).to_bytes();
    let header = [&[1][..], &vector, &signature, &[1], &sibling].concat();
    assert_eq!(wire(&block), [&header[..], &[0, 64], &payload].concat());

    let ticket = Ticket::issue(&manifest, &uploader.id(), &identity());
    let signed_header = signed_header.with_ticket(Arc::new(ticket.clone()));
    let conviction = Proof::build(&manifest, &signed_header, &payload, &patch()[2048..]).unwrap();
    let file = [
        &b"patchswarm proof 1\n"[..],
        &uploader.id().0,
        &wire(&ticket),
        &header,
        &[0],
        &[&[64][..], &payload, &[0]].concat(),
        &[&[0x80, 0x08][..], &patch()[2048..3072], &[1], &subtree_value(3072, 1024)].concat(),
    ];
    assert_eq!(conviction.proof().to_bytes(), file.concat());

    let ticket = Ticket::grant(&manifest, &uploader.id(), &identity(), Grant::SeederOfAll);
    let body = [file[1], &wire(&ticket), &file[3..].concat()].concat();
    let second = [&b"patchswarm proof 2\n"[..], &body].concat();
    let conviction = Proof::from_bytes(&second).unwrap().verify(&manifest).unwrap();
    assert_eq!(conviction.proof().to_bytes(), second);
    assert!(Proof::from_bytes(&[file[0], &body].concat()).is_err());
}

/// A release of a game, whose second object is the patch's first 2 KiB.
fn release_of_a_game() -> Manifest {
    let terms = Terms {
        game: Some(patchswarm_trust::Game::new(identity().id(), "kestrel")),
        ..manifest().terms().clone()
    };
    let objects = [&patch()[..7], &patch()[..2048]].map(patchswarm_trust::Object::of);
    Manifest::sign_objects(&objects, b"", [0; 16], 64, terms, &identity()).unwrap()
}

#[test]
fn a_games_swarm() {
    let (manifest, key, uploader) =
        (release_of_a_game(), identity().id().0, Identity::from_bytes(&UPLOADER_SEED));
    let game: [u8; 32] = derive("game id", &[&key, b"kestrel"]);
    let times = wire(&(Duration::from_secs(5), Duration::from_millis(500)));
    assert_eq!(
        manifest.swarm().0,
        derive("swarm id", &[&game, &[1], &key, &key, &[1], &times, &[64]])
    );

    let (vector, payload, hash) = ([3; 32], [9; 64], blake3::hash(&patch()[..2048]));
    let subject = [&hash.as_bytes()[..], &2048_u32.to_le_bytes(), &64_u32.to_le_bytes()].concat();
    let leaf: [u8; 32] =
        derive("block leaf", &[&vector, blake3::hash(&payload).as_bytes(), &subject]);
    let signed = [&b"patchswarm object block\n"[..], &game, &leaf, &5_u64.to_le_bytes()];
    let signature = SigningKey::from_bytes(&UPLOADER_SEED).sign(&signed.concat()).to_bytes();
    let (signer, mixes) = (
        (&uploader, Some(patchswarm_trust::Date(5))),
        [(Coefficients(vector), payload.to_vec().into())],
    );
    let (block, header) = Block::sign_all(&manifest, signer, 1, mixes).remove(0);
    let batch = [&signature[..], &[0, 1, 5]].concat();
    assert_eq!(wire(&block), [&[1][..], &vector, &batch, &[64], &payload].concat());

    let plain = Ticket::issue(&manifest, &uploader.id(), &identity());
    let ticket = plain.clone().naming(&manifest);
    assert_eq!(
        wire(&ticket),
        [&key[..], &[4], &manifest.id().0, &[0], &plain.signature.0].concat()
    );
    assert_eq!(ticket.to_string().parse::<Ticket>().unwrap(), ticket);

    let conviction =
        Proof::build(&manifest, &header.with_ticket(Arc::new(ticket.clone())), &payload, &patch())
            .unwrap();
    let file = [
        &b"patchswarm proof 4\n"[..],
        &uploader.id().0,
        &wire(&ticket),
        &[1, 1, 0x80, 0x10],
        hash.as_bytes(),
        &vector,
        &batch,
        &[0],
        &[&[64][..], &payload, &[0]].concat(),
        &[&[0x80, 0x08][..], &patch()[..1024], &[1], &subtree_value(1024, 1024)].concat(),
    ];
    assert_eq!(conviction.proof().to_bytes(), file.concat());
    assert_eq!(&Proof::from_bytes(&file.concat()).unwrap(), conviction.proof());
}

#[test]
fn key_chain() {
    let (patch, chain) = (manifest().id().0, chain());
    let second = chain.key(2).release();
    let first: [u8; 32] = derive("chain step", &[&patch, &[0], &[2, 0, 0, 0], &second.secret]);
    let anchor: [u8; 16] = derive("chain step", &[&patch, &[0], &[1, 0, 0, 0], &first]);
    assert_eq!(wire(&chain.key(1).release()), [&[0][..], &anchor, &[1], &first].concat());
}

#[test]
fn tag_page() {
    let (manifest, key, generation) = (manifest(), chain().key(2), &patch()[2048..]);
    let (patch, anchor) = (manifest.id().0, key.chain().anchor);
    let material = [&patch[..], &[0], &anchor, &[2, 0, 0, 0], &key.release().secret];
    let a: [u8; 8] = derive("mac matrix a", &material);
    let m: [u8; 4096] = derive("mac matrix m", &material);
    let mut masked = [0; 256];
    let mut masks = blake3::Hasher::new_keyed(&derive("mask key", &material));
    masks.update(&[1, 0, 0, 0]).finalize_xof().fill(&mut masked);
    let mac = |a: &[u8], m: &[u8], source: usize, t: usize| {
        (0..64 * a.len()).fold(0, |sum, n| {
            let (k, j) = (n / 64, n % 64);
            let y = generation[1024 * (j / 32) + 32 * source + j % 32];
            sum ^ field::mul(m[64 * a.len() * t + n], field::mul(a[k], y))
        })
    };
    masked.iter_mut().enumerate().for_each(|(at, byte)| *byte ^= mac(&a, &m, at / 8, at % 8));

    let mut tripwires = [0; 192];
    for number in 0..3 {
        let secret: [u8; 32] = derive("tripwire", &[&material.concat(), &[number]]);
        let a: [u8; 2] = derive("mac matrix a", &[&secret]);
        let m: [u8; 256] = derive("mac matrix m", &[&secret]);
        let masks: [u8; 64] = derive("tripwire masks", &[&secret, &[1, 0, 0, 0]]);
        for (at, mask) in masks.into_iter().enumerate() {
            let (source, t) = (at / 2, at % 2);
            tripwires[6 * source + 2 * usize::from(number) + t] = mask ^ mac(&a, &m, source, t);
        }
        let place = [2, 0, 0, 0, number];
        let signature = sign(&[b"patchswarm tripwire\n", &patch, &[0], &anchor, &place, &secret]);
        let expected = [&[0][..], &anchor, &[2, number], &secret, &signature].concat();
        assert_eq!(wire(&key.tripwire(&manifest, &identity(), number)), expected);
    }

    let (numbers, masked) = ([2, 0, 0, 0, 1, 0, 0, 0], [&masked[..], &tripwires].concat());
    let signature = sign(&[b"patchswarm tag page\n", &patch, &[0], &anchor, &numbers, &masked]);
    let page = TagPage::issue(&manifest, &identity(), &key.expand(&manifest), 1, generation);
    assert_eq!(wire(page.signed()), [&[0][..], &anchor, &[2, 1], &masked, &signature].concat());
}

#[test]
fn stamp_and_nonce_path() {
    let (manifest, chain, nonces) = (manifest(), chain().id(), [[1; 32], [2; 32], [3; 32]]);
    let batch = NonceBatch::new(&nonces.map(Digest));
    let pair: [u8; 32] = derive("nonce node", &[&nonces[0], &nonces[1]]);
    let root: [u8; 32] = derive("nonce node", &[&pair, &nonces[2]]);
    assert_eq!(wire(&batch.path(1)), [&[2, 0][..], &nonces[0], &[1], &nonces[2]].concat());

    let times = [10u64, 20].map(u64::to_le_bytes);
    let (patch, anchor, times) = (manifest.id().0, chain.anchor, times.as_flattened());
    let signature = sign(&[
        b"patchswarm stamp\n",
        &patch,
        &[0],
        &anchor,
        &[2, 0, 0, 0],
        &root,
        times,
        &[0, 0, 0, 0, 1],
    ]);
    let stamp = Stamp::issue(&manifest, &identity(), chain, 2, batch.root(), 10, 20);
    assert_eq!(
        wire(&stamp),
        [&[0][..], &anchor, &[2], &root, &[10, 20, 1, 0], &signature].concat()
    );
}

#[test]
fn statement_file() {
    let (origins, mirrors) = (vec!["a:1".into(), "b:2".into()], vec!["http://c/d".into()]);
    let current =
        Change::Current { serial: 3, expires_ms: Some(5), home: patchswarm_trust::Digest([9; 32]) };
    for (change, bytes) in [
        (current, &[&[2, 3, 1, 5][..], &[9; 32]].concat()[..]),
        (Change::Other { kind: 4, body: vec![6, 7] }, &[3, 4, 2, 6, 7]),
        (
            Change::Servers { serial: 9, origins, mirrors },
            &b"\0\x09\x02\x03a:1\x03b:2\x01\x0ahttp://c/d"[..],
        ),
        (Change::Withdrawal { reason: "no".into() }, b"\x01\x02no"),
    ] {
        let signature = sign(&[b"patchswarm statement\n", &manifest().id().0, bytes]);
        let statement = Statement::issue(&manifest(), &identity(), change);
        let file = [b"patchswarm statement 1\n", bytes, &signature].concat();
        assert_eq!(Statement::to_file([&statement]), file);
    }
}

/// The game's first owner, and its handover to the one key, for the product `g`.
fn owners() -> (Vec<u8>, Vec<u8>) {
    let (first, key) = (SigningKey::from_bytes(&UPLOADER_SEED), identity().id());
    let handed = first.sign(&[b"patchswarm handover\n\x01g", &key.0[..]].concat()).to_bytes();
    (first.verifying_key().to_bytes().to_vec(), [&[1], &key.0[..], &handed].concat())
}

fn game() -> Game {
    let first = Identity::from_bytes(&UPLOADER_SEED);
    Game::new(first.id(), "g").handed_over(&first, identity().id())
}

/// Its first change sets one of everything.
fn channel_state(patch: PatchId) -> ChannelState {
    ChannelState {
        live: Some(patch),
        next: Some(PatchId([8; 32])),
        percent: 9,
        ways_back: vec![WayBack { from: PatchId([31; 32]), manifest: PatchId([32; 32]) }],
        earlier: vec![PatchId([10; 32])],
        drawn_by: Some(PatchId([34; 32])),
        past: patchswarm_trust::Past::of_ids([PatchId([35; 32])]),
        last_rollback: Some(patchswarm_trust::LastRollback {
            patch: PatchId([36; 32]),
            is_in_doubt: true,
        }),
        highest_rank: 11,
        promoted_ms: 12,
        turn: 0,
        has_ended: false,
        valid_ms: Some(13),
        site: Some([14; 8]),
        imported: Some(Imported { id: [15; 24], serial: 16 }),
    }
}

fn ledger() -> Ledger {
    let (mut draft, patch) = (Draft::new(game(), ChangeId([1; 16])), manifest().id());
    let (url, direct) = ("u".into(), Some("d".into()));
    *draft.keys_mut() = Keys {
        grants: [(PeerId([2; 32]), GrantedKey { name: "n".into(), role: KeyRole::Renew })].into(),
        revoked: [PeerId([3; 32])].into(),
        origins: vec![RosterOrigin { key: PeerId([4; 32]), address: Some("a:1".into()) }],
        admission: Some(PeerId([5; 32])),
        store: Some(NamedStore {
            address: "s".into(),
            url,
            direct,
            access: patchswarm_trust::Access::Open,
            services: vec!["v".into()],
        }),
        amnesties: [Amnesty { from_ms: 6, until_ms: 7 }].into(),
        provenance: patchswarm_trust::Provenance {
            derived: [(PeerId([4; 32]), PeerId([33; 32]))].into(),
            ..Default::default()
        },
    };
    draft.withdraw(patch, Statement::issue(&manifest(), &identity(), withdrawal()));
    draft.import_channel("c", channel_state(patch));
    let (version, signer) = ("v".into(), PeerId([18; 32]));
    let ways_back = vec![WayBack { from: PatchId([20; 32]), manifest: PatchId([21; 32]) }];
    let entry = ReleaseEntry {
        version,
        number: 17,
        turn: 37,
        signer,
        added_ms: 19,
        left_ms: None,
        ways_back,
        predecessors: vec![PatchId([30; 32])],
    };
    draft.set_release(patch, entry);
    let (origins, former_origins) = (vec!["b:2".into()], vec![(0, "a:1".into())]);
    draft.set_servers(patch, Servers { origins, former_origins, ..Servers::default() });
    draft.set_deadline(patch, Some(Deadline { set_ms: 22, due_ms: 23 }));
    draft.set_unlock(patch, Unlocking { key: UnlockKey([24; 32]), at_ms: 25 });
    draft.open_push(OpenPush {
        version: "w".into(),
        base: None,
        began_ms: 26,
        channel: Some("c".into()),
        number: 38,
        turn: 39,
        run: Some(ChangeId([40; 16])),
    });
    let first = draft.sign(&identity(), 0).unwrap();
    Draft::after(&first, ChangeId([27; 16])).sign(&identity(), 28).unwrap()
}

fn withdrawal() -> Change {
    Change::Withdrawal { reason: "no".into() }
}

#[test]
fn ledger_and_channel_files() {
    let ((first, handovers), patch, set_by) = (owners(), &manifest().id().0[..], &[1; 16][..]);
    let game_bytes = [&first[..], b"\x01g", &handovers].concat();
    #[rustfmt::skip]
    let keys = [
        &[1][..], &[2; 32], b"\x01n\x01",
        &[1], &[3; 32],
        &[1], &[4; 32], b"\x01\x03a:1",
        &[1], &[5; 32],
        b"\x01\x01s\x01u\x01\x01d\x01\x01\x01v",
        &[1, 6, 7],
        &[1], set_by,
    ].concat();
    let provenance = [&[1], set_by, &[1], set_by, &[1], set_by, &[1], &[4; 32], &[33; 32]].concat();
    #[rustfmt::skip]
    let body = [
        &game_bytes[..], &keys, &sign(&[b"patchswarm ledger keys\n", &game_bytes, &keys, &provenance]),
        &provenance,
        &[27; 16], &[16], set_by,
        &[1], patch, b"\x01\x02no", &sign(&[b"patchswarm statement\n", patch, b"\x01\x02no"]),
        &[0],
        b"\x01\x01c", set_by, &[1], patch, &[1], &[8; 32], &[9, 1], &[34; 32], &[1], &[31; 32], &[32; 32],
        &[1], &[10; 32], &[1], &[35; 32], &[0, 1], &[36; 32], &[1, 11, 12, 0, 0, 1, 13],
        &[1], &[14; 8], &[1], &[15; 24], &[16],
        &[1], patch, set_by, b"\x01v", &[17, 37], &[18; 32], &[19, 0, 1], &[20; 32], &[21; 32], &[1], &[30; 32],
        &[1], patch, set_by, b"\x01\x03b:2\0\x01\0\x03a:1\0\0",
        &[1], patch, set_by, &[1, 22, 23],
        &[1], patch, set_by, &[24; 32], &[25],
        &[1], set_by, set_by, b"\x01w", &[0, 26], b"\x01\x01c", &[38, 39, 1], &[40; 16],
        &[1, 0], &identity().id().0, &[28],
    ].concat();
    let digest = derive::<32>("ledger file", &[b"patchswarm ledger 2\n", &body]);
    let signed = [b"patchswarm ledger 2\n", &body[..], &sign(&[b"patchswarm ledger\n", &digest])];
    assert_eq!(ledger().to_bytes(), [&signed.concat()[..], &[0]].concat());
    assert_eq!(ledger().id().0, digest[..16]);
    assert_eq!(game().id().0, derive::<32>("game id", &[&first, b"g"]));

    let renewal = sign(&[b"patchswarm ledger renewal\n", &digest, &[29]]);
    let renewed = [&signed.concat()[..], &[1, 29], &renewal].concat();
    let hints = vec![Hint { patch: manifest().id(), location: "m".into() }];
    let channel = ChannelFile { ledger: ledger().renewed(&identity(), 29).unwrap(), hints };
    let file = [b"patchswarm channel 3\n", &wire(&renewed)[..], &[1], patch, b"\x01m"];
    assert_eq!(channel.to_bytes().unwrap(), file.concat());
}

#[test]
fn a_ledger_of_the_first_format_is_read_and_followed() {
    let ((first, handovers), patch, set_by) = (owners(), &manifest().id().0[..], &[1; 16][..]);
    let game_bytes = [&first[..], b"\x01g", &handovers].concat();
    #[rustfmt::skip]
    let keys = [
        &[1][..], &[2; 32], b"\x01n\x01",
        &[1], &[3; 32],
        &[1], &[4; 32], b"\x01\x03a:1",
        &[1], &[5; 32],
        b"\x01\x01s\x01u\x01\x01d\x01\x01\x01v",
        &[1, 6, 7],
        &[1], set_by,
    ].concat();
    #[rustfmt::skip]
    let body = [
        &game_bytes[..], &keys, &sign(&[b"patchswarm ledger keys\n", &game_bytes, &keys]),
        &[27; 16], &[16], set_by,
        &[1], patch, b"\x01\x02no", &sign(&[b"patchswarm statement\n", patch, b"\x01\x02no"]),
        b"\x01\x01c", set_by, &[1], patch, &[1], &[8; 32], &[9, 1], &[31; 32], &[32; 32],
        &[1], &[10; 32], &[0, 11, 12, 29, 1, 13],
        &[1], &[14; 8], &[1], &[15; 24], &[16],
        &[1], patch, set_by, b"\x01v", &[17], &[18; 32], &[19, 0, 1], &[20; 32], &[21; 32], &[1], &[30; 32],
        &[1], patch, set_by, b"\x01\x03b:2\0\x01\0\x03a:1\0\0",
        &[1], patch, set_by, &[1, 22, 23],
        &[1], patch, set_by, &[24; 32], &[25],
        &[1], set_by, set_by, b"\x01w", &[0, 26],
        &identity().id().0, &[28],
    ].concat();
    let digest = derive::<32>("ledger body", &[&body]);
    let signature = sign(&[b"patchswarm ledger\n", &digest]);
    let file = [b"patchswarm ledger 1\n", &body[..], &signature, &[0]].concat();
    let (stored, today) = (Ledger::from_bytes(&file).unwrap(), ledger());
    assert_eq!((stored.to_bytes(), &stored.id().0[..]), (file, &digest[..16]));
    assert_eq!(*stored.keys(), Keys { provenance: Default::default(), ..today.keys().clone() });
    let (patch, (drawn_by, past, last_rollback)) = (manifest().id(), Default::default());
    let channel = ChannelState { drawn_by, past, last_rollback, ..channel_state(patch) };
    assert!(stored.channels().eq([("c", &channel)]));
    let release = ReleaseEntry { turn: 1, ..today.release(patch).unwrap().to_entry() };
    assert!(stored.releases().map(|it| it.1.to_entry()).eq([release]));
    let (id, push) = today.open_pushes().next().unwrap();
    let push = OpenPush { channel: None, number: 26, turn: 1, run: Some(id), ..push.clone() };
    assert!(stored.open_pushes().eq([(id, &push)]));

    let next = Draft::after(&stored, ChangeId([34; 16])).sign(&identity(), 35).unwrap();
    let next = Ledger::from_bytes(&next.to_bytes()).unwrap();
    assert!(next.to_bytes().starts_with(b"patchswarm ledger 2\n") && next.repeats(&stored));
}

#[test]
fn ticket_for_a_game() {
    let (peer, key) = (PeerId([9; 32]), identity().id());
    let channels = vec![GameGrant::channel_hash("c")];
    let (account, expires_ms) = (b"me".to_vec(), Some(5));
    let grant = GameGrant { game: game().id(), is_seeder: true, channels, account, expires_ms };
    let channel = derive::<8>("channel name", &[b"c"]);
    let terms = [&game().id().0[..], &[1, 1], &channel, b"\x02me\x01\x05"].concat();
    let signature = sign(&[b"patchswarm game ticket\n", &peer.0, &terms]);
    let ticket = Ticket::for_game(grant, &peer, &identity());
    assert_eq!(wire(&ticket), [&key.0[..], &[3], &terms, &signature].concat());
    let [terms, signature] = [&terms[..], &signature].map(hex::encode);
    assert_eq!(ticket.to_string(), format!("patchswarm-ticket:game:{terms}:{key}:{signature}"));
}

#[test]
fn earlier_channel_files() {
    let ((first, handovers), patch) = (owners(), manifest().id());
    let grant = [b"\x01g\x01c\x05\x06\x01", &patch.0[..], b"\x01m\x01", &[3; 32], &[20]].concat();
    let body = [first, handovers, grant].concat();
    for (label, id) in [(b"patchswarm channel 1\n", &[][..]), (b"patchswarm channel 2\n", &[7; 32])]
    {
        let granted = [b"patchswarm channel grant\n", &body[..], id].concat();
        let renewed =
            sign(&[b"patchswarm channel renewal\n", blake3::hash(&granted).as_bytes(), &[30]]);
        let mut file = [label, id, &body, &sign(&[&granted]), &[30], &renewed].concat();
        let channel = EarlierChannel::from_bytes(&file).unwrap();
        assert_eq!((channel.game(), channel.name()), (&game(), "c"));
        assert_eq!((channel.renewer(), channel.expires_ms()), (PeerId([3; 32]), 30));
        assert_eq!(channel.hints(), [Hint { patch, location: "m".into() }]);
        let id = if id.is_empty() { derive("channel file id", &[&granted]) } else { [7; 24] };
        let (live, imported) = (Some(patch), Some(Imported { id, serial: 5 }));
        let state = ChannelState { live, imported, valid_ms: Some(20), ..ChannelState::default() };
        assert_eq!(channel.state(), ChannelState { highest_rank: 6, promoted_ms: 5, ..state });
        for at in 0..file.len() {
            file[at] ^= 4;
            assert!(EarlierChannel::from_bytes(&file).is_err(), "byte {at}");
            file[at] ^= 4;
        }
    }
}
