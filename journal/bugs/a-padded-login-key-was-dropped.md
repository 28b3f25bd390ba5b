# A login key with padding was dropped with no warning

Found as new. Severity S3. Mended.

**Found by.** The independent test against public reports from the field.

**How it showed.** Its tokens were refused, and nothing named the cause.

**Cause.** Whatever the library could not parse was left out.

**Fix.** Padding and base64's other alphabet are read. A signing key that still cannot be used is a trouble, with its id.

**Test.** `a_new_key_is_found_without_an_id_or_with_padding_and_an_empty_set_is_believed` in `crates/service/src/login/tests.rs`.

**Cost.** None.
