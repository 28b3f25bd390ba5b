# A dead link hid an origin's withdrawal

Found as new. Severity S1. Mended.

**Found by.** An independent test of a swarm under random faults, in two ways.

**How it showed.** Both needed a key interval of 12 s or more. A laptop woke on another network, and `get` saved a patch that had been withdrawn meanwhile, with the origin up. And an origin was restarted with a withdrawal just before a download ended, and `update --unconfirmed` installed the release.

**Cause.** The question's dials got through, but a peer closed a new link unread while the old one had spoken within a key interval. The question gives an origin 7.5 s, whatever the interval.

**Fix.** An old link keeps a new one out for at most 5 s, which is the default interval.

**Cost.** None at an interval of up to 5 s. With a longer one, a needless dial may replace a quiet link.

**Test.** `a_link_that_has_fallen_silent_keeps_no_new_one_out_for_a_long_key_interval`, which was seen to fail without the fix.
