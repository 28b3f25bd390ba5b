//! A player starts on a state folder in which one file holds whatever the fuzzer likes.
//!
//! Its output is already saved, so it reads all its state and ends without opening a socket.

use std::fs;
use std::sync::LazyLock;
use std::time::Duration;

use patchswarm_coding::Coefficients;
use patchswarm_protocol::wire::{Address, Contact};
use patchswarm_runtime::{Error, Options, Part, Peer};
use serde_json::json;

use crate::rig::{BLOCK_LEN, Flaw, Launch, OWN_PEER, id, identity};
use crate::tagged;

const IDENTITY: &str = "identity.key";

/// The patch is open, so that even the ticket can be done without.
static LAUNCH: LazyLock<Launch> = LazyLock::new(|| Launch::new(3000, BLOCK_LEN, true));

/// Every file of a state folder, and what it might hold.
static FILES: LazyLock<Vec<(String, Vec<u8>)>> = LazyLock::new(|| {
    let patch = LAUNCH.manifest.id();
    let block = LAUNCH.block(2, 0, Coefficients::unit(0), Flaw::Bit(0));
    let address = Address { direct: Some(([127, 0, 0, 1], 9).into()), home: Some(0.into()) };
    let contacts = [Contact { peer: id(3), address, seeder: true }];
    let resume = json!({ "patch": patch, "contacts": contacts, "waited_ms": 5, "wall_ms": 7 });
    let proof = LAUNCH.proof(2, &block, 0).unwrap();
    vec![
        (IDENTITY.into(), identity(OWN_PEER).to_text().into()),
        ("ticket".into(), LAUNCH.ticket(OWN_PEER).to_string().into()),
        ("file.json".into(), json!({ "patch": patch, "path": "/patch" }).to_string().into()),
        ("resume.json".into(), resume.to_string().into()),
        (format!("evidence/{}.{patch:.16}.proof", id(2)), proof.to_bytes()),
    ]
});

pub fn run(input: &[u8]) {
    let [which, bytes @ ..] = input else { return };
    let Some((damaged, _)) = FILES.get(usize::from(*which)) else { return };
    let folder = tempfile::tempdir().unwrap();
    let (state, output) = (folder.path().join("state"), folder.path().join("patch"));
    fs::create_dir_all(state.join("evidence")).unwrap();
    fs::write(&output, &LAUNCH.bytes).unwrap();
    for (name, sound) in FILES.iter() {
        fs::write(state.join(name), if name == damaged { bytes } else { sound }).unwrap();
    }

    let part = Part::Player { output: output.clone(), linger: Duration::ZERO, repair: false };
    let options = Options::new((*LAUNCH.manifest).clone(), part, state);
    // Only the identity cannot be had again.
    match Peer::start(options).and_then(Peer::wait) {
        Ok(_) => {}
        Err(Error::IdentityDamaged(_)) if damaged == IDENTITY => {}
        Err(error) => panic!("a damaged {damaged} stops the peer: {error}"),
    }
    assert!(fs::read(output).unwrap() == *LAUNCH.bytes, "the saved output was changed");
}

pub fn seeds() -> Vec<Vec<u8>> {
    (0..).zip(FILES.iter()).map(|(which, (_, sound))| tagged(which, sound)).collect()
}
