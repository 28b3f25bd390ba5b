# A second rollback, or a new rollout, takes the delta back away

Found as new. Severity S3. Mended.

**Found by.** The independent test of installs, on real processes.

**How it showed.** A player who had come back to 1.1 fetched 24 MB to go back to 1.0, against 5 kB. So did one whose delta back was replaced by that of a new rollout.

**Cause.** A channel offered one way back, from one id.

**Fix.** It offers up to four, each from every id that its later build has.

**Test.** `a_way_back_outlasts_a_new_rollout_and_leads_on_from_another_way_back`.

**Cost.** Servers carry up to three more manifests for a channel.
