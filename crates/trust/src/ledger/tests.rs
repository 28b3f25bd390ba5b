//! The format and the fold. `tests/model` has the rules of origins and commands.

use rand::RngExt;

use super::*;
use crate::fixture::{
    ADMISSION, ORIGINS, PUBLISHER, STRANGER, UPLOADER, flipped, identity, rng, terms,
};
use crate::{
    Deadline, Game, GameGrant, Manifest, Object, PatchId, Statement, Terms, Ticket, UnlockKey,
    Unlocking, VerifyError,
};

const GRANTED: u8 = 20;
const RENEWER: u8 = 21;
const HEIR: u8 = 22;
const LIVE: &str = "live.channel";
const BETA: &str = "beta.channel";

fn game() -> Game {
    Game::new(identity(PUBLISHER).id(), "sky")
}

fn change(number: u8) -> ChangeId {
    ChangeId([number; 16])
}

fn release_by(signer: u8, number: u8) -> Manifest {
    let spare_origins = vec![identity(30).id()];
    let terms = Terms { game: Some(game()), spare_origins, ..terms() };
    let objects = [Object::of(b"one"), Object::of(b"two")];
    Manifest::sign_objects(&objects, &[number], [0; 16], 64, terms, &identity(signer)).unwrap()
}

fn release(number: u8) -> Manifest {
    release_by(PUBLISHER, number)
}

fn promote(draft: &mut Draft, channel: &str, manifest: &Manifest, at_ms: u64) {
    let entry = ReleaseEntry::new("1.0".into(), 1, manifest.publisher(), at_ms);
    draft.set_release(manifest.id(), entry);
    let (live, valid_ms) = (Some(manifest.id()), Some(100));
    let state = ChannelState { live, valid_ms, promoted_ms: at_ms, ..ChannelState::default() };
    draft.set_channel(channel, state);
}

fn withdraw(draft: &mut Draft, patch: PatchId) {
    draft.withdraw(patch, Statement::withdrawal(patch, &identity(PUBLISHER), "bad").unwrap());
}

/// Release 1 is live, and one key of each role is granted.
fn first() -> Ledger {
    let mut draft = Draft::new(game(), change(1));
    for (key, role) in [(GRANTED, KeyRole::Push), (RENEWER, KeyRole::Renew)] {
        draft.keys_mut().grants.insert(identity(key).id(), GrantedKey { name: "ci".into(), role });
    }
    let spare = |key| RosterOrigin { key, address: None };
    draft.keys_mut().origins = release(1).origin_keys().map(spare).collect();
    promote(&mut draft, LIVE, &release(1), 1000);
    draft.sign(&identity(PUBLISHER), 1000).unwrap()
}

fn after(base: &Ledger, number: u8, signer: u8, edit: impl FnOnce(&mut Draft)) -> Ledger {
    let mut draft = Draft::after(base, change(number));
    edit(&mut draft);
    draft.sign(&identity(signer), 1000 * u64::from(number)).unwrap()
}

fn fold(stored: &[Ledger], held: &[Ledger]) -> Draft {
    let signer = identity(PUBLISHER).id();
    Draft::merging(Copies { game: &game(), signer, stored, held }, change(99))
}

fn handed_over(base: &Ledger, number: u8) -> Ledger {
    after(base, number, HEIR, |it| it.hand_over(&identity(PUBLISHER), identity(HEIR).id()).unwrap())
}

#[test]
fn every_byte_of_a_ledger_is_signed() {
    let ledger = after(&first(), 2, GRANTED, |draft| withdraw(draft, release(2).id()));
    let ledger = ledger.renewed(&identity(RENEWER), 5000).unwrap();
    let bytes = ledger.to_bytes();
    assert_eq!(Ledger::from_bytes(&bytes), Ok(ledger.clone()));
    assert_eq!(ledger.head().len as usize, bytes.len());
    for at in 0..bytes.len() {
        assert!(Ledger::from_bytes(&flipped(&bytes, at)).is_err(), "byte {at}");
        assert!(Ledger::from_bytes(&bytes[..at]).is_err(), "{at} bytes");
    }
    assert!(Ledger::from_bytes(&[&bytes[..], &[0]].concat()).is_err());
    assert_eq!(Ledger::from_bytes(b"patchswarm ledger 3\nmore"), Err(LedgerError::Newer));
    let long = [bytes, vec![0; Ledger::LEN_MAX]].concat();
    assert_eq!(Ledger::from_bytes(&long), Err(LedgerError::TooLong));
}

