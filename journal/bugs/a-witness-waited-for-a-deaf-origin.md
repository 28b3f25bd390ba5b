# A witness waited two intervals for an origin that could not answer

Found as new. Severity S2. Mended.

**Found by.** An independent tester of the fixes.

**How it showed.** With the witness's path to the origin cut one way, expulsion took 2.1 to 2.2 intervals in 3 runs of 8. With the origin's reads hung
it took 3.4 to 5.3, where it had taken 1.9 to 3.1.

**Cause.** [A fix for returning attackers](returning-attackers-crowd-out-blocks.md) held back audits for `2T` while an origin was heard from. Hearing
it does not show that it hears us. And an origin whose reads hung went on claiming the patch, so witnesses and forwarders each took it for the best holder, and asked few others. The proof that came at last
then waited for the same hung workers.

**Fix.** The wait is `3T/4`. A witness cannot tell a hung origin from a busy one, but the origin can (`watchdog.rs`). If it has given its readers work, and no job ends for `T/2`, and for at least 2 s, it says that its ranks are 0, as
it would of rot. It then passes audits on to other holders, and verifies proofs itself. It claims the patch again as soon as a read ends. A pause of the whole process does not count, nor does one read that never ends
while others do. The tester's script gave 4.2 intervals before, with the origin not yet having expelled the polluter, and 0.2 to 1.2 at every peer in seven runs after.

**Test.** `an_origin_that_seems_busy_with_an_inquiry_is_waited_for_but_not_for_an_interval` in `crates/protocol/tests/rules/slow_lines.rs`. It came
with the first fix and asked for `2T`; it now asks for 0.7 to 0.9 intervals. Hung reads have the tests in `hung_reads.rs` beside it, of which the first and the last fail without the fix.
They replace an expected failure whose scripted origin went on claiming the patch, and which asked the witness to wait no longer for that than for a silent one. The first test forbids just that, for the busy origin's sake.

**Cost.** In six runs of the one-way cut the tester's script now shows 1.0 to 1.8 intervals. A busy origin gets audits sooner than under the first fix, whose figures were measured with `2T`. Its tests still pass.
Each time that an origin steps aside it sends every neighbour its ranks, about 15 KB for 40 GB, and is sent theirs. No format changed, and older peers understand it.

**Independent check.** An independent tester found the one-way cut in time in 4 runs of 4. With the origin's reads hung, and only the wait cut, expulsion still took 2.4 to 4.1 intervals in 5 of 5; the wait alone does not explain that.
An independent tester reran the hung reads, and every peer expelled the polluter within 0.4 to 1.15 intervals (4 runs); disks that were slow, or
stalled again and again, served about as fast as before. But one hung read at an origin with no other work made it serve nobody until that read ended,
34 to 144 s, where it had served at once (4 of 4 in the set case).
That origin claimed nothing, so nobody gave it another job. One that steps aside now reads a generation of its own accord at once, and up to two others if that hangs too, unless its readers are all taken.
`an_origin_whose_last_read_hangs_finds_out_that_others_do_not` shows it. The tester's newcomers then had their first blocks after 0.2 s, in 2 runs of 2.
After the last fix an independent tester saw newcomers served within 0.3 s beside one hung read, and a polluter expelled within 0.55 intervals with
all reads hung (2 runs each). Disks that took 0.3 or 0.7 s for each read served no less than before; at 1.2 s and more, where either program serves
almost nothing, fewer blocks came (3 of 3).
