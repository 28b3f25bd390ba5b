//! Visits every state of a store, its origins and overlapping commands, within each scene's budget of faults.
//!
//! Ledgers, folds and origins are the product's own [`Ledger`], [`Draft`] and [`Keeper`]. Only the commands'
//! routine and the network are modelled. Any step may be put off for ever, which covers a killed command and
//! a store or an origin that is out of reach. Anyone may hand an origin any ledger that was ever signed.
//!
//! [`Ledger`]: patchswarm_trust::Ledger
//! [`Draft`]: patchswarm_trust::Draft
//! [`Keeper`]: patchswarm_trust::Keeper

mod channel;
mod game;
mod world;

use game::Command::{
    self, AddOrigin, HandOver, Import, Move, Promote, Prune, Reissue, Repair, Revoke,
    RevokeCommonKey, Withdraw, WithdrawAlone,
};
use game::Thief;
use world::{Rule, Scene};

const LIVE: Command = Promote(0);
const BETA: Command = Promote(1);

const fn scene(origins: usize, commands: &'static [Command]) -> Scene {
    Scene {
        origins,
        commands,
        starts: 0,
        restores: 0,
        thief: None,
        is_by_hand: false,
        has_a_cache: false,
    }
}

const LONE: Scene = Scene { starts: 2, restores: 1, ..scene(1, &[Withdraw, LIVE]) };
const TWO: Scene = Scene { starts: 1, restores: 1, ..scene(2, &[Withdraw, LIVE]) };
const TWO_PROMOTIONS: Scene = Scene { restores: 1, ..scene(2, &[LIVE, LIVE]) };
const BY_HAND: Scene = Scene { starts: 1, is_by_hand: true, ..scene(1, &[Withdraw, LIVE]) };
const NO_ORIGINS: Scene = Scene {
    restores: 1,
    thief: Some(Thief::OfTheGrantedKey),
    ..scene(0, &[Withdraw, LIVE, LIVE, Revoke])
};
const ADDED_AT_A_FORK: Scene = Scene { restores: 1, ..scene(1, &[AddOrigin, Withdraw, Repair]) };
const THIEF: Option<Thief> = Some(Thief::OfTheGrantedKey);
const STEP_BACK: Scene =
    Scene { starts: 1, restores: 1, thief: THIEF, ..scene(1, &[Revoke, Reissue]) };
const TWO_REVOCATIONS: Scene =
    Scene { thief: THIEF, ..scene(1, &[RevokeCommonKey, Reissue, Revoke]) };
const BEHIND_A_CACHE: Scene = Scene { starts: 2, has_a_cache: true, ..scene(1, &[Withdraw, LIVE]) };
const OUTAGE: Scene = Scene { starts: 2, ..scene(1, &[WithdrawAlone, LIVE]) };
const LOST_REISSUE: Scene =
    Scene { restores: 1, ..scene(1, &[RevokeCommonKey, Reissue, Withdraw]) };
const STOLEN_OWNER: Scene = Scene { thief: Some(Thief::OfTheFirstOwner), ..scene(1, &[HandOver]) };

macro_rules! holds {
    ($($name:ident: $scene:expr;)*) => {$(
        #[test]
        fn $name() {
            let visited = world::explore($scene, None).unwrap_or_else(|story| panic!("{story}"));
            println!("{visited:?}");
            assert!(visited.after_a_confirmation > 0, "no change was ever confirmed");
        }
    )*};
}