#[test]
fn a_granted_key_changes_entries_and_no_keys() {
    let sign = |signer, edit: &dyn Fn(&mut Draft)| {
        let mut draft = Draft::after(&first(), change(2));
        edit(&mut draft);
        draft.sign(&identity(signer), 2000).map(drop)
    };
    let promotion = |draft: &mut Draft| promote(draft, LIVE, &release(2), 2000);
    assert_eq!(sign(GRANTED, &promotion), Ok(()));
    assert_eq!(sign(RENEWER, &promotion), Err(LedgerError::NoRight));
    assert_eq!(sign(STRANGER, &promotion), Err(LedgerError::NoRight));
    assert_eq!(
        sign(GRANTED, &|it| it.revoke(identity(RENEWER).id())),
        Err(LedgerError::NeedsOwner)
    );
    assert_eq!(
        sign(GRANTED, &|it| it.revoke(identity(GRANTED).id())),
        Err(LedgerError::StoppedKey)
    );
}

#[test]
fn a_granted_key_cannot_bring_back_earlier_keys_or_drop_a_stop() {
    let moved =
        after(&first(), 2, PUBLISHER, |it| it.keys_mut().admission = Some(identity(9).id()));
    let withdrawn = after(&first(), 2, PUBLISHER, |it| withdraw(it, release(1).id()));
    // The same change on the first ledger gives a history that lists either.
    let decoy = after(&first(), 2, GRANTED, |_| {});
    let forged = after(&decoy, 3, GRANTED, |_| {});
    for true_one in [moved, withdrawn] {
        assert_ne!(decoy.id(), true_one.id());
        assert!(forged.has_seen(true_one.change()));
        assert_eq!(forged.relation_to(&true_one), Relation::Forked);
    }
}

#[test]
fn a_renewal_puts_off_the_expiry_and_changes_nothing_else() {
    let ledger = first();
    let renewed = ledger.renewed(&identity(RENEWER), 5000).unwrap();
    assert_eq!([&ledger, &renewed].map(|it| it.expires_ms(LIVE)), [Some(1100), Some(5100)]);
    assert_eq!([5099, 5100].map(|now| renewed.has_expired(LIVE, now)), [false, true]);
    assert_eq!(renewed.id(), ledger.id());
    assert_eq!(renewed.relation_to(&ledger), Relation::Later);
    assert_eq!(ledger.relation_to(&renewed), Relation::Same);
    assert!(ledger.may_lack(&renewed.head()) && !renewed.may_lack(&ledger.head()));
    assert_eq!(renewed.renewed(&identity(PUBLISHER), 2000).unwrap().expires_ms(LIVE), Some(5100));
    assert_eq!(ledger.renewed(&identity(GRANTED), 5000), Err(LedgerError::NotTheRenewer));
    let later = handed_over(&ledger, 2);
    assert_eq!(later.renewed(&identity(RENEWER), 5000), Err(LedgerError::NotTheRenewer));
}

#[test]
fn a_clock_that_is_behind_brings_no_expiry_forward_unless_a_key_is_stopped() {
    let renewed = first().renewed(&identity(RENEWER), 9000).unwrap();
    let changed = fold(&[first(), renewed.clone()], &[]).sign(&identity(GRANTED), 2000).unwrap();
    assert_eq!(changed.expires_ms(LIVE), Some(9100));
    let revoked = after(&changed, 3, PUBLISHER, |it| it.revoke(identity(RENEWER).id()));
    assert_eq!(revoked.expires_ms(LIVE), Some(3100));
    let stored = [changed, renewed, revoked];
    let copies = Copies { game: &game(), signer: game().owner(), stored: &stored, held: &[] };
    let later = Draft::merging(copies, change(4)).sign(&identity(PUBLISHER), 4000).unwrap();
    assert_eq!(later.expires_ms(LIVE), Some(4100));
}

