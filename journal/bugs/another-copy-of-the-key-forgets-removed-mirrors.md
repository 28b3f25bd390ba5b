# Another copy of the key forgets removed mirrors

Found as new. Severity S1. Mended.

**Found by.** Our review of what the manual asks a studio to remember.

**How it showed.** `amend` added and removed a mirror with `1.0/publisher.key`. With `1.1/publisher.key`, `withdraw` neither named that mirror nor read it back.

**Cause.** The note of former servers was looked for only beside the key that was given.

**Fix.** It is looked for in the folders beside that one too.

**Test.** `a_removed_mirror_is_named_whichever_copy_of_the_key_removed_it`.

**Cost.** None.
