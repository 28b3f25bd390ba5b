# The C library clamps rates that the command refuses

Found as new. Severity S3. Mended.

**Found by.** A review of the C library.

**How it showed.** A launcher that sets `up_bits_per_s` to 20, meaning Mbit/s, gets no error, and a limit of 32 kbit/s.

**Cause.** The command and the C library each had a range of their own, and the Rust interface checked neither rates nor mirrors' URLs. `patchswarm_set_limits` and
`patchswarm_set_goal` returned nothing, so they could not refuse.

**Fix.** `check_rates` in the runtime is the one check, at the start and for a running job. A peer, an update and `status` also check their mirrors' URLs.
Each interface does what its documents of fea3be8c said. The command refuses. C, and Node through it, take the nearest bound before the check: the header promises that, so it was no bug, and
[refusing broke launchers](an-old-launchers-limits-are-silently-dropped.md). Rust's documents named no range, and it refuses as the command does.

**Test.** `a_peer_and_an_update_refuse_the_values_that_the_command_refuses` and `a_rate_out_of_range_is_refused_and_changes_nothing` for Rust.

**Cost.** In C, 20 still means 32 kbit/s. A Rust launcher that gives too low a limit, and ignores the result, keeps its earlier limits.
