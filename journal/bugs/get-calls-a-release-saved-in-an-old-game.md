# `get` called a release saved in an old game's folder

Found as new. Severity S2. Mended.

**Found by.** An independent test of the clients and libraries.

**How it showed.** `get live.channel --output game` ended with 0. The game was still the old version, and the release's raw objects lay in it.

**Cause.** `get` took a release for a plain patch.

**Fix.** A player's peer refuses a release unless the updater runs it. It does so before it writes anything, with 3 as `update` does for a plain patch, and names `update`.
A first fix had refused only folders with other files in them.

**Test.** `a_release_is_not_strewn_into_a_game` and `getting_a_release_is_refused_and_leaves_nothing`.

**Cost.** `get` no longer copies a release's objects. `seed --repair` does.