#[test]
fn a_fold_takes_each_entry_from_the_branch_that_changed_it() {
    let base = after(&first(), 2, PUBLISHER, |it| {
        it.open_push(OpenPush { version: "1".into(), ..OpenPush::default() })
    });
    let left = after(&base, 3, GRANTED, |draft| {
        promote(draft, LIVE, &release(2), 3000);
        assert!(draft.close_push(change(2)));
    });
    let right = after(&base, 4, PUBLISHER, |draft| {
        promote(draft, BETA, &release(3), 4000);
        withdraw(draft, release(1).id());
        draft.keys_mut().admission = Some(identity(9).id());
    });
    // The owner's signature on the keys still serves, so a granted key can mend the fork.
    let folded = fold(&[left.clone(), base], std::slice::from_ref(&right))
        .sign(&identity(GRANTED), 0)
        .unwrap();
    assert!(folded.follows(&left) && folded.follows(&right));
    let live = |channel| folded.channel(channel).unwrap().live;
    assert_eq!([LIVE, BETA].map(live), [2, 3].map(|it| Some(release(it).id())));
    assert_eq!(folded.keys(), right.keys());
    assert_eq!(folded.open_pushes().count(), 0);
    assert_eq!(folded.release(release(1).id()).unwrap().left_ms, Some(3000));
}

#[test]
fn a_channel_that_two_branches_changed_names_nothing_unless_they_agree() {
    let branch =
        |number, live| after(&first(), number, GRANTED, |it| promote(it, LIVE, &release(live), 0));
    let disputed = fold(&[branch(2, 2), branch(3, 3)], &[]);
    let channel = disputed.channel(LIVE).unwrap();
    assert!(channel.live.is_none() && [2, 3].iter().all(|it| channel.serves(release(*it).id())));
    let agreed = fold(&[branch(2, 2), branch(3, 2)], &[]);
    assert_eq!(agreed.channel(LIVE).unwrap().live, Some(release(2).id()));
    // A copy that has settled the dispute wins over both its branches.
    let settled = disputed.sign(&identity(GRANTED), 0).unwrap();
    let settled = after(&settled, 100, GRANTED, |it| promote(it, LIVE, &release(4), 0));
    let again = fold(&[branch(2, 2), branch(3, 3), settled], &[]);
    assert_eq!(again.channel(LIVE).unwrap().live, Some(release(4).id()));
}

#[test]
fn a_fold_of_random_branches_follows_each_in_any_order() {
    let releases = [1, 2, 3, 4].map(release);
    for seed in 0..100 {
        let (mut rng, mut ledgers) = (rng(seed), vec![first()]);
        for number in 2..10 {
            let mut pick = || ledgers[rng.random_range(0..ledgers.len())].clone();
            let copies = Copies {
                game: &game(),
                signer: game().owner(),
                stored: &[pick()],
                held: &[pick()],
            };
            let mut draft = Draft::merging(copies, change(number));
            let manifest = &releases[rng.random_range(0..4)];
            match rng.random_range(0..5) {
                0 => withdraw(&mut draft, manifest.id()),
                1 => draft.revoke(identity(100 + number).id()),
                2 => draft.remove_release(manifest.id()),
                channel => promote(&mut draft, [LIVE, BETA][channel - 3], manifest, 0),
            }
            ledgers.push(draft.sign(&identity(PUBLISHER), number.into()).unwrap());
        }
        let folded = fold(&ledgers, &[]).sign(&identity(PUBLISHER), 99).unwrap();
        assert!(ledgers.iter().all(|it| folded.follows(it) && !it.follows(&folded)), "seed {seed}");
        ledgers.reverse();
        assert_eq!(fold(&[], &ledgers).sign(&identity(PUBLISHER), 99), Ok(folded), "seed {seed}");
    }
}

