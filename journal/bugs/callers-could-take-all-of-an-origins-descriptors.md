# Callers could take all of an origin's descriptors

Found as new. Severity S3. Mended.

**Found by.** The independent test of the limits, by reading.

**How it showed.** Under a limit of 512 open files, 600 idle callers at the service and 600 at the relay left the origin none for its own files. Any limit under about 21,000 was open to that.

**Cause.** The relay took all but 256 descriptors, up to 16,384, and the service took 4,096 besides.

**Fix.** The service reserves two descriptors for each connection, and at most half of those that are spare. The relay gets the rest.

**Test.** The scene `idle_callers` in `tools/month/crowds.py`.

**Cost.** Under a limit of 20,000, an origin's relay takes 11,552 callers in place of 16,384. The recipes for systemd allow 65,536.
