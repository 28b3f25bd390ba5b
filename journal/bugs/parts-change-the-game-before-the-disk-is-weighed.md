# Parts changed the game before the disk was weighed

Found as new. Severity S3. Mended.

**Found by.** An independent test of installs, and then 3 of the model's 5,000 stories.

**How it showed.** A change to a language that did not fit deleted the old one, and then ended with 8. In the stories, a first part was installed, and the next then lacked room.

**Cause.** Each stage was weighed alone. And on a short disk, the first stage deleted the objects of the later parts, on which the weighing had counted.

**Fix.** All chosen parts are weighed before the first stage, and a part is dropped only with the last. A stage spares the release's other objects while parts are to come.

**Test.** `parts_that_do_not_all_fit_change_nothing`, and seeds 21283, 22014 and 24459 of `stories_that_once_failed_hold`.

**Cost.** On a disk with less than three times the game free, a game with no record is hashed once more.
