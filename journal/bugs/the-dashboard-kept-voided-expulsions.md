# The dashboard kept voided expulsions

Found as new. Severity S3. Mended.

**Found by.** The scene `bans` of `scripts/test-service`, on a very busy machine.

**How it showed.** After an amnesty both origins had deleted their three proofs, and one's dashboard went on listing expulsions.

**Cause.** From reading: the list was compared with the disk only once, when the peer's count fell. The files are deleted on another thread, which can be later.

**Fix.** It is compared at each report, for as long as it is longer than the count.

**Test.** `a_voided_proof_leaves_the_list_however_late_its_file_is_deleted` in `crates/monitor/src/board.rs`.

**Cost.** None.
