//! Proofs on disk: checked by a fresh process, kept across restarts, and passed on.

use std::fs;
use std::sync::Arc;

use patchswarm_coding::Coefficients;
use patchswarm_runtime::{files, load_manifest};
use patchswarm_trust::{Block, Identity, Manifest, Proof, Ticket};

use crate::harness::{Launch, MIB};
use crate::orders::Steered;

/// Has the peer `cheat` sign a wrong block, and puts the proof in the origin's state folder.
/// Returns the culprit's key and the proof's path.
pub(crate) fn convict(launch: &Launch) -> (String, String) {
    let culprit = launch.succeed("identity --state cheat.state");
    let cheat = files::read_key(&launch.path("cheat.state/identity.key")).unwrap();
    let path = keep_proof(launch, &cheat, "pub/origin-0.key.state");
    (culprit, path)
}

/// Also runs the origin until its log names the culprit. An origin lists a proof only once that is synced, and a peer
/// that links before then gets the proof itself, with no suspension first.
pub(crate) fn convict_and_list(launch: &Launch) -> String {
    let (culprit, _) = convict(launch);
    let line = "origin pub/patch.manifest patch --key pub/origin-0.key --record listing";
    let mut origin = launch.start(line);
    origin.expect("started");
    let has_listed = || String::from_utf8_lossy(&launch.read("listing")).contains(r#""listed""#);
    origin.wait_until(|_| has_listed()).expect("the origin has ended");
    origin.terminate().expect_success();
    culprit
}

/// Like [`convict`], for a new key, and the release that was made in the folder `out`.
pub(crate) fn convict_in_release(launch: &Launch, out: &str, state: &str) {
    // With its ledger, which dates the block.
    let manifest =
        load_manifest(&launch.path(&format!("{out}/public/release.manifest")), None).unwrap();
    let bytes =
        launch.read(&format!("{out}/public/objects/{}", manifest.object(0).unwrap().path()));
    keep_proof_for((manifest, &bytes, out), launch, &Identity::generate(&mut rand::rng()), state);
}

pub(crate) fn keep_proof(launch: &Launch, cheat: &Identity, state: &str) -> String {
    let manifest = files::read_manifest(&launch.path("pub/patch.manifest")).unwrap();
    keep_proof_for((manifest, &launch.bytes, "pub"), launch, cheat, state)
}

/// Takes the bytes of the manifest's first generation, and the folder that has the admission key.
pub(crate) fn keep_proof_for(
    (manifest, bytes, out): (Manifest, &[u8], &str),
    launch: &Launch,
    cheat: &Identity,
    state: &str,
) -> String {
    let payload = vec![0; manifest.layout().block_len_of(0)].into();
    let (block, header) = Block::sign(&manifest, cheat, 0, Coefficients::unit(0), payload);
    let admission = files::read_key(&launch.path(&format!("{out}/admission.key"))).unwrap();
    let ticket = Ticket::issue(&manifest, &cheat.id(), &admission).naming(&manifest);
    let header = header.with_ticket(Arc::new(ticket));
    let conviction = Proof::build(&manifest, &header, &block.payload, bytes).unwrap();

    let path = format!("{state}/evidence/{}", name_of_proof(cheat, &manifest));
    fs::create_dir_all(launch.path(state).join("evidence")).unwrap();
    launch.write(&path, conviction.proof().to_bytes());
    path
}

/// A release's proof holds for its whole game, and is named for that.
pub(crate) fn name_of_proof(cheat: &Identity, manifest: &Manifest) -> String {
    let game = manifest.terms().game.as_ref().filter(|_| manifest.has_game_swarm());
    format!(
        "{}.{:.16}.proof",
        cheat.id(),
        game.map_or(manifest.id(), |it| patchswarm_trust::PatchId(it.id().0))
    )
}

#[test]
fn a_proof_convicts_only_unaltered_and_for_its_own_patch() {
    let launch = Launch::new(MIB, "");
    let (culprit, proof) = convict(&launch);
    assert!(
        launch.succeed(&format!("evidence verify pub/patch.manifest {proof}")).contains(&culprit)
    );

    launch.publish("patch", "other", "");
    launch.fail(&format!("evidence verify other/patch.manifest {proof}"), 10, "convicts nobody");
    let mut bytes = launch.read(&proof);
    *bytes.last_mut().unwrap() ^= 1;
    launch.write("altered", bytes);
    launch.fail("evidence verify pub/patch.manifest altered", 10, "convicts nobody");
    launch.fail("evidence verify pub/patch.manifest patch", 10, "evidence folder");
}

#[test]
fn a_kept_proof_reaches_later_arrivals_and_survives_their_restart() {
    let launch = Launch::new(MIB, "--open");
    let culprit = convict_and_list(&launch);
    let origin = launch.origin();
    let mut player = Steered::start(&launch, "--linger 1h");
    assert_eq!(player.process.expect("suspended")["culprits"][0], culprit);
    let asked = player.order("fetch_proof", &format!(r#","culprit":"{culprit}""#));
    // The proof may have come unasked, before the order was accepted.
    let told = asked.seen.iter().find(|it| it["event"] == "expelled").cloned();
    let expelled = told.unwrap_or_else(|| asked.expect("expelled"));
    assert_eq!(expelled["culprit"], culprit);
    let proof = expelled["proof"].as_str().unwrap();
    launch.succeed(&format!("evidence verify pub/patch.manifest {proof}"));

    drop((origin, player));
    let mut player = launch.get("out", "--linger 1h");
    assert_eq!(player.expect("progress")["expelled"], 1);
    assert_eq!(player.count("suspended"), 0);
    drop(player);
    launch.write(proof, &launch.read(proof)[1..]);
    // The origin's word still stands.
    assert_eq!(launch.get("out", "--linger 1h").expect("suspended")["culprits"][0], culprit);
    assert!(!launch.has(proof));
}

/// So many come at once that the origin writes them off its loop. On a busy machine it may have them
/// all before a kill. That launch must pass too, but another is then needed.
#[test]
fn an_origin_killed_in_a_mass_conviction_keeps_what_it_declared_and_learns_the_rest() {
    assert!((0..8).any(|_| kill_in_a_mass_conviction()), "the kill came too late to show anything");
}

/// Returns whether each kill came while proofs were still to come.
fn kill_in_a_mass_conviction() -> bool {
    const CULPRITS: usize = 1500;
    let launch = Launch::new(MIB, "");
    let options = launch.admit("witness");
    for _ in 0..CULPRITS {
        keep_proof(&launch, &Identity::generate(&mut rand::rng()), "witness.state");
    }
    let _witness = launch.seed("patch", &options);
    let kept = || fs::read_dir(launch.path("pub/origin-0.key.state/evidence")).unwrap().count();

    let (mut declared, mut is_in_time) = (Vec::new(), true);
    for (lifetime, next) in [(1, 30), (30, 100), (100, 1)] {
        let mut origin = launch.origin();
        (0..lifetime).for_each(|_| _ = origin.expect("expelled"));
        origin.kill().end();
        declared.extend(origin.seen.iter().filter_map(|it| Some(it["proof"].as_str()?.to_owned())));
        let manifest = files::read_manifest(&launch.path("pub/patch.manifest")).unwrap();
        for path in &declared {
            Proof::from_bytes(&launch.read(path)).unwrap().verify(&manifest).unwrap();
        }
        // The next round waits for new convictions, so there must be enough left.
        is_in_time = kept() + next <= CULPRITS;
        if !is_in_time {
            break;
        }
    }
    let mut origin = launch.origin();
    while origin.expect("progress")["expelled"] != CULPRITS {}
    origin.terminate().expect_success();
    assert_eq!(kept(), CULPRITS);
    is_in_time
}

#[test]
fn the_culprit_is_told_that_it_is_expelled() {
    let launch = Launch::new(MIB, "");
    convict(&launch);
    let _origin = launch.origin();
    let mut cheat = launch.get("out", &launch.admit("cheat"));
    assert_eq!(cheat.expect("turned_away")["expelled"], true);
    assert_eq!(cheat.expect("progress")["done_bytes"], 0);
}