holds! {
    a_lone_origin: LONE;
    two_origins: TWO;
    two_promotions: TWO_PROMOTIONS;
    three_commands: Scene { starts: 1, restores: 1, ..scene(1, &[LIVE, LIVE, Withdraw]) };
    no_origins: NO_ORIGINS;
    uploads_by_hand: BY_HAND;
    three_uploads_by_hand: Scene { is_by_hand: true, ..scene(1, &[LIVE, LIVE, Withdraw]) };
    a_stolen_granted_key:
        Scene { starts: 1, thief: Some(Thief::OfTheGrantedKey), ..scene(1, &[Revoke, Withdraw]) };
    a_stolen_granted_key_and_restores: Scene {
        starts: 1, restores: 1, thief: Some(Thief::OfTheGrantedKey), ..scene(2, &[Revoke])
    };
    a_step_back_from_a_thiefs_release: STEP_BACK;
    a_thiefs_release_and_two_revocations: TWO_REVOCATIONS;
    a_reissue_and_a_withdrawal:
        Scene { starts: 1, restores: 1, ..scene(1, &[RevokeCommonKey, Reissue, Withdraw]) };
    a_reissue_and_a_withdrawal_by_hand:
        Scene { is_by_hand: true, ..scene(1, &[RevokeCommonKey, Reissue, Withdraw]) };
    a_reissue_and_a_withdrawal_are_folded:
        Scene { restores: 1, ..scene(1, &[RevokeCommonKey, Reissue, Withdraw, Repair]) };
    a_reissue_and_a_promotion:
        Scene { starts: 1, restores: 1, ..scene(1, &[RevokeCommonKey, Reissue, LIVE]) };
    a_handover_ends_a_stolen_grant:
        Scene { starts: 1, restores: 1, thief: THIEF, ..scene(1, &[HandOver, Revoke]) };
    a_handover_voids_an_ended_grants_withdrawal: Scene { starts: 1, thief: THIEF, ..scene(1, &[HandOver]) };
    two_channels: Scene { starts: 1, restores: 1, ..scene(1, &[LIVE, BETA, LIVE]) };
    two_channels_by_hand: Scene { is_by_hand: true, ..scene(1, &[LIVE, BETA, Withdraw]) };
    a_handover: Scene { starts: 1, restores: 1, ..scene(1, &[HandOver, LIVE, Withdraw]) };
    a_handover_by_hand: Scene { starts: 1, is_by_hand: true, ..scene(1, &[HandOver, LIVE]) };
    a_handover_after_a_theft: Scene {
        starts: 1, restores: 1, thief: Some(Thief::OfTheFirstOwner), ..scene(1, &[HandOver, LIVE])
    };
    a_handover_beside_a_thief: STOLEN_OWNER;
    an_origin_behind_a_cache: BEHIND_A_CACHE;
    a_withdrawal_that_travels_alone: OUTAGE;
    a_restore_to_a_new_address: Scene { restores: 1, ..scene(1, &[AddOrigin, Move, Withdraw]) };
    a_revocation_and_a_new_address: Scene { restores: 1, ..scene(1, &[RevokeCommonKey, Move, Withdraw]) };
    pruning: Scene { starts: 1, restores: 1, ..scene(1, &[LIVE, Prune, Withdraw]) };
    pruning_a_thiefs_release: Scene { restores: 1, thief: THIEF, ..scene(1, &[Revoke, Reissue, Prune]) };
    an_added_origin: Scene { starts: 1, restores: 1, ..scene(1, &[AddOrigin, Withdraw]) };
    an_origin_added_at_a_fork: ADDED_AT_A_FORK;
    an_origin_added_by_hand: Scene { is_by_hand: true, ..scene(1, &[AddOrigin, LIVE]) };
    two_imports: Scene { starts: 1, restores: 1, ..scene(1, &[Import(1), Import(2), LIVE]) };
    two_imports_by_hand: Scene { is_by_hand: true, ..scene(1, &[Import(1), Import(2), LIVE]) };
}

macro_rules! breaks {
    ($($name:ident: $rule:ident in $scene:expr;)*) => {$(
        #[test]
        fn $name() {
            let story = world::explore($scene, Some(Rule::$rule)).expect_err("the rule is not needed");
            println!("{story}");
        }
    )*};
}

breaks! {
    breaks_without_the_swap: Swap in NO_ORIGINS;
    breaks_if_an_origin_trusts_its_disk: UnsureAtStart in LONE;
    breaks_on_a_read_from_before_the_start: OwnRead in LONE;
    breaks_without_every_receipt: EveryReceipt in TWO;
    breaks_if_a_stamp_names_no_ledger: StampNamesLedger in LONE;
    breaks_if_a_cache_confirms: DirectRead in LONE;
    breaks_if_commands_fold_nothing: Fold in TWO_PROMOTIONS;
    breaks_if_a_spare_origin_confirms: OnlyListedOrigins in ADDED_AT_A_FORK;
    breaks_if_an_origin_starts_before_it_is_added: AdditionFirst in ADDED_AT_A_FORK;
    breaks_if_a_revocation_signs_every_release_again: OwnersBuildsOnly in STEP_BACK;
    breaks_if_another_revocation_does: OwnersBuildsOnly in TWO_REVOCATIONS;
    breaks_if_a_cache_makes_an_origin_sure: NoCacheMakesSure in BEHIND_A_CACHE;
    breaks_if_a_handover_believes_the_origins: HandoverOverrules in STOLEN_OWNER;
    breaks_if_a_withdrawal_names_only_an_id: BuildIsWithdrawn in LOST_REISSUE;
    breaks_if_any_answer_counts_in_an_outage: OnlyKeepersCount in OUTAGE;
    breaks_if_disk_and_source_both_lose_a_change: OneCopySurvives in BY_HAND;
}
