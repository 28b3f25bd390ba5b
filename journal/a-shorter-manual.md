# A shorter manual

[A manual for newcomers](a-manual-for-newcomers.md) has since replaced the pages that this entry describes.

We followed the manual of ac2cdf52 on loopback, without reading the code: a release with tickets, two hotfixes, a rollback, a pre-load and a new publisher's key.
The reader was a model. Every documented command worked. These things misled, or left the reader to guess:

| what | what was done |
| --- | --- |
| The steps for a hotfix and a rollback did not say that each player needs a new ticket. `update` exited with 4. | The page says so. |
| The seeder's command and its systemd steps took a random port, which no firewall can be opened for. | Both name one. |
| Nothing said how to try the steps on one machine, or that the example account service takes no channel. | The pages say so. |
| `status` has `condition: null` where `installed` says `absent`. | The page says so. |
| `ticket` advised `--publisher`, which it does not take. | The message is mended. |
| `withdraw` and `release --base` ask for copies that are needless after `promote --copy`. | The pages say so, and the message of `release` is mended. |

The aim was 15,000 words for the eleven users' pages, from 19,000. Removing what stood twice, and moving corner cases to [two](../crates/update/src/install/mod.rs)
[pages](../crates/monitor/src/lib.rs) of the specification, gave about 15,750, as `wc -w` counts them. Much of the rest is tables of options, events, exit codes and metrics.
We could have moved those too, or packed the sentences tighter. We did neither, since users need the tables, and tight sentences were the fault that we set out to mend.
