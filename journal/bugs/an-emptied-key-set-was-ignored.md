# An emptied key set left the stolen key valid

Found as new. Severity S1. Mended.

**Found by.** The independent test of suspected bugs.

**How it showed.** The login withdrew its only key, and tokens of that key went on getting tickets.

**Cause.** A set with no usable key counted as a failed read.

**Fix.** Any well-formed set is believed, and an empty one is shown as a trouble.

**Test.** `a_new_key_is_found_without_an_id_or_with_padding_and_an_empty_set_is_believed` in `crates/service/src/login/tests.rs`.

**Cost.** A login that publishes an empty set by mistake stops new tickets until it is corrected.
