# `--up-mbit 0.01` sent nearly three times that

Found as O16. Severity S3. Mended.

**Found by.** The independent review of the operator's commands.

**How it showed.** A peer with that limit sent 0.028 Mbit/s.

**Cause.** The transport raises any limit to 32 kbit/s, below which no link survives, and the command line took limits down to 10.

**Fix.** The command line refuses a limit that would not be kept, and the C header gives the true least one.

**Test.** `rates_may_be_fractional_but_not_absurd` in `crates/cli/src/args.rs`.

**Cost.** None.
