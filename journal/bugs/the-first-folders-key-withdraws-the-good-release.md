# The first folder's key withdraws the good release

Found as new. Severity S1. Open.

**Found by.** An independent test of the publisher's commands.

**How it showed.** After a rollback to 1.0, `withdraw CHANNEL` with `1.0/publisher.key` withdrew 1.0, though 1.1 was meant.

**Cause.** `ensure_meant` goes by the folder of the key even after a step back.

**Fix.** None has been tried. It could ask for `--release` then.

**Test.** `the_first_folders_key_withdraws_nothing_after_a_rollback`, which is expected to fail.

**Still open.** After a rollback, `withdraw CHANNEL` withdraws the good release if the key lies in that release's folder. Name the bad one with `--release`.
