# A withdrawal's file with a flipped bit was ignored without a word

Found as new. Severity S1. Mended.

**Found by.** An independent tester of the operator's tools.

**How it showed.** An origin was started with such a file beside its manifest, and served the release.

**Cause.** A statement whose signature fails may be left over from another patch, and the file does not say which patch it is for.

**Fix.** The file ends in a checksum. A damaged one beside a manifest is an error, on a disk or on the web, and a mirror that sends one has not
answered.

**Test.** `one_with_a_flipped_bit_is_not_taken_for_another_patchs` in `crates/cli/tests/commands/withdrawals_missed.rs`.

**Cost.** A change of format, by 8 bytes. Files of the first format are still read, but older programs cannot read the new one.

**Independent check.** The first tester's script passes, but a second tester found that older programs now miss a withdrawal on a mirror, and that a
flipped bit in the first 20 bytes still goes unnoticed on the web. A flipped bit in an amendment now makes `withdraw` exit with 3 and, in a state
folder, makes an origin forget the withdrawal beside it (each 3 of 3).
