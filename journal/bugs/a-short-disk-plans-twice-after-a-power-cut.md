# After a power cut, an update on a short disk may fetch its objects again

Found as new. Severity S3. Mended.

**Promises.** None.

**Found by.** Seed 7110118 of the model of installs.

**How it showed.** An update was killed, and the power was cut during one to a later release. The next run had little disk. It planned to fetch 3 kB, and applied and deleted the objects that were there. It then planned again, fetched 83 kB, and ended with the right game.

**Cause.** The cut had left some fifty objects empty under their own names, and any file of such a name counted as fetched. The first plan counted on them, and every step that read one failed its hash. The first guess, that `drain` had deleted sound objects, was wrong.
The model's supply names an object before it is synced. A real peer syncs first, so only a disk that loses synced data, or a copy that was cut short, shows this.

**Fix.** An object counts as fetched only if it has its length.

**Test.** `a_short_disk_needs_one_plan_after_a_power_cut_in_a_change_of_release`, which failed without the fix.

**Cost.** One `stat` for each object that is already there.
