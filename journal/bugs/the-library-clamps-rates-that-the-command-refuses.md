# The C library clamps rates that the command refuses

Found as new. Severity S3. Open.

**Found by.** A review of the C library.

**How it showed.** A launcher that sets `up_bits_per_s` to 20, meaning Mbit/s, gets no error, and a limit of 32 kbit/s.

**Cause.** The library moves each rate into the command's range. `patchswarm_set_limits` and `patchswarm_set_goal` return nothing, so they cannot refuse one. The header tells of the lower bound for limits, so a refusal would break launchers that rely on it.

**Still open.** The C library silently takes a rate below 32 kbit/s or above 1 Tbit/s as that bound, where the command refuses it. So a launcher that gives Mbit/s for bits a second gets a very slow transfer, and no error.
The expected failure is `a_rate_out_of_range_is_refused_as_on_the_command_line`.
