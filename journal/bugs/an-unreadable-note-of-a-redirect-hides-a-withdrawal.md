# An unreadable note of a redirect hid a withdrawal

Found as new. Severity S2. Mended.

**Found by.** A developer, by reading.

**How it showed.** A following origin's note of where its channel's URL leads was damaged. After a restart it did not find an earlier release's withdrawal on the web.

**Cause.** A note that could not be read counted as no redirect.

**Fix.** A kept channel or manifest is then not used, and is fetched again. The note also has a hash now, so that any damage shows.

**Test.** `and_so_it_does_if_its_note_of_that_is_damaged` in `crates/cli/tests/commands/stores.rs`. Its first form, with a note that was no text, was seen to fail without the fix.

**Cost.** Such an origin needed the web server to start.

The note and its test have since gone. A channel's file holds the ledger, with every withdrawal, so an origin need not know where a redirect once led.
