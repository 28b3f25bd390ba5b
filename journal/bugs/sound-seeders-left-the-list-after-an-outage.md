# Sound seeders left the list after an outage

Found as new. Severity S3. Mended.

**Found by.** [The run of 8,000 real seeders](../eight-thousand-seeders.md).

**How it showed.** 50 s after the origins had returned, the list had lost 553 seeders that had served throughout, and 2,470 with 8d381e4a. Their logs said that the service could not call them.

**Cause.** A server called a seeder's port again whenever its lease had run out, or it came from another server. After an outage that is the whole fleet at once, while the servers' line is full. Each lost call unlisted a seeder, and was repeated at its next heartbeat.

**Fix.** A seeder is called only at an address at which no server remembers having reached it.

**Test.** The scene `a_seeder_is_called_once` in `tools/month/crowds.py`, and `a_seeder_that_fell_silent_is_not_called_again_but_one_that_left_or_moved_is` in `crates/service/src/fleet.rs`.

**Cost.** A seeder that crashes, and returns within 15 minutes at the same address behind a closed port, is listed. Before, that held for its lease.
