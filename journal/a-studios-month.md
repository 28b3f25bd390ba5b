# A studio's month

`scripts/test-month` lives through the steps of [Launch day](../docs/guide/launch-day.md) on real processes. Each piece had its own tests. Nothing had run them in a row, on servers that are never restarted, with players who do not wait for those servers.

## The glue that it needed

| glue | what became of it |
| --- | --- |
| Three shell commands for each upload, in an order that matters, and a folder's name that must never be used twice | `promote --copy`. It also brings a hotfix's bases, so that a channel which never had them can fill a new origin. |
| A mirror in every release, only so that origins found the shared `objects/` | A follower looks beside the channel too. |
| An instance of each systemd unit for each release | The units follow channels. |
| A new ticket for each release | It stays. That is the account service's job, and it is what keeps a culprit out of the next release. |

`--copy` is off by default, since a release that already lies on the web server would take its disk twice. Copying whenever the manifest lies outside the channel's folder would need no option, but would change what today's commands do.
It trusts an object that is there with the right length, so that a hotfix does not read the whole game. It deletes nothing.

## Mended on the way

- An old release under `--also` whose objects were deleted kept the live one from starting. A folder with no manifest still does, since that may be a typing mistake.
- `verify` did not say that a release is withdrawn.
- `--keys` with one more `--origin` asked for a key that no command made.
- `promote` did not warn of a hotfix whose base no new origin could find.

## What it showed

Nineteen runs of the whole month passed, in 53 to 79 s, with up to three at once on two cores of a busy machine. [Performance](measurements-by-build.md#a-hotfix) has a hotfix of a real game.

- A paused update reports `superseded` at once, but changes release and asks for its ticket only when it is resumed. The script first waited for that in vain.
- Nothing deletes old objects from the web server. `withdraw` and `unlock` still name uploads that this layout does not need.
- The units' commands are tested, but not under systemd.
