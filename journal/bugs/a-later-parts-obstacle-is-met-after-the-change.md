# An obstacle in a later part was met only after the game had been changed

Found as new. Severity S3. Partly mended.

**Family.** Updates that stop or wait.

**Promises.** U5, Z30.

**Found by.** An independent test of installs and pre-loads.

**How it showed.** The player had a link where the new release has a new part's folder. `update` committed the first parts, and then ended with 5.

**Cause.** All the chosen parts were weighed beforehand for room, but each stage sought only its own obstacles.

**Fix.** The obstacles of all stages are sought before the first, going by the record.

**Test.** `an_obstacle_in_a_later_part_is_met_before_anything_changes`.

**Cost.** An update that adds a later part looks at each path once more.

Without a record, that check would have to hash the whole game a second time.

**Still open.** In a game with no record, an obstacle in a part that is being added is met only after the other parts have been updated. The game is then playable. The expected failure is `so_it_is_in_a_game_with_no_record`.
