# One wrong order number ended `ban` and `unban` for good

Found as new. Severity S2. Mended.

**Found by.** The independent test of the mends to the store and the service, before any release had the fault.

**How it showed.** After one call of the API with `order` 2^53 - 1, the service refused its own numbers.

**Cause.** It took any number up to 2^53, and later ones follow the highest that was used.

**Fix.** It refuses a number that is over ten years ahead of both its clock and the rules.

**Test.** `a_number_far_past_any_that_was_given_out_is_no_order`, in `crates/service/src/records/tests.rs`.

**Cost.** None.
