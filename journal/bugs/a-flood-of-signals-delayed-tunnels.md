# A stranger's flood of signals delayed every tunnel to a source that has `--up-mbit`

Found as new. Severity S3. Partly mended.

**Found by.** An independent tester of the fixes.

**How it showed.** Under a flood from 16 addresses, newcomers without UDP took 3 to 7 s to link with an origin that had a limit of 1 Mbit/s, and up to 25 s at 0.25 Mbit/s. Before, they had taken 1.4 s.

**Cause.** A regression of [counting signals against the limit](signals-pass-the-limit-on-what-is-sent.md). A tunnel opens with an echo, and once the answers' part was spent, that was dropped as often as the flood's answers.

**Fix.** Those who ask through a relay, who count as one address, keep their quarter of the answers even when the whole part is spent. Askers by UDP make up for it.
The tester's newcomers now link in 1.4 to 1.7 s at 0.25 to 1 Mbit/s.

**Test.** `a_flood_by_udp_from_many_addresses_delays_no_tunnel` in `crates/net/src/nat/shares.rs`. It was run without the fix, and failed.

**Cost.** In a flood, askers by UDP may lose a quarter of the answers. The total is the same.

**Still open.** At a source that has `--up-mbit`, all who send signals through a relay share one allowance of answers, so a flood that comes that way delays new links by TCP. The expected failure is
`a_flood_through_a_relay_delays_no_tunnel`.
