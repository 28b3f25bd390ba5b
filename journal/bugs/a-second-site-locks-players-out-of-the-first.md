# A second site locks players out of the first

Found as new. Severity S2. Mended.

**Found by.** An independent test of the origins' word on channels.

**How it showed.** One release was promoted to `live.channel` on two sites, and the origin followed the second. On the first, a player's second update exited with 3, and `renew` with 5.

**Cause.** [Two channels of one name were taken for one](an-origin-mixes-up-two-channels-of-one-name.md).

**Fix.** Each channel has an id.

**Test.** `a_second_site_does_not_make_an_old_copy_of_the_first`.

**Cost.** See that page.

Since [the ledger](../an-install-follows-the-ledger.md), a name is one channel in a game. `a_second_site_of_one_name_takes_no_other_release_until_the_studio_has_said_what_it_is` has replaced the tests of two channels with one name.
