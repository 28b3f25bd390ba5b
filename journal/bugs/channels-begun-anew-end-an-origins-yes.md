# Channels that are begun anew end an origin's yes

Found as new. Severity S2. Mended.

**Found by.** An independent test of the latest fixes.

**How it showed.** A job deleted a followed nightly channel and began it anew, 256 times. Installs from the untouched live channel then exited with 13, until the origin was restarted.

**Cause.** The origin keeps each channel's id, also once no place gives that channel, and its list has a limit.

**Fix.** A release's peer keeps only the channels that its server follows now, and its manifest's.

**Test.** `an_origin_forgets_a_channel_that_has_been_begun_anew`.

**Cost.** None.
