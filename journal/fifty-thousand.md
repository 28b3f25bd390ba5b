# The stampede again, and 50,000 real peers

## The questions

They were written before any run.

1. **Does `stampede-10k` now keep promise 4 on real processes?** It [broke it three times of three](the-stampede.md), or 3b. Since then the handshake, the keys and the log have all been
   replaced. The simulator expels in 0.8 intervals, but it said that the old code held too: each real failure came from something that it lacks, such as packets without frames, or a busy origin.
2. **Do 50,000 real peers on three continents keep every promise, when the servers of the largest region fail at the peak?** The scenario is `kestrel-50k`.

One machine cannot answer either. 1,000 real players fill 32 cores, and then the test bed makes expulsions late. At nine peers a core, which earlier runs showed to be just enough at those rates,
the first needs about 150 machines of 8 cores. The second needs all of the 2,048 cores that we can have, and lines at a thirtieth. A rehearsal on four machines is to show whether 25 peers fit on a core.

3. Added after the second had failed: **was that the protocol, or full processors?** Half the players on the same machines should tell. That is `kestrel-25k`.
