# A handover to a key that lay apart stopped half way

Found as new. Severity S3. Mended.

**Found by.** An independent test of the studio's commands.

**How it showed.** The second channel's handover exited with 4 and spoke of a thief. A later release's copy of the new key did not find the old one.

**Cause.** Notes were looked for only around the given key.

**Fix.** They are also looked for around the keys that have handed over to it. `KEY.previous` is written beside the old key too.

**Test.** `a_new_key_that_lies_apart_finds_the_old_ones_folders`.

**Cost.** None.
