# `get` called a release saved in an old game's folder

Found as new. Severity S2. Mended.

**Found by.** An independent test of the clients and libraries.

**How it showed.** `get live.channel --output game` ended with 0. The game was still the old version, and the release's raw objects lay in it.

**Cause.** A download of objects took any folder that was there.

**Fix.** `get` refuses a folder that holds anything but objects, with 5, and names `update`.

**Test.** `a_release_is_not_strewn_into_a_game` in `crates/cli/tests/commands/get_guards.rs`.

**Cost.** None.
