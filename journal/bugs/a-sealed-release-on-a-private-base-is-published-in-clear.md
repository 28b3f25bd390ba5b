# A sealed release on a private base is published in clear

Found as new. Severity S1. Mended.

**Found by.** An independent test of a studio's work.

**How it showed.** A sealed release had a candidate for testers as its base. `promote --copy` put that base's objects on the web, unencrypted.

**Cause.** Every base was taken to be public.

**Fix.** For a release that is still sealed, `--copy` refuses to bring the site any object of a release that is not sealed, or whose manifest cannot be read. That holds through a sealed base, and from another site's folder.

**Test.** `a_sealed_release_brings_the_site_nothing_of_an_open_base`.

**Cost.** On a new site, the public base must be promoted first.
