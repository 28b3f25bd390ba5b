# Under `--down-mbit`, one failed request threw a generation away, and a download from a mirror might never finish

Found as new. Severity S2. Mended.

**Found by.** An independent tester of the fixes.

**How it showed.** A patch of 3 MB at 1 Mbit/s had taken 26 s. Now nothing was done after 100 s, if the mirror answered every 20th request with 503, or redirected to a link that was good for 10 s.

**Cause.** A regression of [the fix for bursts](a-mirror-passes-the-limit-in-bursts.md), which made one request into many. A retry began at the first slice, slices did not count as a sign that the mirror works,
and all later slices went to the link that the first was redirected to, whose expiry was taken for a missing file.

**Fix.** Slices that have come are kept, and each one renews the 5 s for which a request is repeated. After any failure the mirror's own URL is asked. The whole file will do in place of a later slice
wherever it would have done for the first. A manifest is fetched again as a whole after any failure of a later slice.

**Test.** `a_slice_that_fails_throws_no_other_away`, `a_signed_link_that_expires_between_slices_is_renewed`, `the_whole_file_in_place_of_a_later_slice_will_do` and
`a_manifest_comes_though_a_later_slice_is_lost_or_cut_short` in `crates/mirror/tests/slices.rs`. All four were run without the fix, and failed.

**Cost.** Each expiry of a link wastes one request's 0.4 s of the limit. A mirror that keeps failing for 5 s still costs the generation that was under way.

**Independent check.** An independent tester tried 503s, dropped connections, links that expire or work once, and whole files in place of slices: all
finished. But a link that expired into a page with status 200 never did, since the page was written over the slices that had come. After the next fix
the tester reran that case, and it took 7 s.
