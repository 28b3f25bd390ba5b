use patchswarm_coding::Coefficients;
use patchswarm_trust::{
    Block, Date, Digest, Identity, Layout, Manifest, Object, Proof, Terms, Ticket,
};
use tempfile::TempDir;

use super::*;
use crate::state::State;

const BLOCK_LEN: usize = 64;
const PATCH: [u8; 32 * BLOCK_LEN] = [0; _];

/// An origin that has just been given so many proofs, and the culprits in order.
fn origin_with(count: usize, folder: &TempDir) -> (Proofs, Vec<PeerId>) {
    peer_with(count, folder, Role::Origin, |_| {})
}

fn peer_with(
    count: usize,
    folder: &TempDir,
    role: Role,
    prepare: impl FnOnce(&mut Proofs),
) -> (Proofs, Vec<PeerId>) {
    let studio = Identity::from_bytes(&[1; 32]);
    let terms = Terms { open: true, ..Terms::example(studio.id()) };
    let layout = Layout::new(PATCH.len() as u64, BLOCK_LEN).unwrap();
    let manifest = Manifest::publish(&PATCH[..], layout, terms, &studio).unwrap();
    let evidence = State::open(folder.path(), &manifest).unwrap().evidence().unwrap();
    let mut proofs = Proofs::new(evidence.clone(), evidence.recover().unwrap(), role, &[]);
    prepare(&mut proofs);
    let convict = |_| {
        let cheat = Identity::generate(&mut rand::rng());
        let wrong = vec![1; BLOCK_LEN].into();
        let (block, header) = Block::sign(&manifest, &cheat, 0, Coefficients::unit(0), wrong);
        let header = header.with_ticket(Arc::new(Ticket::issue(&manifest, &cheat.id(), &studio)));
        let conviction = Proof::build(&manifest, &header, &block.payload, &PATCH).unwrap();
        proofs.keep(conviction.into());
        cheat.id()
    };
    let culprits = sorted((0..count).map(convict).collect());
    (proofs, culprits)
}

fn sorted(mut culprits: Vec<PeerId>) -> Vec<PeerId> {
    culprits.sort_unstable();
    culprits
}

#[tokio::test]
async fn a_few_proofs_are_written_before_the_turn_ends() {
    let folder = TempDir::new().unwrap();
    let (mut proofs, culprits) = origin_with(FEW, &folder);
    proofs.flush().await;
    assert!(proofs.writing.is_idle());
    assert_eq!(sorted(proofs.evidence.culprits().unwrap()), culprits);
}

#[tokio::test]
async fn a_flood_is_handed_out_at_once_and_declared_only_from_the_disk() {
    let folder = TempDir::new().unwrap();
    let (mut proofs, culprits) = origin_with(300, &folder);
    for culprit in &culprits {
        assert!(proofs.held(culprit).is_some());
    }
    proofs.flush().await;
    proofs.finished().await.unwrap();
    assert!(proofs.take_synced().is_empty(), "written is not synced");

    proofs.finish().await.unwrap();
    assert_eq!(sorted(proofs.take_synced()), culprits);
    assert_eq!(sorted(proofs.evidence.culprits().unwrap()), culprits);
}

#[tokio::test]
async fn a_flood_that_was_declared_survives_the_loss_of_its_files() {
    let folder = TempDir::new().unwrap();
    let (mut proofs, culprits) = origin_with(300, &folder);
    proofs.finish().await.unwrap();
    // None of these files was synced, so a power cut may leave it empty, or take it.
    std::fs::write(&*proofs.evidence.path(&culprits[0]), "").unwrap();
    std::fs::remove_file(&*proofs.evidence.path(&culprits[1])).unwrap();
    proofs.evidence.recover().unwrap();
    assert_eq!(sorted(proofs.evidence.culprits().unwrap()), culprits);
}

#[tokio::test]
async fn an_earlier_programs_flood_survives_too_and_a_games_keeps_its_object_and_date() {
    let folder = TempDir::new().unwrap();
    let (mut proofs, culprits) = origin_with(1, &folder);
    proofs.finish().await.unwrap();
    let (evidence, path) = (&proofs.evidence, proofs.evidence.path(&culprits[0]));
    let file = std::fs::read(&*path).unwrap();
    let entry = file.strip_prefix(b"patchswarm proof 1\n").unwrap();
    let mut files = folder.path().read_dir().unwrap().map(|it| it.unwrap().path());
    let journal = files.find(|it| it.file_stem().unwrap() == "proofs").unwrap();
    let (len, check) = ((entry.len() as u32).to_le_bytes(), Digest::of(entry).0);
    std::fs::write(journal, [&len, &check[..8], entry].concat()).unwrap();
    std::fs::remove_file(&*path).unwrap();
    let floods = evidence.recover().unwrap();
    assert_eq!(evidence.culprits().unwrap(), culprits);

    let mut of_a_game = Proof::from_bytes(&file).unwrap();
    (of_a_game.object, of_a_game.signature.date) = (Some(Object::of(&PATCH)), Some(Date(7)));
    floods.append(&[of_a_game.clone().into()]).unwrap();
    evidence.recover().unwrap();
    assert_eq!(std::fs::read(&*path).unwrap(), of_a_game.to_bytes());
}

