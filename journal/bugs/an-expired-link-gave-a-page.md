# Under a limit, a mirror whose links expired into a page gave nothing

Found as new. Severity S2. Mended.

**Found by.** An independent tester of the fixes.

**How it showed.** A download that had taken 7 s had nothing after 60, and the sound mirror was said to have sent wrong bytes.

**Cause.** Since requests are sliced, a 200 for a later slice was taken for the whole file, and written over the slices that had come.

**Fix.** Such an answer from a link to which we were redirected counts as its expiry. And a whole file that is cut short is begun again.

**Test.** `so_is_one_that_expires_into_a_page` in `crates/mirror/tests/slices.rs`, which fails without the fix.

**Cost.** None.
