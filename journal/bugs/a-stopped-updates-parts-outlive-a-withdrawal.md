# The parts of a stopped update outlived the withdrawal of its release

Found as new. Severity S1. Mended.

**Found by.** A lead of an independent test of installs.

**How it showed.** `update --parts en` was stopped, and its release was withdrawn. The rollback deleted `hd` from the old game.

**Cause.** Only the run that had named the parts took them back.

**Fix.** [A choice stays under its release until that commits](a-rollback-deletes-a-part-that-only-a-fetch-left-out.md). A withdrawal ends all of that release's.

**Test.** `the_parts_of_a_stopped_update_end_with_its_withdrawn_release`, which failed before.

**Cost.** None.
