# `--repair` changed a backup that was a hard link to the patch

Found as new. Severity S1. Mended.

**Found by.** A developer, or an independent check of an earlier fix; which of them was not recorded.

**How it showed.** By reading: `get --repair` or `seed --repair` with the next patch rewrote each file in place, and so under all of its names. `--repair` on an
output that was a link moved the link to `OUTPUT.partial`, from where no later run would take it.

**Cause.** Nothing counted a file's names.

**Fix.** A folder's file, or a partial, that has other names is replaced by a copy before it is written. A patch that is one file is refused with code 5, unless
it has only rotted. So is an output that is a link.

**Test.** `a_repair_to_another_patch_changes_no_hard_linked_backup` in `crates/runtime/src/patch/tests/repairs.rs`.

**Cost.** The room for each copy, and a manual step in the refused cases.
