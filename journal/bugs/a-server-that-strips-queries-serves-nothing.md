# A server that redirects queries away served nothing

Found as new. Severity S3. Mended.

**Found by.** An independent test of the clients.

**How it showed.** Every update ended with 7, for too many redirects.

**Cause.** The client added its query again at each hop, and then threw its first copy away.

**Fix.** A redirect that only takes our query off counts as a refusal of it. The first copy is read, and confirms nothing.

**Test.** `a_server_may_redirect_every_query_away`, which was seen to fail without the fix.

**Cost.** None.
