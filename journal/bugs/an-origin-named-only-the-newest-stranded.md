# An origin named four stranded peers to a newcomer, and left out the one that took calls

Found as new. Severity S3. Open.

**Found by.** A developer, in fresh stress launches with every attack (seed 33002060).

**How it showed.** A cut took away the one peer that joined a group to the origins. A newcomer could have called into that group, but did not, and four wrong clocks there went unrefused for 18 s.

**Cause.** An origin [hands on the names of the stranded](a-path-was-found-late.md) to a newcomer, but names only the newest four. Those were behind NATs, and the fifth was not.

**Fix.** None yet. With 24 names in place of four, that seed kept every promise. But seed 236 of `random_launches_keep_every_promise` then expelled a polluter up to 0.16 s late. We did not find out whether
the further dials did that or chance, and undid the change.

**Test.** The expected failure below, in `crates/protocol/tests/rules/stranded_peers.rs`.

**Cost.** None.

**Still open.** An origin tells a newcomer of only four stranded peers. If none of those takes calls, a way across a cut can be missed, and expulsions and refusals behind it are late.
Left to try: name first those that their reporter has dialled. The expected failure is `an_origin_hands_on_an_old_report_beside_many_newer_ones`.
