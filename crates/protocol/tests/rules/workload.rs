//! Audits have a share of a peer's time, whatever its machine, and the work that matters has the rest.

use patchswarm_protocol::Role;
use patchswarm_protocol::wire::{Message, Request};

use crate::audits::{audits, flood, launch};
use crate::rig::{Flaw, INTERVAL, Launch, ORIGIN, Rig};
use crate::{HONEST, TAKER, keyed_player};

#[test]
fn a_flooded_holder_spends_the_same_small_share_of_its_time_on_audits_however_slow_it_is() {
    for read_ms in [2, 8, 32] {
        let mut rig = Rig::new(&launch(), Role::Seeder);
        let spent_ms = flood(&mut rig, 50, read_ms) * read_ms;
        // The budget starts with half an interval in hand, and ends with an overdraft and four reads under way.
        assert!((125..=190 + 5 * read_ms).contains(&spent_ms), "{spent_ms} ms, at {read_ms} each");
    }
}

#[test]
fn a_player_makes_no_audit_while_its_own_checks_wait() {
    let mut rig = keyed_player(8);
    [HONEST, TAKER].into_iter().for_each(|name| rig.link_holder(name));
    assert!(rig.upload(HONEST, 8, Flaw::None) > 0);
    rig.holds_jobs = true;
    rig.key_round(ORIGIN);
    let checks = rig.jobs.len();
    assert!(checks > 0);
    for _ in 0..20 {
        rig.wait(INTERVAL / 10);
        while rig.jobs.len() > checks {
            rig.finish_job(checks);
        }
    }
    assert!(audits(&mut rig, TAKER).is_empty());
}

#[test]
fn an_origin_tags_before_it_mixes() {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Origin);
    rig.link(TAKER);
    rig.holds_jobs = true;
    let (chain, index) = rig.stamped_key(TAKER, INTERVAL / 100);
    rig.say(TAKER, Message::Request(Request { generation: 0, blocks: 1, gaps: Vec::new() }));
    rig.say(TAKER, Message::GetPages { chain, index, generations: vec![0] });
    let [mix, tag] = &rig.jobs[..] else { panic!("{:?}", rig.jobs) };
    assert!(tag.priority() < mix.priority());
}
