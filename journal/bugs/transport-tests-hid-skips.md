# The transport's tests hid their skips, and one failed on starved cores

Found as C8. Severity S3. Mended.

**Found by.** The independent review of the checker and the tests.

**How it showed.** Without root, the tests behind NATs passed without a word. `troubled_handshakes_harm_neither_end` failed once in 41 runs, because none of its 200 callers linked.

**Cause.** The harness hides what `eprintln!` says in a test that passes. The callers share one thread, and a dial gives up after 3 s, so we infer that the crowd used up all their time.

**Fix.** A skip is written straight to standard error. The crowd is unchanged and must still cause no panic. One of it must still link. Only if the thread had under a third of its turns is that one assertion skipped, loudly. A newcomer must then link at its first dial.

That still failed in 5 of 61 runs in which the process was stopped and woken many times a second, since a dial's 3 s are real time. Once no caller linked with just over a third of the turns, and four times the newcomer's dial ran out.
So if nobody links in 30 to 79 turns of 97, the same crowd calls a new server without the test's own stalls, and one of it must link. The newcomer dials again, up to ten times in all, only after a dial that ran its whole time with under 80 turns.
That failed in none of 127 runs, most of them so starved.

**Test.** `troubled_handshakes_harm_neither_end` in `crates/net/tests/links/lossy.rs`.

**Cost.** None.

**Independent check.** The first mend let up to 20 more callers try if none of the crowd had linked, so it would have passed a server that shut out the whole crowd. It was replaced by the one above. With twelve copies of the test on one core, 28 to 50 callers linked in each, so the failure was not reproduced.
