# Rules that only move forward

## The problem

The service's rules were one file, and whatever the store had was the truth. Independent tests lost a confirmed ban in five ways: a share that was not mounted, a lost file, a restored file, a late unban, and a failed sync. Each showed in every one of four or five runs.

## Options

Only the last was built. The others were dropped on the cases beside them, so they have no numbers.

| option | why not |
| --- | --- |
| One serial for the whole file, and the higher wins | Two servers that each give an order after a restore make two files, and one order is lost. |
| Date each order by the server's clock | A request that is delayed gets a later date than the order that overtook it, and a wrong clock turns the order round. |
| Refuse an order if the account has changed since its caller looked | It stops late writes, but says nothing of which of two copies is later. It would need numbers as well. |
| Hand out numbers by a read, with no write | Our first sketch. A number that a fast clock has handed out, and that was never used, beats the next order's when it arrives late. |
| Servers ask each other before they answer | A dead server would then stop tickets, or be left out just when it matters. |
| **Reserve a number by a write, and merge by numbers** | Chosen. |

## What we built

An order first takes the next number, by a swap of the rules. Whatever begins later gets a higher one. An account's entry has its last ban, its last unban, and each proof with the number at which it was first acted on. Merging takes the greater ban and unban, and the earlier number of a proof, so it is commutative and idempotent. A late request is then merely an early order.

A number is at least the Unix time in milliseconds. That orders nothing while the records stand. It only keeps records that have gone back from giving out old numbers again.

Each server keeps all that it has read, also on its disk, and writes back what the store lacks. A second file marks the records, so lost rules are written back and an empty mount point is not. We first meant to take the servers' views for that mark. But a server writes its view for up to a second after a share has gone, and would have marked the mount point itself.

Records that are begun again have a new salt. The salts are a set, and an account is banned if any of its ids is.

The first format is read as it is. The time of each ban stands in for its number, and an unban gets the number of the ban that it lifted, so an old backup undoes neither.

## What it cannot do

A server cannot know of an order that the records have lost, while the only server that holds it is away. It answers by the earlier rules until that one returns. An order for the same account that is given meanwhile wins only if the clock that numbers it is past the lost order's number.

A caller of the API that takes no number first is numbered on arrival.

## How it is checked

`tools/month/history.py` plays a seeded history at two real servers, with kills, wipes, pauses, cuts, late requests, restored and deleted rules, and clocks up to an hour off. `history_check.py` judges the answers from what callers saw. It fails on 8d381e4a. Its first 200 seeds, with 3,500 orders and 171,000 answers, found [one bug](bugs/a-read-beside-a-write-hid-a-restore.md) in this design.
