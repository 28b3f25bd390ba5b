# Another release reset the budget for uploads

Found as new. Severity S3. Mended.

**Found by.** An independent test of the clients and libraries.

**How it showed.** A pre-load was shared at three starts under a budget of 2 MB. With hotfixes between the starts, it sent 4 MB.

**Cause.** The state folder had one `resume.json`, which each release overwrote.

**Fix.** A peer first renames another patch's file to `resume.json.PATCH`, where that patch's next run finds it.

**Test.** `what_was_sent_for_one_patch_outlasts_a_run_for_another` in `crates/runtime/src/state/mod.rs`.

**Cost.** A small file for each release.
