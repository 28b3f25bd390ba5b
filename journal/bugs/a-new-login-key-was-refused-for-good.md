# A new login key was refused for good

Found as new. Severity S3. Mended.

**Found by.** The independent test against public reports from the field.

**How it showed.** A token got a final 401 if the keys had just been read, and for minutes if the old key had no id.

**Cause.** The refusal went by an earlier read, and a wrong signature caused none.

**Fix.** A token that no known key has signed waits for a read that begins after it came. If that fails, it gets 503.

**Test.** `a_new_key_is_found_without_an_id_or_with_padding_and_an_empty_set_is_believed` in `crates/service/src/login/tests.rs`.

**Cost.** Such a refusal takes up to 3 s, and the login is asked up to every 3 s, where it was every 5.
