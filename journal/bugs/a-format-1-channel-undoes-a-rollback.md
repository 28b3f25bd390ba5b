# A stale channel of format 1 undoes a rollback

Found as new. Severity S1. Mended.

**Found by.** An independent test of the latest fixes.

**How it showed.** The program of fea3be8c promoted 1.0, 1.1 and 1.0. After the upgrade, the copy that named 1.1 was put on the web. New players installed 1.1, `renew` signed that copy, and an origin that was restarted under another URL took it up.

**Cause.** A grant of format 1 has [no id](an-origin-mixes-up-two-channels-of-one-name.md) but its own hash, so two such grants pass for different channels.

**Fix.** Nothing signed says whether two grants with other ids are of one channel, so neither is taken for the other. But an origin's marks now give each channel's name, serial and live release.
A copy is in doubt if no origin follows its id, and one follows a later namesake with another live release. A player then takes no yes, `renew` refuses, and so does a store that is given a new place.
That is one function, `GrantMark::may_be_stale`. It also covers a copy from before a channel was begun anew. To compare such grants by name alone would have mixed up a studio's live and staging channels again.

**Test.** `a_copy_from_before_a_rollback_installs_the_rollback_though_its_file_was_begun_anew`, `two_channels_with_no_ids_stay_apart` and `each_of_two_origins_may_follow_a_namesake_of_its_own`.

**Cost.** Such a player waits for the web's copy, and is not given the origin's. A namesake that no origin follows stops working while it is behind one that they do follow. A mark has 18 more bytes.

Since [the ledger](../an-install-follows-the-ledger.md), a name is one channel in a game. `a_second_site_of_one_name_takes_no_other_release_until_the_studio_has_said_what_it_is` has replaced the tests of two channels with one name.
