# `promote` takes a release from a channel of the retired key

Found as new. Severity S1. Mended.

**Found by.** An independent test of keys and handovers.

**How it showed.** A thief of the old key replaced `next.channel`. The studio promoted that to the live channel, and so signed the thief's build with its new key.

**Cause.** Any key of the lineage was accepted as the source channel's signer.

**Fix.** `promote` refuses a source that one of the target's handovers ends, by the rule that players use.

In the handover itself, no signature tells a thief's channel from the studio's. So `promote` notes beside the key what it has signed into each file, and a handover takes only a channel that the latest note bears out. With no note it takes none.

**Test.** `a_channel_of_the_retired_key_chooses_no_release_for_the_new_one`, `a_handover_does_not_sign_the_release_that_a_thief_has_made_live` and `a_handover_notices_a_thiefs_rollback_though_no_promotion_was_noted`.

**Cost.** A handover on another machine than the last promotion's, or after an earlier program's, must be given the manifest.
