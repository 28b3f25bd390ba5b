# An origin named four stranded peers to a newcomer, and left out the one that took calls

Found as new. Severity S3. Partly mended.

**Found by.** A developer, in fresh stress launches with every attack (seed 33002060).

**How it showed.** A cut took away the one peer that joined a group to the origins. A newcomer could have called into that group, but did not, and four wrong clocks there went unrefused for 18 s.

**Cause.** An origin [hands on the names of the stranded](a-path-was-found-late.md) to a newcomer, but named only the newest four. Those were behind NATs, and the fifth was not.

**Fix.** It names four more in each half interval, up to the 24 that a reporter names itself (`mesh/stranded.rs`). The seed then kept promise 5e, and so did four other streams, which had held before too.

Naming all 24 at once mended that seed as well, but seed 236 of `random_launches_keep_every_promise` was then up to 0.16 s late. We traced that to
[a witness among colluders](evidence-is-late-to-reach-a-holder.md), which any reshuffling of that launch may bring out. The paced form changes less, and that seed holds under it.
An origin cannot name first those that take calls: only the reporter knows which it has dialled, and `Stranded` has no field to say so.

**Test.** `an_origin_goes_on_to_name_the_older_reports_and_each_once` in `crates/protocol/tests/rules/stranded_peers.rs`. Without the fix only four are named, as the expected failure beside it shows.

**Cost.** Up to twenty more dials at a newcomer to a small swarm, eight in an interval. Each is charged to its reporter, as before.

**Still open.** An origin tells a newcomer of only four cut-off peers in each half of a key interval, the newest first. If there are many, and only an old one takes calls, the way across a split network is found up to 2.5 intervals late. Expulsions and refusals of clocks on the other side are as late.
The expected failure is `an_origin_hands_on_an_old_report_beside_many_newer_ones`.
