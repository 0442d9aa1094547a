# Catching up with a survivor

A primary that commits alone readmits the other member once that is within 4 MiB. Over a link slower than the load it never was, so every commit stayed on one disk,
and status advised starting a member that was running.

| Option | Verdict |
|---|---|
| The existing throttle | By reading, it cannot converge. It acts only on a standing queue, which a lone primary does not have, and it takes a share of the primary's rate, which says nothing of the link. |
| Stop commits until the other is in | A stall as long as the whole backlog takes. |
| Admit one byte for each two that the other syncs | Chosen. Catching up takes at most twice the least possible time. Once the member is in, the link bounds commits anyway. |

It begins only after 5 s at more than that pace, so an ordinary return slows nothing. One message could hold the whole window, which would hold commits for as long as 4 MiB take,
so a primary that is alone sends a 64th of it at a time. In the simulator, with 100 kB/s of commits on a link of 60 kB/s, the member is in within 50 s.

Commits are not slowed this way during a copy. If more than 1 GiB of entries are made during each, the member still never gets in, and status says that its link or disk is too slow.
