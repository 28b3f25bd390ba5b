# `get --repair` left a wrong executable bit, or set one through a hard link

Found as new. Severity S1. Mended.

**Found by.** An independent tester of the clients. Another, who attacked the first fix, found the rest.

**How it showed.** If a folder differed from the patch only in that a file was executable, `get --repair` said `saved` and left the bit on. And a bit
that it did set was set on a backup by hard links too.

**Cause.** An output whose bytes matched was handed over at once, and the hand-over only ever set bits.

**Fix.** With `--repair`, a wrong bit makes a repair, which replaces a file that has other names by a copy. The hand-over changes no such file. A
first fix cleared bits without `--repair` too, and so undid a player's own `chmod +x`; that is taken out.

**Test.** `only_a_repair_takes_off_an_executable_bit_and_never_through_a_hard_link` in `crates/cli/tests/commands/folders.rs`, which fails without the
fix.

**Cost.** See [the repair of modes](a-repair-of-modes-took-a-sound-folder-away.md), which this fix caused and which now mends most bits in place.

**Independent check.** An independent tester reran the first case, and the bit was cleared. But a plain `get` of an output that was saved already now
also took off a bit that the player had set, even through a symbolic link.
What that tester found was mended afterwards.
An independent tester found that a player's own bit is now left and a wrong one repaired. But on exFAT, where every file is executable, each `get
--repair` renamed a sound folder, left it at `OUTPUT.partial` if the disk was full or the run was killed, and refused one that was reached through a
link. After the next fix the tester reran those cases, and all passed.
