# Where the launch's time goes

## The question for a larger machine

The whole 40 GB has run with 125 players and four seeders, and 258,004 peers with 4 MiB. Neither says where the time goes when
a player chooses among thousands of neighbours and hundreds of seeders for a long time. Two runs on the real state machines can:
`kestrel-1k-whole` for length, and `kestrel-25k-20th` for width. Each needs about ten core-hours and 30 to 50 GB, so they run on
one borrowed machine of 32 cores, the largest on offer. The simulator does not span machines.
