# An origin gives private channels to strangers

Found as new. Severity S1. Mended.

**Found by.** An independent reading of the origins' word on channels.

**How it showed.** In the code alone: an origin sent the channels that it follows to any caller, with any secrets in their URLs.

**Cause.** Channels were taken to be public, though one may lie behind a login.

**Fix.** An origin encrypts each under a key that is derived from its id, which only a holder of its file knows.

**Test.** `only_one_who_has_held_a_channel_can_read_its_message`.

**Cost.** 28 bytes a message. A stranger still sees how many channels there are, and their lengths. Whoever has once held a channel can read its later states.
