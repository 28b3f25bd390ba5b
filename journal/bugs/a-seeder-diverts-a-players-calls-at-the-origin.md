# A seeder diverts a player's calls at the origin

Found as new. Severity S2. Mended.

**Found by.** An independent test of the transport.

**How it showed.** A hostile seeder got a cookie from the origin, and gave it to a player as its own. It showed the player's signed registration to the origin, which then put 46 to 49 of 50 calls for that player through to the seeder.

**Cause.** The signature named no server. It covered the cookie, but a server chooses its cookies.

**Fix.** The signature covers the key of the seeder or player that is asked, or says that an origin is meant, as the relay's challenge does. It also covers `is_home`, which was unsigned. Origins are not told apart, since the transport knows them only by name, and they are believed about addresses anyway.

**Test.** `a_registration_for_a_seeder_that_hands_out_another_servers_cookie_is_of_no_use_there`. The reproduction now has 0 of 50 calls diverted.

**Cost.** A change to the wire, in version 4.
