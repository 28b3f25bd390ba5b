# One failed look at a file let `promote --copy` publish a sealed release's private base

Found as new. Severity S1. Mended.

**Found by.** An independent test of the studio's commands, which failed each system call in turn.

**How it showed.** With one `statx` failed, the promotion of a sealed release succeeded, and copied the unencrypted objects of a base that no player had.

**Cause.** `Path::exists`, `is_file` and `is_dir` answer no when they cannot tell. The check took the base's folder for empty, and the copy then read it.

**Fix.** `files::exists`, `is_file`, `is_folder` and `is_taken` fail if they cannot tell. The check uses them, and so does each other place where a wrong no did harm:

| what could not be read | what followed |
| --- | --- |
| a site's folder, or another channel in it | [A new channel got another renewal key](a-failed-listing-gives-a-channel-another-renewal-key.md). |
| the public folder beside the key, or a link to a manifest | `promote`, `renew` or a new origin missed a withdrawal. |
| the manifest, statements or keys in or beside `--keys` | `release` swapped its origins' keys, drew a new one, or left out `publisher.key`. |
| `excluded.txt`, or the signs that `--from` is an install or a release | `release` skipped a refusal. |
| a finished launch's manifest beside a draft | `release` cleared the folder. |
| a release's own `--out` | A copy was not noted, or a statement did not reach it. |
| the note of the last promotion | `renew` or a handover took an old copy of a channel for the latest. |
| another release's `origin-N.key` | `amend` overwrote it. |
| the contents of `--store` | A server took over a stranger's folder. |
| a server's withdrawals, or their folder | An origin could say yes. |
| a list of seeders | A server deleted its copy. |

A folder beside the keys that is closed to the user, or whose mount is dead, is taken for a stranger's. `withdraw` still tells the origins before it fails.

**Test.** `crates/cli/tests/commands/studio_read_errors.rs` fails each `statx`, `openat` and `getdents64` of four commands. It covers the leak and the first three rows. The other rows were found by reading, and have no test of their own.

**Cost.** These commands fail on a passing fault of the disk, and must be run again. An origin that could not list its withdrawals at its start says that it does not serve a live release until it has copied it.
