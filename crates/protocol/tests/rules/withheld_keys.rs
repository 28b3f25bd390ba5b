//! Parents that bring stamps and pages cannot keep the keys back.

use patchswarm_protocol::wire::{CloseReason, Message, StampReply, Status};
use patchswarm_protocol::{Role, Verdict};
use patchswarm_trust::{Chain, NoncePath, Stamp, TagPage};

use crate::HONEST;
use crate::pairs::claim_route;
use crate::rig::{INTERVAL, Launch, Name, ORIGIN, OWN_ORIGIN, Rig, identity, rng};

const INJECTOR: Name = 50;

/// Answers this parent's seals and requests for pages as the second origin would.
pub(crate) fn answer_from_second_origin(rig: &mut Rig, parent: Name, second: &Chain) {
    let manifest = rig.launch.manifest.clone();
    let is_asked = |it: &Message| {
        matches!(it, Message::Seal(_) | Message::GetPages { .. }).then(|| it.clone())
    };
    for asked in rig.take(parent, is_asked) {
        let (signer, now_ms) = (identity(OWN_ORIGIN), rig.now.wall_ms);
        let answer = match asked {
            Message::Seal(seal) => {
                let (chain, index) = (second.id(), rig.next_key);
                let stamp = Stamp::issue(&manifest, &signer, chain, index, seal, now_ms, now_ms);
                let path = NoncePath::default();
                Message::Stamp(Box::new(StampReply { seal, path, stamp }))
            }
            Message::GetPages { index, generations, .. } => {
                let key = second.key(index).expand(&manifest);
                let page = |it| {
                    let bytes = rig.launch.generation(it);
                    TagPage::issue(&manifest, &signer, &key, it, &bytes).signed().clone()
                };
                Message::Pages(generations.into_iter().map(page).collect())
            }
            _ => unreachable!(),
        };
        rig.say(parent, answer);
    }
}

/// Tenths of an interval from a bad block to its failure. The honest neighbour has a route too.
/// It answers any seal, and repeats each key of the first origin in its status.
fn tenths_to_fail(parents_use_the_second_origin: bool) -> Option<u32> {
    const PARENTS: [Name; 2] = [10, 11];
    let mut rig = Rig::new(&Launch::of_generations(4), Role::Player);
    let manifest = rig.launch.manifest.clone();
    let second = Chain::new(&manifest, 1, 64, &mut rng(5));
    for origin in [ORIGIN, OWN_ORIGIN] {
        rig.connect(origin, true);
        rig.say(origin, Message::Goodbye(CloseReason::Full));
    }
    for parent in PARENTS {
        rig.link(parent);
        claim_route(&mut rig, parent, 3);
    }
    rig.link(HONEST);
    for tenth in 0..430_u32 {
        rig.wait(INTERVAL / 10);
        for parent in PARENTS {
            if parents_use_the_second_origin {
                answer_from_second_origin(&mut rig, parent, &second);
            } else {
                rig.stamp_seals(parent).into_iter().for_each(|it| rig.say(parent, it));
                rig.serve_pages(parent);
            }
        }
        rig.stamp_seals(HONEST).into_iter().for_each(|it| rig.say(HONEST, it));
        rig.serve_pages(HONEST);
        if tenth % 10 == 0 {
            let Message::Key(key) = rig.disclose() else { unreachable!() };
            let status = Status { distance: Some(4), key: Some(key), ..rig.plain_status() };
            rig.say(HONEST, Message::Status(status));
        }
        if tenth == 31 {
            rig.link_holder(INJECTOR);
            assert_eq!(rig.upload(INJECTOR, 1, rig.forgery()), 1);
        }
        if rig.mac_verdicts(Verdict::Fail) > 0 {
            return Some(tenth - 31);
        }
    }
    None
}

#[test]
fn parents_cannot_keep_back_the_keys_that_a_neighbour_follows() {
    let took = tenths_to_fail(false);
    assert!(took.is_some_and(|it| it <= 12), "{took:?}");
}

#[test]
fn nor_those_of_an_origin_that_no_neighbour_follows() {
    let took = tenths_to_fail(true);
    assert!(took.is_some_and(|it| it <= 15), "tenths of an interval, of 400: {took:?}");
}