#[test]
fn a_revoked_keys_ledger_counts_for_nothing() {
    let revoked = after(&first(), 2, PUBLISHER, |it| it.revoke(identity(GRANTED).id()));
    let forged = after(&first(), 3, GRANTED, |draft| {
        promote(draft, BETA, &release_by(GRANTED, 2), 0);
        withdraw(draft, release(1).id());
    });
    let mut memory = Memory::of(&revoked);
    assert_eq!(memory.take_confirmed(&forged), Relation::Foreign);
    assert_eq!(memory, Memory::of(&revoked));
    let draft = fold(&[revoked.clone(), forged.clone()], &[]);
    assert!(draft.channel(BETA).is_none() && draft.withdrawal(release(1).id()).is_none());
    // An origin that holds it takes only what follows it.
    let folded =
        fold(&[revoked], std::slice::from_ref(&forged)).sign(&identity(PUBLISHER), 0).unwrap();
    assert!(folded.follows(&forged) && folded.channel(BETA).is_none());
}

#[test]
fn a_memory_keeps_the_stops_of_both_sides_of_a_fork() {
    let side = |number| after(&first(), number, GRANTED, |it| withdraw(it, release(number).id()));
    let mut memory = Memory::of(&side(2));
    assert_eq!(memory.take(&first()), Relation::Earlier);
    assert_eq!(memory.take(&side(3)), Relation::Forked);
    assert_eq!(memory.ledger(), Some(&side(2)));
    assert_eq!(memory.take_confirmed(&side(4)), Relation::Forked);
    assert_eq!(memory.ledger(), Some(&side(4)));
    assert!((2..=4).all(|it| memory.withdrawal(release(it).id()).is_some()));
    let bytes = memory.to_bytes();
    assert_eq!(Memory::from_bytes(&bytes), Ok(memory.clone()));
    assert!((0..bytes.len()).all(|at| Memory::from_bytes(&flipped(&bytes, at)).is_err()));
    let folded = fold(&[2, 3, 4].map(side), &[]).sign(&identity(GRANTED), 0).unwrap();
    assert_eq!(memory.take(&folded), Relation::Later);
    assert_eq!(memory, Memory::of(&folded));
}

#[test]
fn a_handover_ends_the_old_key_and_keeps_the_listed_releases() {
    let ledger = handed_over(&first(), 2);
    assert_eq!((ledger.game().id(), ledger.game().pin()), (game().id(), game().pin()));
    assert!(Memory::of(&first()).has_new_owner(&ledger));
    let [listed, unlisted] = [1, 2].map(|it| release(it).with_ledger(&ledger).0);
    assert_eq!([&listed, &unlisted].map(Manifest::stands), [true, false]);
    assert_eq!([&listed, &unlisted].map(|it| it.matches_pin(identity(HEIR).id())), [true, false]);
    let withdraws = |signer| {
        listed.amended(&Statement::withdrawal(listed.id(), &identity(signer), "").unwrap()).is_ok()
    };
    assert_eq!([HEIR, PUBLISHER, GRANTED].map(withdraws), [true, false, false]);
    let thiefs = after(&first(), 3, STRANGER, |draft| {
        draft.hand_over(&identity(PUBLISHER), identity(STRANGER).id()).unwrap();
    });
    for forged in [thiefs, after(&first(), 3, PUBLISHER, |_| {})] {
        assert_eq!(Memory::of(&ledger).take_confirmed(&forged), Relation::Foreign);
    }
    let refused = Draft::after(&ledger, change(3)).sign(&identity(PUBLISHER), 0);
    assert_eq!(refused, Err(LedgerError::StoppedKey));
}

