# Rules that were taken out again

> The two fixes in the table are [back in the product](bytes-before-timers.md).

Three pieces of work changed how peers behave: [paced scans and graded shares](who-waits-longest.md), [requests on a slow downlink](filling-a-slow-downlink.md), and [whom an origin names and how a starved player collects](a-restarted-seeders-proofs.md).
Each had a measured gain or a test. Together they broke promises in two pinned launches, for causes that look older than they are.

| seed | cause | the fix that we tried |
| --- | --- | --- |
| 267 | A restarted player among colluders had spent its calm burst of dials. That debt then held up its search for 0.85 key intervals. | Forgive the debt when a peer becomes cut off. |
| 92000028 | A player asked attackers and wiped seeders for a proof, while the neighbour that had brought the word held it, and then left. | Ask that neighbour first. |

Commit `72565ba5` has all of that. Both seeds and the 400 random launches pass there. But two other tests fail, and we have not traced them: `a_proof_is_collected_before_its_holders_lose_their_disks` and `a_launch_whose_last_player_was_once_late_expels_in_time`.

A gain counts only while the promises hold, and trying subsets until the seeds pass would prove nothing. So the protocol's rules are again those of `ac2cdf52`, with both causes above still in them.
Only the runtime's part stays: a peer's loop does not wait while it reads a proof. That gives up a simulated score of 1.52 on `home-networks`, for 1.67. To go on, start from `72565ba5`.
