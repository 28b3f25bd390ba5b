# Rot in a linked object ends its server

Found as new. Severity S2. Mended.

**Found by.** An independent test of the core.

**How it showed.** An object behind a symbolic link rotted, and its origin exited with 1 at every start.

**Cause.** A repair wrote in place, and nothing is written through a link.

**Fix.** In a folder of objects any mismatch is rot. The server copies the old bytes aside and renames a verified file into place, with no claim and no fingerprint. That replaces the link.

**Test.** `a_link_to_a_rotten_object_is_replaced_and_what_it_led_to_is_left_alone`.

**Cost.** An object that somebody has changed on purpose is replaced too, and its bytes go to `objects.set-aside`. A repair needs leave to write in the object's folder.
