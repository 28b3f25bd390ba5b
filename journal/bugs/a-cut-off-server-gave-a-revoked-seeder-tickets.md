# A server that was cut off from the records gave a revoked seeder tickets

Found as new. Severity S1. Mended.

**Found by.** The independent test of the servers.

**How it showed.** Forty seconds after a confirmed revocation the seeder still ran. And since that server could not share its heartbeats, the other took living seeders off the list.

**Cause.** Heartbeats were answered by the last rules that had been read, however old.

**Fix.** They get 503 unless the rules are fresh and the server's view can be shared. The seeder turns to another server, and serves on if none answers.

**Test.** The seeded history in `tools/month/history.py`. The scene `failing_records` in `tools/month/service_faults.py`.

**Cost.** No seeder enrols, or renews its ticket, while the records are down for every server.
