# Racing swaps could fail on their folder of drafts

Found as new. Severity S3. Mended.

**Found by.** The tests of updates, in one `init` of about 40, before any release had [the new swap](../a-swap-with-no-lock.md).

**How it showed.** `init` exited with 1: "cannot write www/ledger-probe-...: File exists".

**Cause.** One writer's `mkdir` found `.swaps`, and another deleted it before the library had checked that it is a folder.

**Fix.** The swap starts over, as it does whenever its folder has gone.

**Test.** `a_swap_succeeds_while_other_writers_make_and_delete_the_folder_of_drafts`, in `crates/store/src/folder/turn.rs`.

**Cost.** None.
