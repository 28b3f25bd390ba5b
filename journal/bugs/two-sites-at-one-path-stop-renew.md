# Two sites that a job stages at one path stop `renew`

Found as new. Severity S2. Mended.

**Found by.** An independent test of the operator's commands, on real processes.

**How it showed.** Staging had been promoted last. `renew` of production's latest file exited with 5, though `--live-at` confirmed it.

**Cause.** The note beside the key goes by the path, and the serials of two channels were compared.

**Fix.** The note has the channel's id. Another channel's may mean that this one was replaced, so `renew` then goes by a copy on the web, and asks for `--live-at` if it has none.

**Test.** `a_job_that_stages_two_sites_at_one_path_renews_the_one_that_the_web_confirms`, which failed before.

**Cost.** To hand such a file over, give `promote` the manifest of its live release, as the error says.
