# Another user's file became the output, and another user's folder was stranded by a repair

Found as new. Severity S1. Mended.

**Found by.** A developer, or an independent check of an earlier fix; which of them was not recorded.

**How it showed.** In a shared folder another user made `OUTPUT.partial`. `get` exited with 0, and left an output that the other user could rewrite. And root
took a rotten folder of another user away for a repair; after a kill, every run refused `OUTPUT.partial` and advised removing it, saves and all.

**Cause.** The owner was looked at only for a partial that is a folder, and only after the rename.

**Fix.** A partial of either kind is refused if another user owns it, and so is an output, before it is taken away. The advice is to move it away.

**Test.** `another_users_partial_never_becomes_the_output` and `another_users_output_is_not_taken_away_for_a_repair` in
`crates/runtime/src/patch/tests/intruders.rs`. They need root.

**Cost.** Root no longer repairs an output that another user owns: that gives code 5. On Windows owners are not compared.

**Independent check.** The fix was only read, and no fault was found.
