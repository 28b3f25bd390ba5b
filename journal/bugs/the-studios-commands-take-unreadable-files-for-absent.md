# The studio's commands take more unreadable files for absent

Found as new. Severity S1. Mended.

**Found by.** A search of the commands for every error that is dropped.

**How it showed.** Each of these met a file that could not be read.

| command | file | what it did |
| --- | --- | --- |
| `withdraw --release NAME` | the manifest of the bad release | Withdrew the good one of the same name. |
| `withdraw` | the note of former servers | Exited with 0, though it had told none of them. |
| `amend --move-origin` | an earlier release's manifest | Exited with 0, and left a rollback without its origin. |
| `promote` | the release's objects | Made it live unchecked. |
| `release` | the base's statements | Went on as if that had none, such as an unlock. |
| any, after a handover | the old key, or the note of it | Said that the new key had not signed the release. |

**Cause.** Each dropped the error, along with that of a file which is not there.

**Fix.** `if_sound` tells the two apart, and each command fails for a file that it could not read. `withdraw` and `amend` first do all that they can. The same went into the looks at a sealed base's key, at other channels' origins and renewal keys, and at a seeder's former state folder.

**Test.** One for each row, in `dead_shares.rs`.

**Cost.** While a listed release cannot be read, `--release` needs an id.
