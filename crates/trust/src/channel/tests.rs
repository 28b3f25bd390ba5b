use super::*;
use crate::fixture::identity;

const RENEWER: u8 = 9;

fn grant(serial: u64) -> ChannelGrant {
    let live =
        Listed { patch: PatchId([7; 32]), place: "1/release.manifest".into(), is_served: true };
    ChannelGrant {
        id: Some([7; 32]),
        product: "game".into(),
        name: "live.channel".into(),
        serial,
        highest_number: 1,
        releases: vec![live],
        renewer: identity(RENEWER).id(),
        valid_ms: 1000,
    }
}

/// Each of these keys has handed `product` over to the next.
fn lineage(product: &str, keys: &[u8]) -> Lineage {
    let mut lineage = Lineage::new(identity(keys[0]).id());
    for pair in keys.windows(2) {
        lineage.hand_over(product, &identity(pair[0]), identity(pair[1]).id());
    }
    lineage
}

fn signed(keys: &[u8], grant: ChannelGrant) -> Channel {
    let publisher = identity(*keys.last().unwrap());
    Channel::sign(lineage(&grant.product, keys), grant, &publisher, 0).unwrap()
}

#[test]
fn no_bit_can_be_changed_and_no_byte_added_or_cut_off() {
    let channel = signed(&[1, 2], grant(5)).renewed(&identity(RENEWER), 500).unwrap();
    let bytes = channel.to_bytes();
    assert_eq!(Channel::from_bytes(&bytes), Ok(channel));
    for at in 0..bytes.len() {
        assert!(Channel::from_bytes(&bytes[..at]).is_err(), "cut at {at}");
        let mut changed = bytes.clone();
        changed[at] ^= 1 << (at % 8);
        assert!(Channel::from_bytes(&changed).is_err(), "byte {at}");
    }
    assert!(Channel::from_bytes(&[&bytes[..], &[0]].concat()).is_err());
}

#[test]
fn the_renewer_can_move_the_expiry_and_nothing_else() {
    let (channel, renewer) = (signed(&[1], grant(5)), identity(RENEWER));
    let renewed = channel.renewed(&renewer, 700).unwrap();
    assert!(channel.has_expired(1000) && !renewed.has_expired(1699) && renewed.has_expired(1700));
    assert!(renewed.outranks(&channel) && !channel.outranks(&renewed) && channel.follows(&renewed));
    assert_eq!(channel.renewed(&identity(3), 700), Err(ChannelError::NotTheRenewer));
    let own = Channel::sign(channel.lineage().clone(), grant(6), &renewer, 0);
    assert_eq!(own, Err(ChannelError::Signature));
}

#[test]
fn a_later_grants_expiry_does_not_fit_an_earlier_one() {
    let (old, new) = (signed(&[1], grant(5)), signed(&[1], grant(6)));
    let new = new.renewed(&identity(RENEWER), 9000).unwrap();
    let spliced =
        Wire { expires_ms: new.0.expires_ms, renewed: new.0.renewed, ..Wire::clone(&old.0) };
    assert_eq!(spliced.check(), Err(ChannelError::Signature));
}

#[test]
fn only_a_later_grant_of_the_same_channel_follows() {
    let seen = signed(&[1], grant(5));
    assert!(seen.follows(&seen) && !seen.outranks(&seen) && signed(&[1], grant(6)).outranks(&seen));
    for other in [
        signed(&[1], grant(4)),
        signed(&[2], grant(6)),
        signed(&[1], ChannelGrant { name: "beta.channel".into(), ..grant(6) }),
        signed(&[1], ChannelGrant { product: "other".into(), ..grant(6) }),
    ] {
        assert!(!other.follows(&seen), "{other:?}");
    }
    let twin = signed(&[1], ChannelGrant { highest_number: 2, ..grant(5) });
    assert_ne!(twin.follows(&seen), seen.follows(&twin));
}

#[test]
fn a_handover_retires_the_old_key_whatever_serial_that_has_signed() {
    let (stolen, handed) = (signed(&[1], grant(u64::MAX)), signed(&[1, 2], grant(6)));
    assert!(handed.has_key(identity(1).id()) && handed.follows(&stolen));
    assert!(!stolen.follows(&handed) && !signed(&[1, 3], grant(7)).follows(&handed));
    assert_eq!(handed.renewed(&identity(1), 0), Err(ChannelError::NotTheRenewer));
    let back = Channel::sign(lineage("game", &[1, 2, 1]), grant(7), &identity(1), 0);
    assert_eq!(back, Err(ChannelError::RetiredKey));
}

#[test]
fn a_handover_needs_the_key_before_it_and_holds_for_one_product() {
    let mut forged = Lineage::new(identity(1).id());
    forged.hand_over("game", &identity(2), identity(2).id());
    for lineage in [forged, lineage("other", &[1, 2])] {
        assert_eq!(Channel::sign(lineage, grant(1), &identity(2), 0), Err(ChannelError::Signature));
    }
}

#[test]
fn a_handover_ends_the_old_key_for_its_product_alone() {
    let handover = signed(&[1, 2], grant(5)).handovers().next().unwrap();
    let ends = |product, keys: &[u8]| handover.ends(product, &lineage(product, keys));
    assert!(ends("game", &[1]) && ends("game", &[1, 3]) && ends("game", &[4, 1]));
    assert!(!ends("game", &[1, 2]) && !ends("game", &[1, 2, 3]) && !ends("game", &[2]));
    assert!(!ends("other", &[1]));
}

#[test]
fn a_serial_always_rises_but_a_new_key_counts_afresh() {
    let (same, new) = (lineage("game", &[1]), lineage("game", &[1, 2]));
    assert_eq!(signed(&[1], grant(500)).serial_after(&same, 70), Ok(501));
    assert_eq!(signed(&[1], grant(5)).serial_after(&same, 70), Ok(70));
    let used_up = signed(&[1], grant(u64::MAX));
    assert_eq!(used_up.serial_after(&same, 70), Err(ChannelError::SerialsUsedUp));
    assert_eq!(used_up.serial_after(&new, 70), Ok(70));
}
