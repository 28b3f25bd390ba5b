# A rollback deletes a part that only a fetch left out

Found as new. Severity S1. Open.

**Found by.** An independent test of the latest fixes, on the real programs.

**How it showed.** Version 1 had `en,hd`. `--fetch-only --parts en` began 2, a plain update to 2 was stopped or superseded, and 2 was rolled back. The next update deleted `hd` from version 1.

**Cause.** `keep_choice` makes a fetch's parts the install's at admission, and only a lack of room or a withdrawal in that run takes them back.

**Still open.** If an update to a release that was fetched with fewer parts meets a rollback, the old game loses the other parts. `update --parts` fetches them again. It has no expected failure yet.
