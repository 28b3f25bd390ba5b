# The printed uploads replace the live release's statement

Found as new. Severity S1. Mended.

**Found by.** A second independent test of the operator's tools.

**How it showed.** Two releases had been copied to one mirror. A command on the older one advised uploads that replaced the newer one's amendment, and new players found no origin.

**Cause.** The releases on a mirror share the names of their statements.

**Fix.** The commands read each URL first, and advise no upload over another release's statement. A withdrawal still gets there under its own name, `withdrawn-ID.statement`.

**Test.** `a_mirror_that_holds_another_release_is_told_which_withdrawal_to_upload`.

**Cost.** The commands end about 5 s later while a mirror is down. The swarm has been told by then.
