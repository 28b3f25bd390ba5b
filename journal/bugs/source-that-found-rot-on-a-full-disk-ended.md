# An origin or a seeder that found rot while its disk was full ended, and could not start again

Found as new. Severity S2. Mended.

**Found by.** An independent check of the mended code.

**How it showed.** In an independent check, a server exited with 8 over `file.json`, and again at each start until there was room.

**Cause.** A repair first writes its claim to the state folder, and copies the damaged part aside. Any error of either ended the peer.

**Fix.** With no room for a new file, the claim goes over the old record. If the state folder still refuses it, or there is no room for the copy or for the repair,
the write waits and is tried again each second. The server warns and serves what is sound. An edit during the wait is noticed as before.

**Test.** `a_seeder_that_starts_with_rot_on_a_full_disk_serves_on_and_repairs_once_there_is_room` in `crates/cli/tests/commands/get_faults.rs`.

**Cost.** While it waits, the blocks that the server has asked for wait too, and are checked only afterwards.

**Independent check.** On a full tmpfs and a full ext4, seeders of a file and of a folder stayed up, served what was sound, stopped with 0, kept an edit, and
repaired once there was room. But one whose single file had holes still ended with 8 at every start, asking for room to fill them.
