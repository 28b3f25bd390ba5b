# Three hotfixes let a beta's culprit back in

Found as new. Severity S2. Mended.

**Found by.** An independent test of the fixes to the state folder.

**How it showed.** A player expelled a polluter of a beta, installed three hotfixes, and resumed the beta with no origin in reach. It took blocks from that polluter again.

**Cause.** An attempt to [stop proofs from piling up](a-players-state-keeps-every-past-releases-proofs.md) had deleted the proof.

**Fix.** That attempt was undone.

**Test.** `only_the_last_releases_keep_their_labels_and_all_their_proofs`.

**Cost.** Proofs pile up again.
