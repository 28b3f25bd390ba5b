# `get` called a release saved in an old game's folder

Found as new. Severity S2. Mended.

**Found by.** An independent test of the clients and libraries.

**How it showed.** `get live.channel --output game` ended with 0. The game was still the old version, and the release's raw objects lay in it.

**Cause.** `get` took a release for a plain patch.

**Fix.** `get` refuses to put a release's objects into a folder that holds other files, with 5, and names `update`. It still copies them into an empty folder,
since [seeders are loaded that way](the-manuals-way-to-preload-seeders-is-refused.md).

**Test.** `a_release_is_not_strewn_into_a_game`.

**Cost.** Whoever mistakes `get` for `update` on an empty folder has objects, and no game.
