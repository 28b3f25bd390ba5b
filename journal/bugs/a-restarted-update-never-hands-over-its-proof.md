# A restarted update never handed over its proof

Found as new. Severity S2. Mended.

**Found by.** An independent test of the core.

**How it showed.** An `update` convicted a polluter during an origin's outage, and was killed while it waited for its yes. The next run got the yes and exited, and the origin never heard of the polluter.

**Cause.** With nothing left to fetch, neither `update` nor `get` started a peer.

**Fix.** Both start one if the state folder holds a proof for this release that no log lists. It [stays as a witness](an-update-takes-its-yes-and-leaves-with-the-only-proof.md). An update does so after `saved`. A proof for [another release](a-hotfix-strands-an-earlier-runs-proof.md) is not handed over.

**Test.** `an_update_with_nothing_to_fetch_hands_over_the_proof_of_an_earlier_run` and `so_does_a_get_that_has_saved` in `crates/cli/tests/commands/witnesses.rs`.

**Cost.** Until an origin lists that culprit, each such run exits up to two key intervals later.
