# Who encodes a returning ship's delta

## The problem

Real ships leave at different times. The primary made four long bodies at once, and turned any more down. So [at 30 GB](0.5.0-large-crowd.md) the ships that had missed least came last.
Each ship that returned alone cost the primary a pass over much of its file. And [among 1,000 followers](0.5.0-full-fleet.md), every ship threw its body away when the primary died.

## One relay

This is `freight` at 3,000 MB. Two relays followed a whole shift, and then made deltas of five ages with the load stopped and the system's cache emptied. One run.
The last column takes a disk of 3,000 operations and 125 MB a second.

| Absence | Delta, MB | Reads with a cache of 4%; of 8% | MB read | Core-seconds | MB/s by one core | By the disk |
|---|---:|---:|---:|---:|---:|---:|
| 10 minutes | 1.7 | 2,566; 1,769 | 114; 106 | 0.96; 0.91 | 1.8 | 1.9; 2.1 |
| 40 minutes | 5.1 | 3,674; 2,334 | 174; 165 | 1.87; 1.86 | 2.7 | 3.6; 3.8 |
| 90 minutes | 9.4 | 4,609; 2,799 | 199; 196 | 2.83; 2.79 | 3.3 | 5.9; 6.0 |
| 3 hours | 15.7 | 4,814; 3,160 | 213; 226 | 3.77; 3.71 | 4.2 | 9.2; 8.7 |
| 6 hours | 26.0 | 5,028; 4,058 | 229; 278 | 5.46; 5.86 | 4.8 | 14.2; 11.7 |
