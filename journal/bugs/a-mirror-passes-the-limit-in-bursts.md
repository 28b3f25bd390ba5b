# A mirror passed `--down-mbit` in bursts

Found as new. Severity S3. Mended.

**Found by.** An independent tester, who tried to break the fixes to mirrors.

**How it showed.** Under a limit of 1 Mbit/s the mean was 1.00, but the worst 5 s had 2.62.

**Cause.** Only our reads were held back, so each new connection first filled its buffer at the line's speed.

**Fix.** Under a limit, each request waits for its turn and asks for 0.4 s of it, which is paid for beforehand. A manifest is fetched in the same way, and again as a whole if its slices are not plainly of one
file. A server that ignores ranges is held back by a receive buffer of about one slice, if that is less than the system's first. Each size has its own pool of connections, so the next request after a change of the limit gets the right one.

**Test.** `a_generation_and_a_manifest_come_in_slices_that_keep_to_the_limit` and `a_manifest_that_is_replaced_between_slices_is_no_mix` in `crates/mirror/tests/slices.rs`, and
`a_mirror_keeps_to_the_limit_from_its_first_byte` in `crates/cli/tests/commands/slow_web.rs`, whose server now honours the range. The first and the last were run without the fix, and failed.
`a_server_that_ignores_ranges_is_held_to_the_limit` was the expected failure.

**Cost.** A player with a limit makes up to 2.5 requests a second for large files. A request that fails has still used its 0.4 s.
If a low limit is lifted, such a server [is asked again](a-lifted-limit-keeps-its-small-buffer.md).
The first form of this fix made [some downloads never finish](one-failed-slice-threw-a-generation-away.md).

**Independent check.** An independent tester found a sound mirror as quick as before under a limit. But if every 20th request failed, or a redirect's
link expired after 10 s, a download that had taken 26 s had nothing after 100 s (2 of 2 each), since a failed slice threw its generation away.
What that tester found was mended afterwards.
