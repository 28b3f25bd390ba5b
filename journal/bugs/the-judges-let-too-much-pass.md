# The judge of histories and the lab's checker let too much pass

Found as new. Severity S3. Mended.

**Found by.** An independent tester of the swarm's promises, who wrote a stricter checker of their own.

**How it showed.** Nine of ten histories had expulsions of up to 5T at peers with blocked UDP, and the judge reported none. One had a right clock that was refused and
"corrected", and one a polluter that was never shut out. Both exited with 0.

**Cause.** The judge took a peer with blocked UDP for cut off, and stopped promise 4's clock for refused peers, troubled disks and culprits that were cut off or gone, without counting any of it.
It skipped the refusals of a player that corrects its clock. It computed one block in 4 or in 40 again, did not test that a mix lies in its inputs' span, and did not look at blocks taken from a culprit.
The lab's checker never again counted a disk that had once rotted as a holder, and left two excuses of 3b out of its verdict.

**Fix.** All of that is judged now. What is late only by the brief's own words is counted by what was missing, and a history that used any excuse exits with 3.
The lab's checker counts a copy from each time that it matches the manifest, and names `holder rotted`, `deadline extended` and `last copy erased`.
The judge's 6a still finds no breach of its own: it says whether promise 2 was tried under ten colluders.

**Test.** `history --tamper` has three more alterations: `input_left_off`, `one_bad_block_sent` and `taken_from_a_culprit`. A new history of seed 7300006, with programs from before
the other fixes, exits with 0 under the old judge and with 1 under the new: 3.62T with blocked UDP. `rot_excuses_nothing_once_the_generation_has_matched_again` is in
`lab/checker/tests/promises/excuses.rs`. No test shows the change to 5f.

**Cost.** Nearly every history exits with 3, since [an origin with a wrong clock goes on serving](a-wrong-origin-goes-on-serving.md). Without the `blake3` package, judging takes longer.

**Independent check.** The changes to both judges were read, not run, and they excuse less than before. But since a restarted witness counts, both take a peer's word that a block is a
`leftover`, without matching it to a block of an earlier run, and the lab's checker leaves such blocks out of the bytes received.
