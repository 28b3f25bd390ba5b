# A token with a numeric `sub` was called no JWT

Found as new. Severity S3. Mended.

**Found by.** The independent test against public reports from the field.

**How it showed.** No player of such a login got a ticket.

**Cause.** `sub` had to be text.

**Fix.** A whole number names the account of its digits. Anything else is refused by the claim's name.

**Test.** `times_are_judged_by_the_given_clock_and_a_number_names_an_account` in `crates/service/src/login/tests.rs`.

**Cost.** None.
