# `--fetch-only` with nothing to fetch asked no origin

Found as new. Severity S2. Mended.

**Found by.** Two independent tests, of the core and of the clients.

**How it showed.** Behind a stale cache it reported `fetched` for a release that was replaced or withdrawn. The update after it then downloaded all of the live one.

**Cause.** Only the way to a commit asked the origins whether the release is current.

**Fix.** A fetch asks the same question before it ends, and goes on to any later release. The install has then seen the later channel, so the update after it would refuse the cache's copy and exit with 3. It now asks the origins, and goes on if one gives the copy that it has seen. It still never acts on the older one, and exits with 3 once that release is installed.

**Test.** `a_fetch_with_nothing_to_fetch_hears_of_the_live_release`.

**Cost.** With no origin in reach, `fetched` comes up to 3.5 s later, and so does the refusal of an older channel.
