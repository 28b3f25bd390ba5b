//! The parsers of all that comes from strangers. An input's first byte chooses one.

use std::fmt::{Debug, Display};
use std::path::{Component, Path};
use std::str::FromStr;
use std::sync::{Arc, LazyLock};

use ed25519_dalek::{Signer, SigningKey};
use patchswarm_coding::Coefficients;
use patchswarm_net::wire::Note;
use patchswarm_protocol::Role;
use patchswarm_protocol::wire::{Filing, Finding, Lane, Listed, Message, SHARDS, Way};
use patchswarm_trust::{
    Block, Change, Digest, Entry, EntryKind, Game, Giver, Identity, Layout, ListNotes,
    ListedSeeder, Listing, Manifest, Object, PatchKind, PeerId, Proof, SeederList, Standing,
    Statement, Survey, Terms, Ticket, Voucher,
};

use crate::rig::{ADMISSION, Flaw, Launch, ORIGIN, PUBLISHER, Rig, id, identity};
use crate::tagged;

const MANIFEST: u8 = 0;
const SIGNED_MANIFEST: u8 = 1;
const MESSAGE: u8 = 2;
const NOTE: u8 = 3;
const EVIDENCE: u8 = 4;
const KEY_TEXT: u8 = 5;
const STATEMENT: u8 = 6;
const SEEDERS: u8 = 7;

static LAUNCH: LazyLock<Launch> = LazyLock::new(|| Launch::of_generations(3));

/// A release in a game's swarm, whose proofs carry an object and a date.
static RELEASE: LazyLock<Manifest> = LazyLock::new(|| {
    let game = Some(Game::new(id(PUBLISHER), "kestrel"));
    let terms = Terms { game, ..LAUNCH.manifest.terms().clone() };
    Manifest::sign_objects(&[Object::of(OBJECT)], b"", [0; 16], 64, terms, &identity(PUBLISHER))
        .unwrap()
});
const OBJECT: &[u8] = &[7; 2000];

pub fn run(input: &[u8]) {
    match input {
        [MANIFEST, bytes @ ..] => manifest(bytes),
        [SIGNED_MANIFEST, values, bytes @ ..] => signed_manifest(*values, bytes),
        [MESSAGE, frame @ ..] => {
            [&*LAUNCH.manifest, &*RELEASE].into_iter().for_each(|it| message(it, frame))
        }
        [NOTE, bytes @ ..] => note(bytes),
        [EVIDENCE, bytes @ ..] => evidence(bytes),
        [STATEMENT, bytes @ ..] => statement(bytes),
        [SEEDERS, bytes @ ..] => seeders(bytes),
        [KEY_TEXT, text @ ..] => key_text(&String::from_utf8_lossy(text)),
        _ => {}
    }
}

/// The input is signed first, so that the checks behind the signature are reached.
fn seeders(bytes: &[u8]) {
    let signature = SigningKey::from_bytes(&identity(ADMISSION).to_bytes()).sign(bytes);
    let file = [bytes, &signature.to_bytes()].concat();
    if let Ok(list) = SeederList::from_bytes(&file) {
        assert_eq!(list.to_bytes(), file);
        assert!(list.regions().iter().flatten().all(|it| list.find(&it.key).is_some()));
        assert!(
            list.name_of(list.regions().len()).is_none() && (list.bars_any() || !list.bars(b""))
        );
    }
}

fn unsigned_list(notes: ListNotes) -> Vec<u8> {
    let seeder = ListedSeeder { key: id(2), address: ([127, 0, 0, 1], 1).into() };
    let file =
        SeederList::sign_with(vec![vec![seeder]], notes, &identity(ADMISSION)).unwrap().to_bytes();
    file[..file.len() - 64].into()
}

