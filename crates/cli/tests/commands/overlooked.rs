//! What the publisher's commands and a new origin overlook. Each has an open page in journal/bugs.

use crate::vouching::{imaged, on_machine, update};

#[test]
#[should_panic(expected = "known issue: an admission key stands for a vouch")]
fn a_new_origin_beside_an_admission_key_awaits_a_vouch() {
    let launch = imaged("");
    launch.copy("pub2/admission.key", "admission.key");
    let _origin = on_machine(&launch, "first", 0, launch.port);
    let (code, _) = update(&launch, "game", "--ask-for 20s").end();
    assert_eq!(code, Some(13), "known issue: an admission key stands for a vouch");
}
