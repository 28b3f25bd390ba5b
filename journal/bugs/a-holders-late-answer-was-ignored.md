# A holder's answer came just after a round of inquiries, and cost an interval

Found as new. Severity S2. Mended.

**Found by.** A developer, while tracing [stress launches that expel late](some-stress-launches-expel-late.md).

**How it showed.** In seed 92000117 a forwarder among ten colluders asked the one honest holder last but two. That named the wrong chunk at once, and yet got its excerpt only 1.2 intervals later. Expulsion took 2.6.

**Cause.** The schedule of inquiries begins again after `T/2`, and forgot whom it had asked. The answer came 80 ms after that, and was ignored as unasked. The holder was asked again, but it reads one sketch only
once in an interval, and said nothing. So only the third inquiry convicted.

**Fix.** Those who had not answered by the end of a round may still name a chunk in the next, once (`justice/accusations.rs`).

**Test.** `a_holders_answer_counts_once_though_the_schedule_has_begun_again` in `crates/protocol/tests/rules/slow_lines.rs`. It fails without the fix.

**Cost.** A colluder that answers late now draws its excerpt too. That is still one for each inquiry.
