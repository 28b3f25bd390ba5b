# Clocks by true time

## A wrong clock is corrected by default

Many home computers are more than 500 ms off, and such a player waited for ever. Turning `--correct-clock` on was no answer: it also judged a channel's expiry by
the origin's time alone, so a stolen origin's key could have revived an expired release. The default now corrects the protocol's clock only, and expiry goes by
the later of the two times. `--correct-clock` keeps its effect on expiry, and `--strict-clock` waits as before.
