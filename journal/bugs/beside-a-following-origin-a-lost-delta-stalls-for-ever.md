# Beside a following origin, a lost delta stalled an update for ever

Found as new. Severity S2. Mended.

**Found by.** An independent test of the fixes to the transport.

**How it showed.** A delta had rotted everywhere. A player whose only neighbour was a following origin never turned to the whole build.

**Cause.** That origin restarts the release to look for the object. Each restart dropped the link, and the wait of 20 intervals began anew.

**Fix.** Only progress ends that wait.

**Test.** `a_lost_link_does_not_begin_the_wait_for_a_delta_anew`.

**Cost.** None.
