# The first folder's key withdraws the good release

Found as new. Severity S1. Mended.

**Found by.** An independent test of the publisher's commands.

**How it showed.** After a rollback to 1.0, `withdraw CHANNEL` with `1.0/publisher.key` withdrew 1.0, though 1.1 was meant.

**Cause.** `ensure_meant` goes by the folder of the key even after a step back.

**Fix.** Once a channel has stepped back, `withdraw CHANNEL` needs `--release`, wherever the key lies.

**Test.** `the_first_folders_key_withdraws_nothing_after_a_rollback`.

**Cost.** A studio that means to withdraw the release to which it has gone back must name it.
