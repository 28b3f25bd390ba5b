//! How ledgers spread on links, whatever a neighbour sends.

use std::time::Duration;

use patchswarm_protocol::statements::{Answer, Order, Place};
use patchswarm_protocol::wire::{LEDGER_PART_LEN, LedgerPart, Message};
use patchswarm_protocol::{Fault, Input, Role};
use patchswarm_trust::{
    ChangeId, ChannelState, Draft, Followed, GrantedKey, KeyRole, Ledger, LedgerHead, LedgerId,
    PatchId, Servers, Statement,
};

use crate::publishers_word::{A_ROUND, beside, file, mirror, started};
use crate::rig::{INTERVAL, Name, ORIGIN, PUBLISHER, Rig, id, identity};
use crate::{ATTACKER, HONEST, TAKER};

pub(crate) const CHANNEL: &str = "live.channel";
pub(crate) const HOUR_MS: u64 = 3_600_000;
pub(crate) const OTHER: PatchId = PatchId([9; 32]);

/// A key that the owner may grant, or hand the game to.
const DEPUTY: Name = 50;

/// The game's first ledger, in which the launch's patch is live.
pub(crate) fn first(rig: &Rig, valid_ms: Option<u64>) -> Ledger {
    let manifest = &rig.launch.manifest;
    let mut draft = Draft::new(manifest.game().unwrap().clone(), ChangeId([1; 16]));
    draft.set_channel(
        CHANNEL,
        ChannelState { live: Some(manifest.id()), valid_ms, ..Default::default() },
    );
    draft.sign(&identity(PUBLISHER), rig.now.wall_ms).unwrap()
}

/// The ledger that the change with this number makes of another.
pub(crate) fn next(ledger: &Ledger, change: u8, edit: impl FnOnce(&mut Draft)) -> Ledger {
    let mut draft = Draft::after(ledger, ChangeId([change; 16]));
    edit(&mut draft);
    draft.sign(&identity(PUBLISHER), ledger.signed_ms()).unwrap()
}

/// [`OTHER`] is live, and the launch's patch is still served.
pub(crate) fn promoted(rig: &Rig, ledger: &Ledger, change: u8) -> Ledger {
    let state = ChannelState {
        live: Some(OTHER),
        earlier: vec![rig.launch.manifest.id()],
        ..Default::default()
    };
    next(ledger, change, |it| it.set_channel(CHANNEL, state))
}

/// One of five parts.
fn long(ledger: &Ledger) -> Ledger {
    let stop = Statement::withdrawal(OTHER, &identity(PUBLISHER), &"r".repeat(400)).unwrap();
    let long =
        next(ledger, 2, |it| (100..240).for_each(|n| it.withdraw(PatchId([n; 32]), stop.clone())));
    assert_eq!(long.to_bytes().len().div_ceil(LEDGER_PART_LEN), 5);
    long
}

/// Restarts the node under the game's first ledger.
pub(crate) fn with_ledger(rig: &mut Rig, valid_ms: Option<u64>) -> Ledger {
    let ledger = first(rig, valid_ms);
    rig.settings.manifest = rig.settings.manifest.with_ledger(&ledger).0.into();
    rig.orders.clear();
    rig.restart();
    ledger
}

/// A node that came by the channel, which holds for so long.
pub(crate) fn following(role: Role, valid_ms: u64) -> (Rig, Ledger) {
    let location = "http://site.test/live.channel";
    let place = Place::Channel { location: location.into(), is_on_the_web: true };
    let mut rig = started(role, &[place, mirror()]);
    let (hints, manifest_at) = Default::default();
    let followed = Followed {
        name: CHANNEL.into(),
        location: location.into(),
        hints,
        manifest_at,
        cohort: None,
    };
    rig.settings.manifest = rig.launch.manifest.following(followed).into();
    let ledger = with_ledger(&mut rig, Some(valid_ms));
    (rig, ledger)
}

/// The head of a ledger that nobody has.
fn false_head(number: u8) -> Message {
    let (id, change, len) = (LedgerId([number; 16]), ChangeId([200; 16]), Ledger::LEN_MAX as u32);
    Message::LedgerHead(LedgerHead { id, change, renewed_ms: 0, len }.into())
}

impl Rig {
    /// This neighbour announces a ledger, and sends whatever is asked for at once.
    pub(crate) fn bring(&mut self, via: Name, ledger: &Ledger) {
        self.say(via, Message::LedgerHead(ledger.head().into()));
        self.send_parts(via, ledger);
    }

