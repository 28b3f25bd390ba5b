# A mirror passes `--down-mbit` in bursts

Found as new. Severity S3. Open.

**Found by.** An independent tester, who tried to break the fixes to mirrors.

**How it showed.** Under a limit of 1 Mbit/s the mean was 1.00, but the worst 5 s had 2.62.

**Cause.** Only our reads are held back, so each new connection first fills its buffer at the line's speed.

**Fix.** None yet. Under a limit we could ask for about a second's worth at a time, and pay for it beforehand.

**Test.** `a_mirror_keeps_to_the_limit_from_its_first_byte` in `crates/cli/tests/commands/slow_web.rs`.

**Still open.** Each new connection to a mirror passes `--down-mbit` for a moment, by as much as the system's buffer holds. The expected failure is
`a_mirror_keeps_to_the_limit_from_its_first_byte`.
