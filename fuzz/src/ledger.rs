//! A ledger, a channel's file in each format, a memory and a game's ticket. An input's first byte chooses one.

use std::sync::LazyLock;

use ed25519_dalek::{Signer, SigningKey};
use patchswarm_trust::{
    ChangeId, ChannelFile, ChannelState, Copies, Digest, Draft, EarlierChannel, Game, GameGrant,
    GrantedKey, Hint, Keeper, KeyRole, Ledger, Manifest, Memory, Object, OpenPush, PatchId,
    Relation, ReleaseEntry, Servers, Statement, Terms, Ticket, WebUrl,
};

use crate::rig::{id, identity};
use crate::tagged;

const FILE: u8 = 0;
const SIGNED_BODY: u8 = 1;
const MEMORY: u8 = 2;
const TICKET: u8 = 3;
const EARLIER_CHANNEL: u8 = 4;

const OWNER: u16 = 1;
const GRANTED: u16 = 3;
const LEDGER_LABEL: &[u8] = b"patchswarm ledger 2\n";
const MEMORY_LABEL: &[u8] = b"patchswarm memory 1\n";

static GAME: LazyLock<Game> =
    LazyLock::new(|| Game::new(id(2), "game").handed_over(&identity(2), id(OWNER)));

static RELEASE: LazyLock<Manifest> = LazyLock::new(|| {
    let terms =
        Terms { game: Some(GAME.clone()), spare_origins: vec![id(5)], ..Terms::example(id(4)) };
    Manifest::sign_objects(&[Object::of(b"x")], b"", [0; 16], 64, terms, &identity(OWNER)).unwrap()
});

/// The owner's ledger, and the granted key's after it.
static LEDGERS: LazyLock<[Ledger; 2]> = LazyLock::new(|| {
    let (mut draft, patch) = (Draft::new(GAME.clone(), ChangeId([1; 16])), RELEASE.id());
    let grant = GrantedKey { name: "ci".into(), role: KeyRole::Push };
    draft.keys_mut().grants.insert(id(GRANTED), grant);
    draft.keys_mut().grants.insert(id(7), GrantedKey { name: "old".into(), role: KeyRole::Ended });
    let live = ChannelState { live: Some(patch), valid_ms: Some(9), ..ChannelState::default() };
    draft.set_channel("live.channel", live);
    let first = draft.sign(&identity(OWNER), 1).unwrap();
    let mut draft = Draft::after(&first, ChangeId([2; 16]));
    let entry = ReleaseEntry::new("1".into(), 1, id(OWNER), 1);
    draft.set_release(patch, ReleaseEntry { predecessors: vec![PatchId([7; 32])], ..entry });
    let (origins, mirrors) = (vec!["a:1".into(); 2], vec!["https://cdn/objects".into()]);
    draft.set_servers(patch, Servers { origins, mirrors, ..Servers::default() });
    draft.open_push(OpenPush { version: "2".into(), base: Some(patch), began_ms: 2, ..OpenPush::default() });
    draft.withdraw(patch, Statement::withdrawal(patch, &identity(OWNER), "bad").unwrap());
    [first, draft.sign(&identity(GRANTED), 2).unwrap()]
});

pub fn run(input: &[u8]) {
    match input {
        [FILE, bytes @ ..] => file(bytes),
        [SIGNED_BODY, body @ ..] => signed_body(body),
        [MEMORY, body @ ..] => memory(body),
        [TICKET, text @ ..] => ticket(&String::from_utf8_lossy(text)),
        [EARLIER_CHANNEL, bytes @ ..] => _ = EarlierChannel::from_bytes(bytes).map(|it| it.state()),
        _ => {}
    }
}

pub fn seeds() -> Vec<Vec<u8>> {
    let (ledger, patch) = (LEDGERS[1].clone(), RELEASE.id());
    let (bytes, memory) = (ledger.to_bytes(), Memory::of(&ledger).to_bytes());
    let hints = vec![Hint { patch, location: "../1/manifest".into() }];
    let channels = vec![GameGrant::channel_hash("live.channel")];
    let (game, account) = (GAME.id(), vec![1]);
    let grant = GameGrant { game, is_seeder: false, channels, account, expires_ms: Some(5) };
    let earlier = [b"patchswarm channel 1\n", &[9; 32][..], b"\0\x01g\x01c\x05\x06\0", &[9; 162]];
    vec![
        tagged(FILE, &bytes),
        tagged(FILE, ChannelFile { ledger, hints }.to_bytes().unwrap()),
        tagged(SIGNED_BODY, &bytes[LEDGER_LABEL.len()..bytes.len() - 65]),
        tagged(MEMORY, &memory[MEMORY_LABEL.len() + 32..]),
        tagged(TICKET, Ticket::for_game(grant, &id(6), &identity(4)).to_string()),
        tagged(EARLIER_CHANNEL, earlier.concat()),
    ]
}

/// Nothing is accepted that the game's keys have not signed, and no hint leads off the channel's host.
fn file(bytes: &[u8]) {
    if let Ok(ledger) = Ledger::from_copy(bytes) {
        assert!(LEDGERS.contains(&ledger) || !ledger.game().has_owner(id(OWNER)));
    }
    for hint in ChannelFile::from_bytes(bytes).iter().flat_map(|it| &it.hints) {
        let beside = WebUrl::parse("http://cdn/a/b").unwrap().beside(&hint.location);
        assert!(beside.to_string().starts_with("http://cdn/"));
    }
}

/// The thief of a granted key signs any body. The owner can still sign a ledger that follows it.
fn signed_body(body: &[u8]) {
    let digest = blake3::derive_key("patchswarm 1 ledger file", &[LEDGER_LABEL, body].concat());
    let key = SigningKey::from_bytes(&identity(GRANTED).to_bytes());
    let signature = key.sign(&[b"patchswarm ledger\n", &digest[..]].concat()).to_bytes();
    let bytes = [LEDGER_LABEL, body, &signature, &[0]].concat();
    let Ok(forged) = Ledger::from_bytes(&bytes) else { return };
    assert_eq!(forged.to_bytes(), bytes);
    assert_eq!(forged.keys(), LEDGERS[0].keys());
    RELEASE.with_ledger(&forged).0.terms().check().unwrap();

    let mut keeper = Keeper::new(Memory::of(&LEDGERS[1]), 1);
    keeper.source_read(0, Some(&forged));
    assert!(keeper.memory().withdrawal(RELEASE.id()).is_some());
    let held = [keeper.memory().ledger().unwrap().clone()];
    let stored = [LEDGERS[1].clone(), forged];
    let copies = Copies { game: &GAME, signer: id(OWNER), stored: &stored, held: &held };
    // No input can know this change.
    let mut draft = Draft::merging(copies, ChangeId(*Digest::of(body).0.first_chunk().unwrap()));
    draft.revoke(id(GRANTED));
    let revoked = draft.sign(&identity(OWNER), 3).unwrap();
    assert_eq!(keeper.source_read(0, Some(&revoked)), Relation::Later);
}

fn memory(body: &[u8]) {
    let Ok(memory) = Memory::from_bytes(&[MEMORY_LABEL, &Digest::of(body).0, body].concat()) else {
        return;
    };
    assert_eq!(Memory::from_bytes(&memory.to_bytes()).as_ref(), Ok(&memory));
    RELEASE.with_memory(&memory).stands();
}

fn ticket(text: &str) {
    let Ok(ticket) = text.parse::<Ticket>() else { return };
    _ = ticket.admits(&RELEASE.with_ledger(&LEDGERS[1]).0, &id(6));
    assert_eq!(ticket.to_string().parse().ok(), Some(ticket));
}
