# A copy that could not end kept a following server off the swarm

Found as new. Severity S2. Mended.

**Found by.** An independent test of the servers.

**How it showed.** One bit rotted at the only origin, whose disk was full or whose web server hung. It then gave no blocks, keys or yes for that release, even to players who did not need that object. And an origin that restarted in mid-copy waited for a hung web server beside a seeder that had everything.

**Cause.** A release was either copied or served. A peer that was stuck was stopped, and none started until the copy had ended.

**Fix.** The copy has a thread of its own. A peer that is stuck goes on beside it, and a first copy that stands still for 12 key intervals gets a peer beside it.

**Test.** `an_origin_goes_on_serving_while_a_silent_web_server_keeps_it_from_mending_rot` and `an_origin_whose_web_server_is_silent_gets_the_rest_from_a_seeder`. Both were seen to fail without the fix.

**Cost.** A release of the earlier format, which is one file, is still copied with no peer.
