# A resumed download reported less than it had

Found as new. Severity S3. Mended.

**Found by.** A developer, while running the independent check's histories on overloaded cores.

**How it showed.** In one history, the first `progress` of seven restarts had fewer verified bytes than the last one before the kill, which breaks X3. Nothing was lost.

**Cause.** A resumed player joins the swarm at once and hashes its file meanwhile, and `progress` counted only what had been hashed so far. So a launcher's bar fell back whenever that took over a second,
as it does for any large patch. [Inspecting unfinished generations first](a-restart-freed-a-polluter.md) made it likelier for small ones.

**Fix.** Until every generation has been looked at, such a player reports `checking` each second, in place of `progress`. The order of inspection stays, since a deadline hangs on it.
We did not carry the old figure over, because after rot or a power cut it would call bytes verified that are not there.

**Test.** `a_resumed_download_on_a_slow_disk_never_reports_less_than_it_had` in `crates/cli/tests/commands/downloads.rs`. Without the fix its first report is a `progress`. We did not run that history again.

**Cost.** `checking` can now follow `started`. While it does there is no `progress`, and so no rate and no count of links, though the download goes on and stalls are still reported.
The histories' judge of E2 does not count `checking`, and will object if the hashing takes over 3 s. Seeders and updates report as before, so their figures still start low.

**Independent check.** Five killed downloads were resumed on a slow disk, four of them with a pause, a second kill, rot or no origin; each reported `checking` every second, and then a first `progress` with no less than before, and the four with an origin saved the right bytes. With 150 ms for each read, two others also reported a `no_blocks` stall while they were only hashing.