pub fn seeds() -> Vec<Vec<u8>> {
    let manifest = LAUNCH.manifest.to_bytes();
    let (head, values) = manifest.split_at(manifest.len() - 3 * 32);
    let block = LAUNCH.block(2, 0, Coefficients::unit(0), Flaw::Bit(0));
    let proof = LAUNCH.proof(2, &block, 0).unwrap();
    let folder = folder_manifest();
    let mut seeds = vec![
        tagged(MANIFEST, &manifest),
        tagged(SIGNED_MANIFEST, [&[3], &head[..head.len() - 64], values].concat()),
        tagged(MANIFEST, &folder),
        tagged(
            SIGNED_MANIFEST,
            [&[1], &folder[..folder.len() - 96], &folder[folder.len() - 32..]].concat(),
        ),
        tagged(NOTE, Note::default().encode().to_vec()),
        tagged(NOTE, Note { wants_marks: true, ..Note::default() }.encode().to_vec()),
        tagged(EVIDENCE, proof.to_bytes()),
        tagged(KEY_TEXT, LAUNCH.ticket(2).to_string()),
        tagged(KEY_TEXT, identity(2).to_text()),
        tagged(KEY_TEXT, id(2).to_string()),
        tagged(SEEDERS, unsigned_list(ListNotes::default())),
        tagged(
            SEEDERS,
            unsigned_list(ListNotes { names: vec!["eu".into()], barred: vec![[1; 8]] }),
        ),
        tagged(KEY_TEXT, "nts://[::1]:4460"),
    ];

    let mut rig = Rig::new(&LAUNCH, Role::Player);
    rig.link_holder(ORIGIN);
    rig.upload(ORIGIN, 4, Flaw::None);
    rig.stamp_for_an_interval(ORIGIN);
    let answer =
        survey().answer(&LAUNCH.manifest, &identity(2), LAUNCH.ticket(2), Standing::default());
    let mut messages = vec![
        rig.stamp(Digest([0; 32]), [0; 2]),
        rig.disclose(),
        Message::Pages(vec![LAUNCH.page(&rig.mac_key(1), 0, &LAUNCH.generation(0))]),
        Message::Log(rig.sign_log([2]).remove(0)),
        Message::Suspect(Box::new(LAUNCH.suspect(2, block.clone(), false))),
        LAUNCH.inquiry(2, &block),
        LAUNCH.excerpt(2, &block, 0),
        Message::Block(block),
        Message::Survey(survey()),
        Message::Answer(Box::new(answer)),
        Message::Proof(Box::new(proof)),
    ];
    let (origins, mirrors) = (vec!["a:1".into(); 3], vec!["https://cdn/patch".into()]);
    let withdrawal = Change::Withdrawal { reason: "it crashes".into() };
    let home = patchswarm_trust::Digest([0; 32]);
    let current = Change::Current { serial: 1, expires_ms: Some(2), home };
    let other = Change::Other { kind: 1, body: vec![0; 32] };
    for change in [Change::Servers { serial: 1, origins, mirrors }, withdrawal, current, other] {
        let statement = Statement::issue(&LAUNCH.manifest, &identity(PUBLISHER), change);
        seeds.push(tagged(STATEMENT, Statement::to_file([&statement])));
        messages.push(Message::Statement(Box::new(statement)));
    }
    messages.extend(billing_messages());
    let ticket = Ticket::issue(&RELEASE, &id(2), &identity(ADMISSION)).naming(&RELEASE);
    let (block, header) =
        Block::sign(&RELEASE, &identity(2), 0, Coefficients::unit(0), vec![1; 64].into());
    let header = header.with_ticket(Arc::new(ticket.clone()));
    let proof = Proof::build(&RELEASE, &header, &block.payload, OBJECT).unwrap().proof().clone();
    seeds.extend([tagged(EVIDENCE, proof.to_bytes()), tagged(KEY_TEXT, ticket.to_string())]);
    let releases = vec![Listed { ticket: Some(ticket), ..Listed::only(&RELEASE).remove(0) }];
    messages.extend([
        Message::Block(block),
        Message::Proof(Box::new(proof)),
        Message::Releases { releases, payload: 1 },
    ]);
    messages.extend(rig.sent.into_iter().map(|(_, message)| message));
    seeds.extend(messages.iter().map(|message| tagged(MESSAGE, message.encode())));
    seeds
}

fn billing_messages() -> [Message; 5] {
    let voucher =
        Voucher::sign(&LAUNCH.manifest, &identity(2), Giver::new(&id(ORIGIN), true), 9, 0);
    let (taker, ticket) = (id(2), Some(LAUNCH.ticket(2)));
    let filing = Filing { taker, voucher, ticket, sharers: 1, wants_clearing: true, path: vec![1] };
    [
        Message::GetVoucher { period: 0, last: Some(voucher) },
        Message::Voucher(voucher),
        Message::Bookkeepers(vec![Way { lot: 1, hops: 1 }; SHARDS]),
        Message::Filing(Box::new(filing)),
        Message::Finding(Box::new(Finding { taker, evidence: vec![voucher; 2], path: vec![1] })),
    ]
}

fn survey() -> Survey {
    Survey::issue(&LAUNCH.manifest, &identity(ORIGIN), 0, 1, 1)
}

fn folder_manifest() -> Vec<u8> {
    let file = |len, executable| EntryKind::File { len, executable };
    let entries = [("bin", EntryKind::Folder), ("bin/game", file(9, true)), ("é", file(0, false))];
    let listing =
        Listing::new(entries.map(|(path, kind)| Entry { path: path.into(), kind }).into());
    let (layout, terms) = (Layout::new(9, 64).unwrap(), LAUNCH.manifest.terms().clone());
    let (listing, publisher) = (listing.unwrap(), identity(PUBLISHER));
    Manifest::sign(&[7; 9][..], PatchKind::Folder(&listing), [0; 16], layout, terms, &publisher)
        .unwrap()
        .to_bytes()
}

