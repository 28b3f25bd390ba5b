# A peer with 1,024 logs of culprits fetched no more entries

Found as new. Severity S3. Partly mended.

**Family.** Late expulsions under load.

**Found by.** An independent tester of the swarm's promises, from the code.

**Promises.** 4c.

**How it showed.** Each start of an origin that lists somebody leaves a log. A node that was told of 1,100 copied 1,024, and no more on a later link.

**Cause.** The limit on the logs that one neighbour may tell of also counted those that we have ourselves. At the limit, news of any log's length was ignored, and only the few entries that are sent unasked still came.

**Fix.** The limit counts only beyond as many as we have, and news of a log that the link already tracks is always heard.

**Test.** `a_peer_with_over_a_thousand_logs_still_hears_of_more` in `crates/protocol/tests/rules/many_logs.rs`. It was run without the fix, and failed.

**Cost.** None.

**Still open.** An origin begins a new log of culprits each time that it starts. If one patch has over 1,024 logs with a culprit in each, a newcomer copies only 1,024 of them on its first links, and up to as many more on each later one. The limit bounds what a neighbour can make it hold by inventing logs.
The expected failure is `a_newcomer_copies_every_log_on_its_first_link`.
