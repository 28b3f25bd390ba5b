# Channels that are begun anew end an origin's yes

Found as new. Severity S2. Open.

**Found by.** An independent test of the latest fixes.

**How it showed.** A job deleted a followed nightly channel and began it anew, 256 times. Installs from the untouched live channel then exited with 13, until the origin was restarted.

**Cause.** The origin keeps each channel's id, also once no place gives that channel, and its list has a limit.

**What to try.** Forget an id when its place gives another.

**Still open.** After the channels that an origin follows have been deleted and begun anew 256 times, it confirms no install until it is restarted. The expected failure is `an_origin_forgets_a_channel_that_has_been_begun_anew`.
