# A swap that root left locked the store's owner out

Found as new. Severity S2. Mended.

**Found by.** The independent test of the mends to the store and the service, before any release had the fault.

**How it showed.** After a `serve` of root was killed in a swap, `push` and `withdraw` got "Permission denied". With no kill, 8 of 297 promotions did so beside a stream of bans.

**Cause.** The folder of drafts got its parent's mode, and not its owner or group.

**Fix.** It gets those too. A writer that is denied in the moment before that tries again, and deletes the folder if it is empty.

**Test.** `the_stores_owner_owns_whatever_folders_root_leaves`, in `crates/store/src/folder/turn.rs`.

**Cost.** A store that really may not be written is reported 0.2 s later.