    pub(crate) fn send_parts(&mut self, via: Name, ledger: &Ledger) {
        while let Some(offset) = self.asked_offsets(via).pop() {
            self.say(via, Message::ledger_part(ledger, offset).unwrap());
        }
    }

    /// This neighbour fetches the ledger that the node has last announced to it.
    pub(crate) fn fetch_ledger(&mut self, name: Name) -> Option<Ledger> {
        let (head, mut bytes) = (self.heads(name).pop()?, Vec::new());
        while bytes.len() < head.len as usize {
            self.say(name, Message::GetLedger { offset: bytes.len() as u32 });
            bytes.extend(self.parts(name).pop()?.bytes);
        }
        Ledger::from_bytes(&bytes).ok()
    }

    /// The ledger that the node has last told its driver of, or else that it was started with.
    pub(crate) fn held(&self) -> Option<Ledger> {
        let changed = self.orders.iter().rev().find_map(|it| match it {
            Order::Changed(manifest) => Some(manifest),
            _ => None,
        });
        changed.unwrap_or(&self.settings.manifest).ledger().cloned()
    }

    pub(crate) fn heads(&mut self, name: Name) -> Vec<LedgerHead> {
        self.take(name, |it| if let Message::LedgerHead(head) = it { Some(**head) } else { None })
    }

    fn asked_offsets(&mut self, name: Name) -> Vec<u32> {
        self.take(
            name,
            |it| if let Message::GetLedger { offset } = it { Some(*offset) } else { None },
        )
    }

    fn parts(&mut self, name: Name) -> Vec<LedgerPart> {
        self.take(
            name,
            |it| if let Message::LedgerPart(part) = it { Some(*part.clone()) } else { None },
        )
    }
}

fn seeder() -> (Rig, Ledger) {
    let mut rig = started(Role::Seeder, &[beside()]);
    let first = with_ledger(&mut rig, None);
    (rig, first)
}

fn granting(first: &Ledger) -> Ledger {
    let grant = GrantedKey { name: "ci".into(), role: KeyRole::Push };
    next(first, 2, |it| _ = it.keys_mut().grants.insert(id(DEPUTY), grant))
}

#[test]
fn a_launch_with_no_ledger_sends_and_keeps_nothing_of_one() {
    let mut rig = started(Role::Seeder, &[]);
    rig.link(HONEST);
    rig.say(HONEST, Message::GetLedger { offset: 0 });
    rig.wait(A_ROUND);
    assert!(rig.heads(HONEST).is_empty() && rig.parts(HONEST).is_empty() && rig.orders.is_empty());
}

#[test]
fn a_ledger_from_a_neighbour_is_kept_and_passed_on_whole() {
    let (mut rig, first) = seeder();
    let later = long(&first);
    rig.link(TAKER);
    rig.link(HONEST);
    rig.bring(HONEST, &later);
    assert!(
        rig.orders.iter().any(|it| matches!(it, Order::Keep(it) if it.ledger() == Some(&later)))
    );
    assert_eq!(rig.fetch_ledger(TAKER), Some(later));
    assert_eq!((rig.fault_of(HONEST), rig.fault_of(TAKER)), (None, None));
}

#[test]
fn an_amendment_comes_by_a_ledger_beside_the_manifest_and_no_longer_by_a_statement_on_a_link() {
    let (mut rig, first) = seeder();
    let (origins, mirrors) = (vec!["127.0.0.1:10".to_string(); 2], Vec::new());
    let (patch, servers) =
        (rig.launch.manifest.id(), Servers { origins: origins.clone(), ..Servers::default() });
    let amended = next(&first, 2, |it| it.set_servers(patch, servers));
    rig.link(ATTACKER);
    let old = rig.signed(patchswarm_trust::Change::Servers { serial: 1, origins, mirrors });
    rig.say(ATTACKER, Message::Statement(old.into()));
    assert_eq!(rig.fault_of(ATTACKER), Some(Fault::Garbage));
    rig.drive(INTERVAL * 2, |_| file(amended.to_bytes()));
    let has_moved = |it: &Order| matches!(it, Order::Changed(it) if it.terms().origins[0].address.ends_with(":10"));
    assert_eq!(rig.orders.iter().filter(|it| has_moved(it)).count(), 1);
}

#[test]
fn a_receipt_for_a_ledger_waits_for_the_sync() {
    let (mut rig, first) = seeder();
    rig.connect(HONEST, false);
    rig.bring(HONEST, &next(&first, 2, |_| {}));
    rig.say(HONEST, Message::GetReceipt);
    assert_eq!(rig.receipts(HONEST), 0);
    rig.sync_statements();
    assert_eq!(rig.receipts(HONEST), 1);
}