#[tokio::test]
async fn a_proof_that_the_disk_refuses_is_handed_out_but_declared_only_after_a_later_try() {
    for (role, count) in [(Role::Origin, 1), (Role::Origin, 30), (Role::Player, 1)] {
        let folder = TempDir::new().unwrap();
        let evidence = folder.path().join("evidence");
        // A folder that was only missing would be made again.
        let break_disk = |_: &mut Proofs| {
            std::fs::remove_dir(&evidence).unwrap();
            std::fs::write(&evidence, "").unwrap();
        };
        let (mut proofs, culprits) = peer_with(count, &folder, role, break_disk);
        proofs.finish().await.unwrap();
        assert!(proofs.take_synced().is_empty());
        for culprit in &culprits {
            assert!(proofs.held(culprit).is_some());
        }

        std::fs::remove_file(&evidence).unwrap();
        std::fs::create_dir(&evidence).unwrap();
        proofs.finish().await.unwrap();
        assert_eq!(sorted(proofs.take_synced()), culprits);
        assert_eq!(sorted(proofs.evidence.culprits().unwrap()), culprits);
    }
}

#[tokio::test]
async fn an_open_patch_keeps_only_so_many_proofs_on_disk() {
    let folder = TempDir::new().unwrap();
    let nearly_fill = |proofs: &mut Proofs| proofs.room -= 65_536 - 10;
    let (mut proofs, culprits) = peer_with(30, &folder, Role::Origin, nearly_fill);
    proofs.finish().await.unwrap();
    assert_eq!(proofs.evidence.culprits().unwrap().len(), 10);
    assert_eq!(sorted(proofs.take_synced()), sorted(proofs.evidence.culprits().unwrap()));
    for culprit in &culprits {
        assert!(proofs.held(culprit).is_some());
    }
}

#[tokio::test]
async fn a_proof_that_cannot_be_read_is_not_deleted_but_a_rotten_one_is() {
    let folder = TempDir::new().unwrap();
    let (mut proofs, culprits) = origin_with(2, &folder);
    proofs.finish().await.unwrap();
    let [unreadable, rotten] = [0, 1].map(|it| proofs.evidence.path(&culprits[it]).to_path_buf());
    std::fs::write(&rotten, "rot").unwrap();
    // Of the ways to fail a read, this one needs no privilege and stops root too.
    #[cfg(unix)]
    {
        std::fs::remove_file(&unreadable).unwrap();
        std::os::unix::fs::symlink(&unreadable, &unreadable).unwrap();
    }
    proofs.evidence.culprits().unwrap();
    assert!(unreadable.symlink_metadata().is_ok() && !rotten.exists());
}

#[tokio::test]
async fn a_source_writes_a_proof_again_when_its_file_rots_or_else_says_that_it_is_lost() {
    let folder = TempDir::new().unwrap();
    let (mut proofs, culprits) = origin_with(2, &folder);
    proofs.finish().await.unwrap();
    proofs.take_synced();
    culprits.iter().for_each(|it| std::fs::write(&*proofs.evidence.path(it), "rot").unwrap());
    proofs.held.remove(&culprits[1]);
    let mut lost = Vec::new();
    for _ in 0..4 {
        lost.extend(proofs.scrub().await);
    }
    assert_eq!(lost, [culprits[1]]);
    proofs.finish().await.unwrap();
    assert_eq!(proofs.evidence.culprits().unwrap(), [culprits[0]]);
}

#[tokio::test]
async fn late_proofs_are_kept_apart_and_no_journal_brings_back_one_that_was_dropped() {
    let folder = TempDir::new().unwrap();
    let mut for_good = None;
    let (mut proofs, culprits) = peer_with(30, &folder, Role::Origin, |proofs| {
        for_good = Some(proofs.evidence.clone());
        *proofs = Proofs::late(proofs.evidence.late(), &[]);
    });
    proofs.finish().await.unwrap();
    assert_eq!(sorted(proofs.take_synced()), culprits);
    proofs.discard(culprits[0]).await;
    for (at, culprit) in culprits[1..].iter().rev().enumerate() {
        let file = std::fs::File::options().write(true).open(&*proofs.evidence.path(culprit));
        let time =
            std::time::UNIX_EPOCH + std::time::Duration::from_secs(1 << 30 | (at as u64) << 2);
        file.unwrap().set_modified(time).unwrap();
    }

    let for_good = for_good.unwrap();
    for_good.recover().unwrap();
    assert!(for_good.culprits().unwrap().is_empty());
    assert!(
        for_good
            .late()
            .culprits_by_age()
            .unwrap()
            .iter()
            .map(|it| &it.0)
            .eq(culprits[1..].iter().rev())
    );
}

#[test]
fn an_amnesty_voids_a_proof_whose_file_another_node_has_deleted() {
    use patchswarm_trust::{Amnesty, ChangeId, Draft, Game};

    let (folder, studio) = (TempDir::new().unwrap(), Identity::from_bytes(&[1; 32]));
    let game = Game::new(studio.id(), "kestrel");
    let terms = Terms { game: Some(game.clone()), ..Terms::example(studio.id()) };
    let release =
        Manifest::sign_objects(&[Object::of(&PATCH)], b"", [0; 16], BLOCK_LEN, terms, &studio)
            .unwrap();
    let evidence = State::open(folder.path(), &release).unwrap().evidence().unwrap();
    let kept = [(PeerId([2; 32]), Some(Date(5))), (PeerId([3; 32]), Some(Date(15)))];
    let mut proofs =
        Proofs::new(evidence.clone(), evidence.recover().unwrap(), Role::Origin, &kept);

    let mut draft = Draft::new(game, ChangeId([1; 16]));
    draft.keys_mut().amnesties.insert(Amnesty { from_ms: 10, until_ms: 20 });
    let (pardoning, _) = release.with_ledger(&draft.sign(&studio, 20).unwrap());
    assert_eq!(proofs.discard_void(&pardoning), [kept[1].0].into());
}
