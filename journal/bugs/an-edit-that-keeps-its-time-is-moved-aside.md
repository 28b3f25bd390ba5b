# An edit that keeps its file's time is moved aside unasked, where another edit stops `get`

Found as new. Severity S3. No fix is possible.

**Family.** Nuisances.

**Found by.** An independent reader of the check of promises.

**Promises.** F3.

**How it showed.** A tool edited a saved patch and put its modification time back. The next `get` [copied the edit aside](an-edit-that-kept-the-time-was-lost.md),
said so, and repaired the file. After an ordinary edit it stops, and asks for `--repair`. `update` makes no such difference: to run it is to ask for a repair, and
it sets aside whatever has the wrong hash.

**Cause.** Promises 1f and 5d conflict here. In one history a tool writes some bytes, and puts the time back. In another those bytes rot, and at that moment a
backup makes a hard link and drops it, or somebody sets the file's mode again. Both leave the same bytes, length, number and modification time, and the same new
change time, and no peer ran meanwhile. 1f wants the first left alone until somebody asks, and 5d wants the second repaired with no manual step. Whatever `get`
does breaks one of them.

**What was tried.** `tools/each-call/rot-or-edit` makes both histories on ext4, the rot by writing to the unmounted device. The file's bytes, length, blocks, number,
generation, links, mode, attributes and times of birth and of modification are the same in both, and the change time is just the moment of the last step. It also tries
the other rule, which `get` already has for files whose time is a whole second:

| rule | the edit | rot, and a `chmod` |
| --- | --- | --- |
| the change time does not count | set aside, repaired, exit 0 | the same |
| it counts | left in its place, exit 5 | the same: no repair until a person asks |

Leaving the edit in its place and saving a true copy elsewhere breaks 1a, since the output would then fail the hash. A read-only output only adds a `chmod` to the
edit. Linux shows no count of a file's writes. NTFS has a journal of them, but it wraps, can be off, and other systems have none.

**Fix.** The player's data comes first, and is kept in both histories: the bytes are synced to `OUTPUT.set-aside` and reported before the repair. To stop whenever
the change time has moved would keep no more of it, and would strand every rotten player or seeder whose file was ever linked, renamed or given a mode.

**Test.** `an_edit_that_kept_the_time_is_set_aside_before_it_is_repaired` in `crates/runtime/src/patch/tests/repairs.rs` shows that nothing is lost. So do the
model beside it, and [a failed call or a power cut at each step](../each-call.md) of such a repair. [An edit of only zeros](an-edit-of-zeros-was-not-set-aside.md) is kept too.

**Cost.** None.

**Still open.** An edit to a saved patch that puts the file's modification time back cannot be told from rot, so `get` or a seeder moves it to the `.set-aside`
folder and repairs the file unasked. Nothing is lost. The expected failure is `an_edit_that_kept_the_time_stays_in_its_place`.
