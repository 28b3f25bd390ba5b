# A volume that dropped out for a moment made an origin overwrite its sound file

Found as new. Severity S1. Mended.

**Found by.** An independent tester of the swarm's promises.

**How it showed.** Reads of a lone origin's file failed with EIO for 0.2 to 3 s. It took those generations for rotten, and wrote the few blocks that
the players had of them over its only copy. Nobody ever finished, in 7 runs of 7. If the fault lasted, what it set aside was noise too.

**Cause.** [A sector that cannot be read](rot-needed-a-manual-step.md) counted as bad after three tries with no pause.

**Fix.** A sector counts as bad only if it fails again after another part of the patch has been read from the disk itself, past the cache. If nothing
can be read, the volume is gone: the read waits, and after 10 s the peer exits with 1, having changed nothing. In a patch too small to have another
part, a sector must fail for those 10 s.

**Test.** `a_volume_that_drops_out_is_waited_for_and_never_taken_for_damage` in `crates/runtime/src/patch/sectors.rs`, and
`a_volume_that_drops_out_for_a_moment_is_not_taken_for_damage` in `crates/cli/tests/commands/get_faults.rs`. Both fail without the fix.

**Cost.** Stopping a peer can take 10 s while its volume is gone. A small patch on a disk that is bad throughout now gives an error, and is not
fetched again.