#[test]
fn an_earlier_ledger_is_not_fetched_and_one_neighbour_is_asked_at_a_time() {
    let (mut rig, first) = seeder();
    let later = long(&first);
    [HONEST, TAKER, ATTACKER].into_iter().for_each(|name| _ = rig.link(name));
    for name in [HONEST, TAKER] {
        rig.say(name, Message::LedgerHead(later.head().into()));
    }
    rig.send_parts(HONEST, &later);
    rig.say(ATTACKER, Message::LedgerHead(first.head().into()));
    rig.wait(A_ROUND);
    assert_eq!(rig.held(), Some(later));
    assert!(rig.asked_offsets(TAKER).is_empty() && rig.asked_offsets(ATTACKER).is_empty());
}

#[test]
fn bytes_that_are_not_the_announced_ledger_cost_their_sender_the_link() {
    let (mut rig, first) = seeder();
    let later = next(&first, 2, |_| {});
    let mut altered = later.to_bytes();
    *altered.iter_mut().nth_back(5).unwrap() ^= 1;
    let forgeries =
        [altered, next(&first, 3, |_| {}).to_bytes(), vec![0], vec![0; LEDGER_PART_LEN]];
    for (name, bytes) in (10..).zip(forgeries) {
        rig.link(name);
        rig.say(name, Message::LedgerHead(later.head().into()));
        rig.say(name, Message::LedgerPart(LedgerPart { offset: 0, bytes }.into()));
        assert_eq!((rig.fault_of(name), rig.held()), (Some(Fault::Garbage), Some(first.clone())));
    }
}

#[test]
fn liars_who_keep_calling_delay_an_honest_neighbour_by_one_turn_and_an_origin_by_none() {
    for (sender, seconds_max) in [(HONEST, 3), (ORIGIN, 0)] {
        let (mut rig, first) = seeder();
        let later = long(&first);
        rig.link(sender);
        rig.connect(100, false);
        rig.say(100, false_head(0));
        rig.bring(sender, &later);
        for liar in 1..=seconds_max * 2 {
            rig.connect(100 + Name::from(liar), false);
            rig.say(100 + Name::from(liar), false_head(liar));
            rig.wait(Duration::from_millis(500));
            rig.send_parts(sender, &later);
        }
        assert_eq!(rig.held(), Some(later));
    }
}

#[test]
fn a_busy_origin_is_left_for_a_neighbour_and_liars_cannot_keep_it_from_its_next_turn() {
    for has_an_honest_neighbour in [true, false] {
        let (mut rig, first) = seeder();
        let later = long(&first);
        for name in [ORIGIN].into_iter().chain(has_an_honest_neighbour.then_some(HONEST)) {
            rig.link(name);
            rig.say(name, Message::LedgerHead(later.head().into()));
        }
        assert_eq!(rig.asked_offsets(ORIGIN), [0]);
        for liar in 0..if has_an_honest_neighbour { 2 } else { 8 } {
            rig.connect(100 + Name::from(liar), false);
            rig.say(100 + Name::from(liar), false_head(liar));
            rig.wait(Duration::from_millis(500));
            [HONEST, ORIGIN].into_iter().for_each(|name| rig.send_parts(name, &later));
        }
        assert_eq!(rig.held(), Some(later));
    }
}

#[test]
fn one_who_has_begun_gets_the_whole_ledger_before_the_others_get_any() {
    let (mut rig, first) = seeder();
    rig.link(HONEST);
    rig.bring(HONEST, &long(&first));
    rig.give(Input::UplinkSpeed(32 * LEDGER_PART_LEN as u64));
    for name in 10..20 {
        rig.link(name);
        rig.say(name, Message::GetLedger { offset: 0 });
    }
    for _ in 0..40 {
        for part in rig.parts(10) {
            rig.say(10, Message::GetLedger { offset: part.offset + LEDGER_PART_LEN as u32 });
        }
        rig.wait(Duration::from_millis(100));
    }
    assert!((11..20).all(|name| rig.parts(name).is_empty()));
}

#[test]
fn a_neighbour_that_keeps_changing_its_head_is_soon_asked_no_more() {
    let (mut rig, _) = seeder();
    rig.link(ATTACKER);
    for number in 0..100 {
        rig.say(ATTACKER, false_head(number));
        rig.wait(INTERVAL);
    }
    assert_eq!(rig.asked_offsets(ATTACKER).len(), 4);
}

