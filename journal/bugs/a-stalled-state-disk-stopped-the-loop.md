# One bad block stopped a peer for as long as its state disk stalled

Found as new. Severity S2. Mended.

**Found by.** An independent tester of the core.

**How it showed.** The volume of an origin's state folder was frozen for 25 s, as for a snapshot, and a polluter sent one bad block. The origin sent
nothing until the thaw, not even the proof, and expulsion took 2.1 to 2.4 key intervals.

**Cause.** Proofs, entries of the log and tickets were written on the loop's own thread, so that they would survive a kill. Only the syncs were off
it.

**Fix.** They are written on another thread, and so is the read that checks a source's proofs for rot. The loop waits up to 100 ms for each, and then
goes on without it. A proof is handed out from memory until it is written. Nothing is declared before its sync, as before.

**Test.** `a_seeder_goes_on_while_its_disk_holds_up_a_proof_and_a_log`. It fails on the program from before the fix.

**Cost.** A turn that has a proof or an entry to write waits for another thread. A peer that is killed while its disk stalls loses what was not yet
written, and fetches it again. A player still reads a proof on the loop when it is asked for one.

**Independent check.** An independent tester froze the state volume of an origin, a seeder and a player: `progress` never paused for over 1.2 s, and
under a frozen origin every player shut a polluter out within 0.22T of the failed check. With failing syncs, slow renames and kills, every peer kept
all ten proofs.
An independent tester froze the state volume of an origin (4 runs) and of a seeder (38 runs), and the loop never stood for over 1.2 s, where it had
stood for 24. In 8 of the seeder's runs, and 1 of 31 with no freeze, the script showed 2.1 to 2.6 intervals; in the five that were examined it had
counted from a block that passed its check.
