//! Origins that still speak, but hear nothing.

use std::sync::Arc;

use patchswarm_trust::{Manifest, Origin};

use crate::audits::{audits, launch, victim};
use crate::rig::{Flaw, INTERVAL, Name, ORIGIN, OWN_ORIGIN, PUBLISHER, Rig, id, identity};
use crate::{HONEST, TAKER};

const ORIGINS: [Name; 3] = [ORIGIN, OWN_ORIGIN, 60];

/// Only two are asked at first, so the third's silence says nothing.
#[test]
fn a_third_origin_does_not_keep_an_audit_from_the_other_holders() {
    let mut launch = launch();
    let mut terms = launch.manifest.terms().clone();
    terms.origins.push(Origin { key: id(ORIGINS[2]), ..terms.origins[0].clone() });
    let (layout, publisher) = (launch.manifest.layout(), identity(PUBLISHER));
    launch.manifest =
        Arc::new(Manifest::publish(&launch.bytes[..], layout, terms, &publisher).unwrap());
    let mut rig = victim(&launch);
    ORIGINS.into_iter().chain([HONEST]).for_each(|name| rig.link_holder(name));
    let is_asked = (0..40).any(|_| {
        rig.wait(INTERVAL / 20);
        ORIGINS.into_iter().any(|origin| !audits(&mut rig, origin).is_empty())
    });
    assert!(is_asked);
    rig.wait(INTERVAL / 5);
    assert!(audits(&mut rig, HONEST).is_empty(), "the origins get a moment to answer");
    rig.wait(INTERVAL / 5);
    assert!(!audits(&mut rig, HONEST).is_empty(), "no other holder is asked");
}

/// Each block that becomes overdue is put to the origins anew.
#[test]
fn nor_do_two_while_more_blocks_of_the_generation_keep_coming() {
    let mut rig = victim(&launch());
    [ORIGIN, OWN_ORIGIN, HONEST, TAKER].into_iter().for_each(|name| rig.link_holder(name));
    let first_asked = |rig: &mut Rig, name, tenths| {
        (0..tenths).any(|_| {
            rig.wait(INTERVAL / 10);
            assert_eq!(rig.upload(TAKER, 1, Flaw::None), 1);
            !audits(rig, name).is_empty()
        })
    };
    assert!(first_asked(&mut rig, ORIGIN, 20));
    assert!(first_asked(&mut rig, HONEST, 5), "no other holder is asked");
}
