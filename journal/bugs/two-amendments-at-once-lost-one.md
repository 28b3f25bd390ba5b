# Two `amend`s at once both succeeded, and one was lost

Found as new. Severity S1. Mended.

**Found by.** An independent tester of the operator's tools.

**How it showed.** Two `amend --add-origin` were started together. In 7 runs of 16 both exited with 0 and wrote the same `origin-2.key`, and only one
address was in force.

**Cause.** Each read the list, signed and wrote with no lock. The one with the lower statement could be confirmed, and have ended, before the other
arrived.

**Fix.** `amend` and `withdraw` take turns by a lock on the publisher's key's folder. No lock reaches another machine, but a peer shows its statement
before it confirms ours. So the later command sees what it has crossed, says so, and exits with 5.

The first version of the ledger lost that: the fold kept one list, and the command exited with 0 though its own change was gone. It now compares the origins' forks with the list that it built on.

**Test.** `amendments_that_are_started_together_all_take_effect` and `of_two_amendments_that_cross_none_is_lost_in_silence` in
`crates/cli/tests/commands/amendments.rs`.

**Cost.** A command waits for up to 30 s for another.

**Independent check.** The first tester's script passes. A second tester twice started seven at once: the three that exited with 0 were in force with
keys of their own, and the four that had waited 30 s went on together and all exited with 5.
