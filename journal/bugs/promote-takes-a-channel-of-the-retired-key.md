# `promote` takes a release from a channel of the retired key

Found as new. Severity S1. Partly mended.

**Found by.** An independent test of keys and handovers.

**How it showed.** A thief of the old key replaced `next.channel`. The studio promoted that to the live channel, and so signed the thief's build with its new key.

**Cause.** Any key of the lineage was accepted as the source channel's signer.

**Fix.** `promote` refuses a source that one of the target's handovers ends, by the rule that players use. The exception is the handover itself, in which the old key's choice stays live. Nothing can tell a thief's channel from the studio's at that moment, so the manual says to name the manifest if the web folder is in doubt.

**Test.** `a_channel_of_the_retired_key_chooses_no_release_for_the_new_one`.

**Cost.** None.

**Still open.** When `promote` hands a channel over to a new publisher's key, and is given a channel as its source, it signs whichever release is live there, even one that a thief of the old key has put there. After a theft, give it your own release's manifest instead.
The expected failure is `a_handover_does_not_sign_the_release_that_a_thief_has_made_live`.
