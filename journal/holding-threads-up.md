# Finding tests that fail now and then by holding threads up

CI refused three of five submissions, each on a test that had passed in a whole run just before. One run of 4,000 tests says little about a race that is lost once in a hundred times.

## What we tried

Each test ran in its own namespaces, 30 to 60 at once on eight cores, beside compilers. The tests of `commands` ran 14,000 times in all, most of them 8 to 14 times. Those of the other crates that use time or threads ran about ten times each.

| disturbance | how | what it found |
| --- | --- | --- |
| crowding alone | over four tests a core | nothing, in about 1,100 runs |
| one thread held up | a preloaded library that sleeps before or after a random system call, for up to 0.2 to 1 s, and for at most a fifth of a thread's time | all five causes below |
| a whole process stopped | `SIGSTOP` for up to 1.2 s | nothing of its own; it makes a read with a time limit fail with `EINTR`, which a busy host does not |
| a disk that stands still | every sync blocks for 2.5 to 4 s in each 10 to 16 s | nothing of its own |

A host that steals time stops one core, and so one thread, while the process's other threads and its timers run on. Only the second row does that, and it costs no processor time. Once a test had failed, 20 to 60 runs of it alone repeated the failure within two minutes.

## What it found

Four of the five causes were in the product.

| cause | failures before | after |
| --- | --- | --- |
| [A fetch did not wait for the origin that it had just reached](bugs/a-fetch-did-not-wait-for-the-origin-that-it-had-reached.md) | 2 of 24 | 0 of 60 |
| [A push gave up on an origin that was opening its port](bugs/a-push-gave-up-on-an-origin-that-was-opening-its-port.md) | 5 of 60 | 0 of 100 |
| [A slow save was called a failed one](bugs/a-slow-save-was-called-a-failed-one.md) | seen once | not seen again |
| [One pause hid a firewall](bugs/one-pause-hid-a-firewall.md) | seen twice | not seen again |
| The tests of `mid_launch` counted every second link as one that a promotion had cost | 3 of 8 | 0 of 40 |

The last had been [put down to a load near 1,000](checking-the-features-together.md). It needs far less. Those tests have a key every 500 ms, and a player calls its origin anew once a key is a fifth of an interval overdue. One key that came 170 ms late was enough.
A longer interval would have moved the promotion out of the download. So the tests now excuse a link only if it replaced a standing one in the same millisecond, at a key that was overdue or before the first key. On a machine that is on time they are as strict as before.

## Wrong guesses

- Two failures seemed impossible: `Text file busy` for a program that nobody writes to, and an error that the command has no code for. The test program had been copied with a warm build folder, and ran the `patchswarm` of the tree that it was built in, which was being changed.
- We expected fixed sleeps and upper limits on time to fail first. None did.

## What is left

- Some tests wait out `update`'s default `--ask-for` of 90 s under the harness's limit of 120 s, such as `a_game_is_not_called_up_to_date_because_its_successor_cannot_be_found`. None failed, but a stall of half a minute would do it.
- The scene `fleet` does not fit on eight shared cores, and the tests under Wine, those of embedding and most launches with deadlines were not repeated.