#[test]
fn a_claim_of_a_game_passes_no_pin() {
    let (owner, stranger) = (identity(PUBLISHER).id(), identity(STRANGER));
    let given = Game::new(stranger.id(), "sky").handed_over(&stranger, owner);
    for claimed in [game(), given] {
        let terms = Terms { game: Some(claimed), ..terms() };
        let forged =
            Manifest::sign_objects(&[Object::of(b"x")], b"", [0; 16], 64, terms, &stranger);
        let forged = forged.unwrap().with_ledger(&first()).0;
        assert!(
            !forged.matches_pin(owner) && !forged.matches_pin(game().pin()) && !forged.stands()
        );
    }
    let pushed = release_by(GRANTED, 2);
    let ledger = after(&first(), 2, GRANTED, |it| promote(it, LIVE, &pushed, 0));
    assert!(!pushed.matches_pin(game().pin()));
    assert!(pushed.with_ledger(&ledger).0.matches_pin(game().pin()));
    assert!(!release(1).matches_pin(Game::new(owner, "another").pin()));
}

#[test]
fn a_manifest_shows_its_ledgers_amendments() {
    let (manifest, deadline) = (release(1), Some(Deadline { set_ms: 1, due_ms: 2 }));
    let unlocking = Unlocking { key: UnlockKey([7; 32]), at_ms: 5 };
    let origins = ["a:1", "b:1", "c:1"].map(String::from).to_vec();
    let ledger = after(&first(), 2, PUBLISHER, |draft| {
        draft.set_servers(manifest.id(), Servers { origins, ..Servers::default() });
        draft.set_deadline(manifest.id(), deadline);
        draft.set_unlock(manifest.id(), unlocking);
    });
    let (amended, relation) = manifest.with_ledger(&ledger);
    assert_eq!((relation, amended.terms().deadline), (Relation::Later, deadline));
    assert_eq!(amended.terms().origins[2].key, identity(30).id());
    assert_eq!(amended.unlocking(), Some(unlocking));
    assert_eq!(amended.with_ledger(&first()), (amended.clone(), Relation::Earlier));
    let withdrawn = after(&ledger, 3, GRANTED, |it| withdraw(it, manifest.id()));
    assert_eq!(amended.with_ledger(&withdrawn).0.withdrawal(), Some("bad"));
    for named in [ORIGINS[1], ADMISSION, 30] {
        let revoked = after(&ledger, 3, PUBLISHER, |it| it.revoke(identity(named).id()));
        assert!(amended.stands() && !amended.with_ledger(&revoked).0.stands());
    }
}

#[test]
fn a_manifest_names_its_objects_folders() {
    let (plain, key) = (release(1), identity(PUBLISHER));
    let pushed = plain.with_object_folders(&["0a1b", ""], &key).unwrap();
    let read = Manifest::from_bytes(&pushed.to_bytes()).unwrap();
    let path = |generation| plain.object(generation).unwrap().path();
    assert_eq!(read.object_path(0), Some(format!("0a1b/{}", path(0))));
    assert_eq!([read.object_path(1), read.object_path(2)], [Some(path(1)), None]);
    assert_eq!((read.index(), read.terms()), (plain.index(), plain.terms()));
    for folders in [&["..", ""][..], &["a/b", ""], &["0a"]] {
        assert!(plain.with_object_folders(folders, &key).is_err());
    }
}

#[test]
fn a_rollout_only_adds_installs_as_it_grows() {
    let (live, next) = (Some(release(1).id()), Some(release(2).id()));
    let takers = |percent| {
        let channel = ChannelState { live, next, percent, ..ChannelState::default() };
        let cohort = |it: &u128| Some(Cohort { seed: Some(it.to_le_bytes()), holds: None });
        Vec::from_iter((0..2000).filter(|it| channel.release_for(cohort(it)) == next))
    };
    assert_eq!([0, 100].map(|it| takers(it).len()), [0, 2000]);
    let (few, more) = (takers(5), takers(25));
    assert!((60..140).contains(&few.len()) && few.iter().all(|it| more.contains(it)));
}