#[test]
fn those_who_ask_share_a_quarter_of_the_uplink_in_turn_and_each_has_a_limit() {
    let (mut rig, first) = seeder();
    rig.link(HONEST);
    rig.bring(HONEST, &long(&first));
    rig.give(Input::UplinkSpeed(32 * LEDGER_PART_LEN as u64));
    let (askers, mut parts) = ([10, 11], [0, 0]);
    askers.into_iter().for_each(|name| _ = rig.link(name));
    for second in 1..=100 {
        for (name, count) in askers.into_iter().zip(&mut parts) {
            (0..10).for_each(|_| rig.say(name, Message::GetLedger { offset: 0 }));
            *count += rig.parts(name).len();
        }
        assert!(parts[0] + parts[1] <= second + 1 && parts[0].abs_diff(parts[1]) <= 2, "{parts:?}");
        rig.wait(Duration::from_secs(1));
    }
    assert_eq!(parts, [25, 25]);
}

#[test]
fn a_handover_is_taken_from_an_origin_or_the_own_site_and_from_no_other() {
    for giver in ["neighbour", "mirror", "origin", "site"] {
        let mut rig = started(Role::Seeder, &[beside(), mirror()]);
        let first = with_ledger(&mut rig, None);
        let mut draft = Draft::after(&first, ChangeId([2; 16]));
        draft.hand_over(&identity(PUBLISHER), id(DEPUTY)).unwrap();
        let handed = draft.sign(&identity(DEPUTY), 0).unwrap();
        let place = if giver == "site" { beside() } else { mirror() };
        let name = if giver == "origin" { ORIGIN } else { HONEST };
        if ["neighbour", "origin"].contains(&giver) {
            rig.link(name);
            rig.bring(name, &handed);
        } else {
            rig.drive(INTERVAL * 3, |it| {
                if *it == place { file(handed.to_bytes()) } else { Answer::Absent }
            });
        }
        assert_eq!(rig.held() == Some(handed), ["origin", "site"].contains(&giver), "{giver}");
    }
}

#[test]
fn an_origin_brings_a_handover_though_a_neighbour_has_brought_it_first() {
    let (mut rig, first) = seeder();
    let mut draft = Draft::after(&first, ChangeId([2; 16]));
    draft.hand_over(&identity(PUBLISHER), id(DEPUTY)).unwrap();
    let handed = draft.sign(&identity(DEPUTY), 0).unwrap();
    for name in [HONEST, ORIGIN] {
        rig.link(name);
        rig.bring(name, &handed);
    }
    assert_eq!(rig.held(), Some(handed));
}

#[test]
fn a_granted_keys_withdrawal_waits_for_the_ledger_that_grants_it() {
    let (mut rig, first) = seeder();
    let granted = granting(&first);
    let withdrawal =
        Statement::withdrawal(rig.launch.manifest.id(), &identity(DEPUTY), "").unwrap();
    rig.link(HONEST);
    rig.say(HONEST, Message::LedgerHead(granted.head().into()));
    rig.say(HONEST, Message::Statement(withdrawal.into()));
    assert!(!rig.node.is_withdrawn() && rig.fault_of(HONEST).is_none());
    rig.send_parts(HONEST, &granted);
    assert!(rig.node.is_withdrawn());

    rig.sync_statements();
    rig.connect(TAKER, false);
    assert_eq!(rig.fetch_ledger(TAKER), Some(granted));
}

#[test]
fn a_revoked_keys_withdrawal_is_void_and_costs_the_link_only_if_it_is_repeated() {
    let (mut rig, first) = seeder();
    let withdrawal =
        Statement::withdrawal(rig.launch.manifest.id(), &identity(DEPUTY), "").unwrap();
    rig.link(HONEST);
    rig.bring(HONEST, &next(&granting(&first), 3, |it| it.revoke(id(DEPUTY))));
    rig.link(TAKER);
    for fault in [None, Some(Fault::Garbage)] {
        rig.say(TAKER, Message::Statement(withdrawal.clone().into()));
        assert_eq!((rig.node.is_withdrawn(), rig.fault_of(TAKER)), (false, fault));
    }
}

#[test]
fn a_withdrawal_in_a_ledger_that_has_forked_holds() {
    let (mut rig, first) = seeder();
    let (patch, withdrawal) = (rig.launch.manifest.id(), rig.withdrawal());
    rig.link(HONEST);
    rig.bring(HONEST, &next(&first, 2, |_| {}));
    rig.bring(HONEST, &next(&first, 3, |it| it.withdraw(patch, withdrawal)));
    assert!(rig.node.is_withdrawn());
}
