# `get --repair` took a game apart for a patch that was withdrawn

Found as new. Severity S2. Mended.

**Found by.** An independent tester of the clients and connectors.

**How it showed.** `get NEXT --output game --repair` renamed a working game and cut its files to the new lengths. It then heard from the origin that
the patch was withdrawn, and exited with 11.

**Cause.** The output was taken back before the peer had started, and so before anybody had been asked.

**Fix.** Before `--repair` changes an output's contents, it takes the same last look as an update. So it does before it changes an `OUTPUT.partial` that is not
known to be our own download.

**Test.** `a_repair_towards_a_withdrawn_patch_leaves_the_output_as_it_is`. It fails on the program from before the fix.

**Cost.** A repair starts a round trip later, or 7 to 17 s later while no origin answers.

**Independent check.** An independent tester found that a game which waited at `OUTPUT.partial` for a repair of rot was still cut. That was mended:
`a_repair_on_request_asks_before_it_touches_an_output_that_waits` was run without it, and failed. A `get` of the old patch without `--repair` then repairs the game, or
gives its name back if that is withdrawn too.
An independent tester found the game untouched when only the origin, a seeder or a mirror knew, with tickets, with UDP blocked, and after a stop or a
cancel during the question. A game that already waits at `OUTPUT.partial` is still cut to the withdrawn patch's lengths (3 of 3).
What broke there has since been mended.
An independent tester tried a waiting file, and a waiting folder in which the next patch swaps files and folders. Nothing in either was changed, and a
plain `get` then mended both.
