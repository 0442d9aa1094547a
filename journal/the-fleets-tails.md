# The fleet's tails

## The questions

[The run of 1,210](the-whole-fleet.md) left these, and 32 cores cannot answer them: with a core for each ship there are none left for the primary, and [its starved encoder set the times](one-body-for-a-crowd.md#trying-to-measure-the-new-start).

1. When the primary loses power during a return, does starting the body over help, and where do the remaining seconds go? That takes ten machines, with 76 cores.
2. Does a convoy on `dispatch` return in twice its link's time, through relays that have one core? Five machines, 34 cores.
3. How long does `crowd` take at 12,000 MB? Its thirteen disks do not fit on one machine beside other work. Fourteen machines, 50 cores.
4. Do the answers to the first hold for 1,200 followers and 300 more at sea? About 950 cores, once.
