# A fetch did not wait for the origin that it had just reached

Found as new. Severity S3. Mended.

**Found by.** Repeated runs of the tests with threads held up at random, where `a_fetch_with_nothing_to_fetch_hears_of_the_live_release` failed 2 times in 24.

**How it showed.** Behind a stale cache, `update --fetch-only` with nothing left to fetch reported the old release, though its origin was up and had a new one.

**Cause.** Such a question gives each origin one try. The node had called the origin a moment earlier, and the question's own call could end in favour of that link.
It then counted the origin as tried, 15 ms after it had begun, with the link open and the answer on its way.

**Fix.** An origin to which any link is open is waited for, within the question's usual time.

**Test.** `a_game_is_not_kept_before_an_origin_that_is_linked_could_answer` in `crates/protocol/tests/rules/channels.rs`.

**Cost.** If the link is dead and a new call is refused at once, the question now takes all its time.
