# Importing a staging site takes production down

Found as new. Severity S2. Mended.

**Found by.** The independent test of the upgrade from 7b128498.

**How it showed.** `repair staging/live.channel`, as the changelog advised, left production's `live.channel` with no release.

**Cause.** Two channels of one name were taken for a fork of one, if the command line named the file.

**Fix.** A namesake with another release is refused before anything is written. `promote` there needs `--same-channel`.

**Test.** `another_channel_of_the_same_name_is_refused_and_changes_nothing`.

**Cost.** The first format of channels has no id, so there a later state after a trial is refused too. So is a stale old file on another machine.
