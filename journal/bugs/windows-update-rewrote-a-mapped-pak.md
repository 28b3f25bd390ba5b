# On Windows, a pak was rewritten under a game that had mapped it

Found as W5. Severity S1. Mended.

**Found by.** The independent review of the Windows build.

**How it showed.** Under Wine, `update` exited with 0, and the game's view of the pak had changed.

**Cause.** Users were found by opening the file unshared, which misses a view whose handles are closed.

**Fix.** Windows refuses to shorten a mapped file. So once the pak has left its path and has been hashed, its last byte is kept in a note, cut off and put back.
If that is refused, the pak goes back to its path, the record says ready again, and the run exits with 6. This has run under Wine only.

**Test.** `a_pak_is_rewritten_in_place_only_once_the_game_has_unmapped_it` in `crates/cli/tests/commands/updates_on_windows.rs`, and
`a_pak_that_is_shortened_to_see_whether_it_is_mapped_is_whole_again_after_any_crash` in `crates/update/src/install/tests/crashes.rs`.

**Cost.** A few more flushes for each pak that is rewritten in place.

**Independent check.** By reading, a crash at any step of the trial is safe: the note is synced before the cut, the pak is at no listed path meanwhile, and the
byte is put back before anything is judged. A real Windows may allow the cut if a game has mapped only the start of the pak, which was not tried.
