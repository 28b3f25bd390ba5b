# `get` called a release saved in an old game's folder

Found as new. Severity S2. Partly mended.

**Found by.** An independent test of the clients and libraries.

**How it showed.** `get live.channel --output game` ended with 0. The game was still the old version, and the release's raw objects lay in it.

**Cause.** A download of objects took any folder that was there.

**Fix.** `get` refuses a folder that holds anything but objects, with 5, and names `update`.

**Test.** `a_release_is_not_strewn_into_a_game` in `crates/cli/tests/commands/get_guards.rs`.

**Cost.** None.

**Still open.** `get` of a release into an empty folder exits with 0, but saves the release's raw download files, and no game that can be played. Use `update` to install a release.
The expected failure is `getting_a_release_into_an_empty_folder_gives_a_game_or_a_refusal`.
