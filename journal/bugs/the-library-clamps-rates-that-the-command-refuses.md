# The C library clamps rates that the command refuses

Found as new. Severity S3. Mended.

**Found by.** A review of the C library.

**How it showed.** A launcher that sets `up_bits_per_s` to 20, meaning Mbit/s, gets no error, and a limit of 32 kbit/s.

**Cause.** The command and the C library each had a range of their own, and the Rust interface checked neither rates nor mirrors' URLs. `patchswarm_set_limits` and
`patchswarm_set_goal` returned nothing, so they could not refuse.

**Fix.** `check_rates` in the runtime is the one rule for the command, Rust, C and Node, at the start and for a running job. A peer, an update and `status` also check their mirrors' URLs.
Both C functions return a code, and Node throws it. Node's `Infinity` still stands for the highest rate.

**Test.** `a_rate_out_of_range_is_refused_as_on_the_command_line` for C, `rates_are_refused_as_the_command_refuses_them` for Node, and
`a_peer_and_an_update_refuse_the_values_that_the_command_refuses` and `a_rate_out_of_range_is_refused_and_changes_nothing` for Rust.

**Cost.** The header used to say that a lower limit counts as 32,000. A launcher that relies on that, and ignores the new code, keeps its earlier limits.
