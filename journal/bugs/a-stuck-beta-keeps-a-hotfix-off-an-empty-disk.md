# A stuck beta keeps a hotfix off an empty disk

Found as new. Severity S2. Mended.

**Found by.** An independent test of the fixes to channels.

**How it showed.** A large beta's objects had not been uploaded. An origin with a nearly empty disk refused a small hotfix for lack of room, at every try.

**Cause.** The beta kept [its claim to the room](a-release-that-does-not-fit-blocks-the-live-one.md) while it waited for a swarm that had nothing.

**Fix.** A claim ends once the studio's folders have been tried.

**Test.** `a_release_whose_objects_are_missing_leaves_room_for_a_hotfix`.

**Cost.** If the swarm supplies such a release after all, it may fill the disk. A seeder asks the swarm first, so there a hotfix may still wait for 12 key intervals.
