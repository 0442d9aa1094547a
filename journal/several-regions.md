# Several regions on one machine

A ship that calls in three regions ran three followers. Each took a third of the machine's memory, each had its own cap or none, and
nothing added up their bytes. `tidemark followers` runs them from one file.

## One process or several

Several. An idle follower takes 18 MB, and separate processes keep keys, witnesses and aborts apart. One process could have shared a page cache,
but every limit in the store assumes that it owns the cache.

## How the supervisor reaches its children

| Option | Verdict |
|---|---|
| Rewrite a config file for each, and send SIGHUP | The first plan. Dropped before it was built. Rates change every few seconds, and SIGHUP also takes up new passwords and certificates, so it would reload a pair of files that an operator had half replaced. It also writes to a disk that may be full. |
| Ask each for its status on its client port | Needs its password and certificate, and fails at the limit on connections. |
| **A socket as the child's standard input** | Chosen. Two structs, twice a second. The first report also says that the child is ready. |

## The rate

Equal shares waste the link while one region loads, and starve a region whose steps need more than its share. So steps are served first, at twice
what they lately took, and bodies get the rest. A region that fills its share is thus offered more until it no longer does, and needs no state
that says "starved". Each new rate costs a packet on a metered link, so shares stay equal while that suffices, and otherwise change only when one is 30% off.

Without `max-rate` the link's speed is unknown. Capping bodies at a falling guess whenever another region is late would choke them for a lateness
that has another cause, such as a slow relay. The guess is therefore fixed at 85% of the most that the link has carried. **That rule has only unit tests,
and has not been measured on a link.**

## The budget

My first rule divided what is left by each region's recent rate. Reading how a follower rations showed that this feeds on itself: a small share
lengthens the pace, which lowers the rate, which shrinks the share. A follower goes by the part of its budget that it has spent, so dividing by the bytes
of the month gives all the same part, and the same pace.

## Memory

The cache could not change size, so a region added by SIGHUP would have broken the limit or restarted the others. Shrinking was 15 lines, since the cache already
gave way to unsaved pages. Growing past the first size would have touched a dozen readers of that option, and is left to a restart.
