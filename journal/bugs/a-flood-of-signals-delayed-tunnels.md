# A stranger's flood of signals delayed every tunnel to a source that has `--up-mbit`

Found as new. Severity S3. Mended.

**Found by.** An independent tester of the fixes.

**How it showed.** Under a flood from 16 addresses, newcomers without UDP took 3 to 7 s to link with an origin that had a limit of 1 Mbit/s, and up to 25 s at 0.25 Mbit/s. Before, they had taken 1.4 s.

**Cause.** A regression of [counting signals against the limit](signals-pass-the-limit-on-what-is-sent.md). A tunnel opens with an echo, and once the answers' part was spent, that was dropped as often as the flood's answers.

**Fix.** Those who ask through a relay keep their quarter of the answers even when the whole part is spent. Askers by UDP make up for it.
The tester's newcomers now link in 1.4 to 1.7 s at 0.25 to 1 Mbit/s.

That quarter is shared by the addresses from which the source's own relay sees its clients call. The more of them keep asking, the longer each must wait, so together they take little over half of it, and a newcomer finds room.
Keys cost nothing, so an address is all that tells a newcomer from a flood. One that shares the flood's address shares its answers too, and so does everybody if it comes from over 256 real addresses.

**Test.** `a_flood_by_udp_from_many_addresses_delays_no_tunnel` in `crates/net/src/nat/shares.rs`. It was run without the fix, and failed.
`a_flood_through_a_relay_delays_no_tunnel` beside it was an expected failure. Its newcomers now have addresses of their own, and it fails if those count as one. No such flood was run against real processes.

**Cost.** In a flood, askers by UDP may lose a quarter of the answers. The total is the same.

**Independent check.** An independent tester reran the flood by UDP at limits of 2 and 0.5 Mbit/s, and all eight newcomers linked in 1.4 to 1.5 s. A
flood through a relay was not tried.
