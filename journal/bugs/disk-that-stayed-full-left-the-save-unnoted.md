# If the disk was still full when `get` ended, later rot needed `--repair`

Found as new. Severity S3. Mended.

**Found by.** A developer, or an independent check of an earlier fix; which of them was not recorded.

**How it showed.** The record that the output is this patch was never written. After rot, the same command exited with 5. Nothing was lost.

**Cause.** The record was written only as a new file, which needs room.

**Fix.** A state folder has the record's file from its first run. If a new one cannot be written, the record goes over the old. One that a power cut tears gives no
right to anything, so no edit is put at risk.

**Test.** `rot_is_repaired_unasked_though_the_disk_was_still_full_when_the_download_ended` in `crates/cli/tests/commands/get_faults.rs`.

**Cost.** One more call at each start. A disk that refuses even that, as a full one that copies on write may, keeps nothing at all. Then a rotten output and a file
that the player has put there look alike, as they do without a state folder, and promise 1f comes first.

**Independent check.** With the state folder on a tmpfs or an ext4 that was full from the middle of the download on, later rot was repaired unasked. An edit
after that gave 5, and stayed.
