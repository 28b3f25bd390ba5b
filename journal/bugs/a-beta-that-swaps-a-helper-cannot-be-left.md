# A large beta that exchanges a small program cannot be left

Found as new. Severity S2. Open.

**Found by.** An independent test of the latest fixes, on the real programs.

**How it showed.** A beta tripled a game that had no `--product`, and exchanged its crash reporter. Its players were refused the live channel with 3, as another game.

**Cause.** An exchanged program ends the signed line of builds.

**Still open.** In a game without `--product`, players of a large beta that exchanged one of its programs need `--replace` to go back. It has no expected failure yet.
