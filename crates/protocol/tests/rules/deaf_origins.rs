//! Origins that still speak, but hear nothing.

use std::sync::Arc;

use patchswarm_trust::{Manifest, Origin};

use crate::HONEST;
use crate::audits::{audits, launch, victim};
use crate::rig::{INTERVAL, Name, ORIGIN, OWN_ORIGIN, PUBLISHER, id, identity};

const ORIGINS: [Name; 3] = [ORIGIN, OWN_ORIGIN, 60];

/// Only two are asked at first, so the third's silence says nothing.
#[test]
fn a_third_origin_does_not_keep_an_audit_from_the_other_holders() {
    let mut launch = launch();
    let mut terms = launch.manifest.terms().clone();
    terms.origins.push(Origin { key: id(ORIGINS[2]), ..terms.origins[0].clone() });
    let (layout, publisher) = (launch.manifest.layout(), identity(PUBLISHER));
    launch.manifest =
        Arc::new(Manifest::publish(&launch.bytes[..], layout.clone(), terms, &publisher).unwrap());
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