#[test]
fn a_channels_file_has_the_ledger_and_hints() {
    let (patch, other) = (release(1).id(), release(2).id());
    let hints = vec![Hint { patch, location: "https://cdn.example.com/1".into() }];
    let file = ChannelFile { ledger: first(), hints };
    let bytes = file.to_bytes().unwrap();
    assert_eq!(ChannelFile::from_bytes(&bytes).as_ref(), Ok(&file));
    assert_eq!(Ledger::from_copy(&bytes), Ok(first()));
    assert!((0..bytes.len()).all(|len| ChannelFile::from_bytes(&bytes[..len]).is_err()));
    assert_eq!(Hint::locate(&file.hints, patch), file.hints[0].location);
    assert_eq!(Hint::locate(&file.hints, other), Hint::default_location(other));
    assert_eq!(ChannelFile::from_bytes(b"patchswarm channel 2\n.."), Err(LedgerError::Earlier));
    assert_eq!(ChannelFile::from_bytes(b"patchswarm channel 4\n.."), Err(LedgerError::Newer));
}

#[test]
fn a_games_ticket_admits_to_its_channels_releases_from_before_its_expiry() {
    let ledger = after(&first(), 2, PUBLISHER, |it| promote(it, BETA, &release(2), 2000));
    let [live, beta] = [1, 2].map(|it| release(it).with_ledger(&ledger).0);
    let peer = identity(UPLOADER).id();
    let ticket = |game: Game, channels: &[&str], expires_ms| {
        let channels = channels.iter().map(|it| GameGrant::channel_hash(it)).collect();
        let account = b"42".to_vec();
        let grant = GameGrant { game: game.id(), is_seeder: false, channels, account, expires_ms };
        Ticket::for_game(grant, &peer, &identity(ADMISSION))
    };
    let cases = [
        (ticket(game(), &[], None), [Ok(()), Ok(())]),
        (ticket(game(), &[LIVE], None), [Ok(()), Err(VerifyError::TicketChannel)]),
        (ticket(game(), &[LIVE, BETA], Some(2000)), [Ok(()), Err(VerifyError::TicketExpired)]),
        (ticket(Game::new(peer, "sky"), &[], None), [Err(VerifyError::TicketGame); 2]),
    ];
    for (ticket, verdicts) in cases {
        assert_eq!([&live, &beta].map(|it| ticket.admits(it, &peer)), verdicts);
        assert!(ticket.makes_answerable(&release(2), &peer));
        assert!(ticket.verify(&live, &identity(STRANGER).id()).is_err());
        assert_eq!(ticket.to_string().parse(), Ok(ticket));
    }
    // A release that a clock far ahead has entered is put right by its next promotion.
    let state = ChannelState { promoted_ms: 1500, ..ledger.channel(BETA).unwrap().clone() };
    let again = after(&ledger, 3, PUBLISHER, |it| it.set_channel(BETA, state));
    assert_eq!(ticket(game(), &[], Some(2000)).admits(&beta.with_ledger(&again).0, &peer), Ok(()));
}

#[test]
fn a_granted_key_leaves_the_owner_room_to_follow() {
    let fill = |draft: &mut Draft| {
        let entry = draft.release(release(1).id()).unwrap().to_entry();
        for number in 0..=Ledger::GRANTED_LEN_MAX / 2000 {
            let patch = PatchId(crate::Digest::of(&number.to_le_bytes()).0);
            draft.set_release(patch, ReleaseEntry { version: "x".repeat(2000), ..entry.clone() });
        }
    };
    let mut draft = Draft::after(&first(), change(2));
    fill(&mut draft);
    assert_eq!(draft.clone().sign(&identity(GRANTED), 2000).err(), Some(LedgerError::TooLong));
    let owners = draft.sign(&identity(PUBLISHER), 2000).unwrap();
    assert!(Ledger::from_bytes(&owners.to_bytes()).is_ok());
}