fn manifest(bytes: &[u8]) {
    let Ok(manifest) = Manifest::from_bytes(bytes) else { return };
    assert_eq!(manifest.to_bytes(), bytes);
    let layout = manifest.layout();
    let lengths = (0..layout.generations()).map(|generation| layout.file_len(generation) as u64);
    assert_eq!(lengths.sum::<u64>(), layout.size());
    let Some(listing) = manifest.listing() else { return };
    assert_eq!(listing.size(), layout.size());
    for entry in listing.entries() {
        assert!(Path::new(&entry.path).components().all(|c| matches!(c, Component::Normal(_))));
        assert!(!entry.path.is_empty() && !entry.path.contains(['\\', ':', '\0']));
    }
}

/// Anyone can publish, so what lies behind the signature is a stranger's too.
fn signed_manifest(values: u8, bytes: &[u8]) {
    let (body, values) = bytes.split_at(bytes.len().saturating_sub(usize::from(values) * 32));
    let signature = SigningKey::from_bytes(&identity(PUBLISHER).to_bytes()).sign(body);
    manifest(&[body, &signature.to_bytes(), values].concat());
}

fn message(manifest: &Manifest, frame: &[u8]) {
    for lane in [Lane::Control, Lane::Evidence, Lane::Bulk] {
        let Ok(message) = Message::decode(lane, frame) else { continue };
        assert_eq!(message.lane(), lane);
        assert_eq!(message.encode().len(), message.encoded_len());
        assert_eq!(Message::decode(lane, &message.encode()).unwrap(), message);
        match message {
            Message::Ticket(ticket) => _ = ticket.verify(manifest, &id(2)),
            Message::Block(block) => _ = block.verify(manifest, &id(2)),
            Message::Stamp(reply) => _ = reply.stamp.verify(manifest, &reply.seal, &reply.path),
            Message::Statement(statement) => _ = manifest.amended(&statement),
            Message::Tripwire(tripwire) => _ = tripwire.verify(manifest),
            Message::Key(key) => _ = key.verify(manifest, None),
            Message::Pages(pages) => pages.into_iter().for_each(|page| _ = page.verify(manifest)),
            Message::Proof(proof) => _ = proof.verify(manifest),
            Message::Log(part) => _ = part.verify(manifest, &[]),
            Message::Survey(survey) => _ = (survey.verify(manifest), survey.picks(&id(2))),
            Message::Answer(answer) => _ = survey().accepts(manifest, &answer),
            Message::Voucher(voucher) => _ = voucher.verify(manifest, &id(2)),
            Message::Filing(filing) => _ = filing.voucher.verify(manifest, &filing.taker),
            _ => {}
        }
    }
}

fn note(bytes: &[u8]) {
    if let Some(note) = Note::decode(bytes) {
        assert_eq!(note.encode(), bytes);
    }
}

fn evidence(bytes: &[u8]) {
    let Ok(proof) = Proof::from_bytes(bytes) else { return };
    assert_eq!(Proof::from_bytes(&proof.to_bytes()).as_ref(), Ok(&proof));
    _ = proof.clone().verify(&LAUNCH.manifest);
    if let Ok(proof) = proof.verify(&RELEASE) {
        assert_eq!(proof.culprit(), id(2));
    }
}

/// Signed again as well, so that the fuzzer reaches what lies behind the signature.
fn statement(bytes: &[u8]) {
    let Ok(mut all) = Statement::from_file(bytes) else { return };
    assert_eq!(Statement::from_file(&Statement::to_file(&all)).as_ref(), Ok(&all));
    let statement = all.pop().unwrap();
    let manifest = &LAUNCH.manifest;
    let signed = Statement::issue(manifest, &identity(PUBLISHER), statement.change.clone());
    assert!(statement == signed || !manifest.is_signed(&statement));
    // The other kinds amend nothing, and are passed over unchecked.
    assert!(
        statement == signed || !statement.outranks(None) || manifest.amended(&statement).is_err()
    );
    let Ok(amended) = manifest.amended(&signed) else { return };
    assert!(Statement::to_file([&signed]).len() <= Statement::LEN_MAX);
    assert!(!signed.outranks(amended.statements().next()));
    assert!(amended.terms().origins.len() >= manifest.terms().origins.len());
    for (index, origin) in (0..).zip(&amended.terms().origins) {
        assert_eq!(manifest.origin_index(&origin.key), Some(index));
    }
}

fn key_text(text: &str) {
    round_trip::<Ticket>(text);
    round_trip::<PeerId>(text);
    round_trip::<patchswarm_time::Server>(text);
    if let Ok(identity) = Identity::from_text(text) {
        assert_eq!(Identity::from_text(&identity.to_text()).unwrap().id(), identity.id());
    }
}

fn round_trip<T: FromStr + Display + PartialEq + Debug>(text: &str) {
    if let Ok(value) = text.parse::<T>() {
        assert_eq!(value.to_string().parse().ok(), Some(value));
    }
}
