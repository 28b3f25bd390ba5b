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