#[test]
fn a_withdrawal_for_a_fault_outlasts_one_for_a_key_in_either_order() {
    let (base, patch) = (first(), release(1).id());
    let for_a_key = Statement::withdrawal(patch, &identity(PUBLISHER), Draft::REISSUE_REASON);
    let revoked = after(&base, 2, PUBLISHER, |it| it.withdraw(patch, for_a_key.clone().unwrap()));
    assert!(Draft::after(&revoked, change(9)).awaits_reissue(patch));
    let mut later = Draft::after(&revoked, change(3));
    withdraw(&mut later, patch);
    assert!(!later.awaits_reissue(patch));
    for number in 3..12 {
        let faulty = after(&base, number, PUBLISHER, |it| withdraw(it, patch));
        let (signer, stored) = (identity(PUBLISHER).id(), &[revoked.clone(), faulty]);
        let copies = Copies { game: &game(), signer, stored, held: &[] };
        assert!(!Draft::merging(copies, change(20)).awaits_reissue(patch));
    }
}

#[test]
fn a_release_that_only_a_fork_keeps_passes_the_pin_and_awaits_that_sides_confirmation() {
    let (pushed, ours) = (release_by(GRANTED, 2), after(&first(), 2, PUBLISHER, |_| {}));
    let theirs = after(&first(), 3, GRANTED, |it| promote(it, LIVE, &pushed, 0));
    let in_either_order = [
        pushed.with_ledger(&ours).0.with_ledger(&theirs).0,
        pushed.with_ledger(&theirs).0.with_memory(&Memory::of(&ours)),
    ];
    for manifest in in_either_order {
        assert!(manifest.matches_pin(game().pin()) && manifest.may_stand() && !manifest.stands());
        assert!(manifest.with_confirmed_ledger(&theirs).0.stands());
        let revoked = after(&ours, 4, PUBLISHER, |it| it.revoke(identity(GRANTED).id()));
        let revoked = manifest.with_ledger(&revoked).0;
        assert!(!revoked.matches_pin(game().pin()) && !revoked.may_stand());
    }
}

#[test]
fn a_granted_keys_release_stands_only_with_the_rosters_origins() {
    let stands = |signer: u8, spare: u8| {
        let terms =
            Terms { game: Some(game()), spare_origins: vec![identity(spare).id()], ..terms() };
        let release =
            Manifest::sign_objects(&[Object::of(b"x")], b"", [0; 16], 64, terms, &identity(signer));
        let release = release.unwrap();
        let ledger = after(&first(), 2, GRANTED, |it| promote(it, LIVE, &release, 2000));
        release.with_ledger(&ledger).0.stands()
    };
    assert_eq!(
        [stands(GRANTED, 30), stands(GRANTED, STRANGER), stands(PUBLISHER, STRANGER)],
        [true, false, true]
    );
}

#[test]
fn a_withdrawn_build_takes_no_other_with_its_salt() {
    let (bad, good) = (release_by(GRANTED, 2), release(3));
    let ledger = after(&first(), 2, PUBLISHER, |draft| {
        withdraw(draft, bad.id());
        [&bad, &good].into_iter().for_each(|it| draft.withdraw_the_build_of(it));
    });
    let ledger = Ledger::from_bytes(&ledger.to_bytes()).unwrap();
    let again = bad.reissued(bad.terms().clone(), &identity(PUBLISHER)).unwrap();
    assert_eq!([again, good].map(|it| it.with_ledger(&ledger).0.stands()), [false, true]);
}

#[test]
fn two_rosters_that_have_both_changed_keep_each_origin_and_no_revoked_key() {
    let at = |key: u8, port: u8| RosterOrigin {
        key: identity(key).id(),
        address: Some(format!("a:{port}")),
    };
    let base = after(&first(), 2, PUBLISHER, |it| it.keys_mut().origins = vec![at(40, 1)]);
    for [replacing, adding] in [[3, 4], [4, 3]] {
        let replaced = after(&base, replacing, PUBLISHER, |draft| {
            draft.revoke(identity(40).id());
            draft.keys_mut().origins = vec![at(41, 1)];
        });
        let added = after(&base, adding, PUBLISHER, |it| it.keys_mut().origins.push(at(42, 2)));
        assert_eq!(fold(&[replaced], &[added]).keys().origins, [at(41, 1), at(42, 2)]);
    }
}
