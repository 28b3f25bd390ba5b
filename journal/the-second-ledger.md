# The ledger's second format

**The problem.** Independent tests of 8d381e4a found some forty bugs whose cause is that the ledger records what is live, and not what has happened. The commands inferred a channel's past from release numbers and clocks, a merge took one side's keys whole, and a proof lapsed by the date of a ledger that might have stood for a year. Four groups of fixes each needed fields. Every launcher must be able to read a ledger, so the format was to change once.

## The fields

| field | for | rules in |
| --- | --- | --- |
| a channel's own history, and its end | `rollback`, "superseded" and the grace of `prune` | `ledger/channel.rs` |
| an open push's place in the order | a push that is killed and run again | `ledger/entries.rs` |
| a channel's list of ways back, in place of one | a second rollback, and a rollout after one | `ledger/channel.rs` |
| which change set the roster, the admission key and the store | folding each separately | `Provenance`, in `ledger/keys.rs` |
| the origins' keys that derive from an owner's | handovers and imports | `Provenance` |
| the builds that are withdrawn for good, and what a grant allows | stops | `ledger/draft.rs`, `ledger/signed.rs` |
| earlier ledgers' dates | letting proofs lapse | `ledger/dates.rs`, `manifest/dates.rs` |

## Reading the first format

A ledger is signed, so nobody but the studio can rewrite one, and players and servers hold it until the studio's next change. `first_format.rs` therefore reads it into today's types, and the ledger keeps its bytes and its id. There is no step to migrate.

- **The keys have a signature of their own,** the owner's, which a CI key carries over unchanged. Had the new fields simply joined that message, the first CI job after the upgrade would have failed for want of the offline key. So `Provenance` is signed only when it is not empty. The stored-files test has CI's key sign the first new ledger.
- **The first format's signature leaves its label out.** With two formats, anybody could then have had a signed body parsed by the other one's rules. The second hashes its label too, under another name.
- **The wire protocol became version 6,** since peers hand each other ledgers, and an older peer cannot read these.

## How proofs lapse

| option | why not, or why |
| --- | --- |
| An age in the ledger, which each change advances by a few days at most. | Blocks' dates would stop being times. `amnesty --since` would need a table from times to ages, and a game with a release a month would keep proofs for years. |
| Blocks are dated by their signer's clock. | The polluter chooses that, and peers' clocks would then decide whether a proof holds. |
| **The ledger lists earlier ledgers' dates.** | A block dated D was signed while the ledger D was in force, so its offence is no later than the next ledger's date. One date a day, for 100 days, takes at most 613 bytes. |

These were weighed on paper. Only the last was built.
