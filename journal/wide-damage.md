# Mending a follower with wide damage

**Problem.** The history checker cut a follower's data file short (seed 41011, at a89e2e9). A minute later the follower still answered `LOADING`.
A body stops at the first damaged page that it needs, and the follower then asks again with that range added. So each try of 1 to 3 s found one range,
and the scrub about 7 a second. It had 459, of a few thousand. By the code, it could never have got past 4,096, the most that the store notes.

| Option | Verdict |
|---|---|
| Take a snapshot after a few tries | Not built: a few rotten pages would cost a ship the whole database. |
| Read the whole tree at the first damage | Not built: that is hours on a large database, for what is usually one page. |
| **Read on from the damage, while each run of pages has more (bbf47fa)** | Kept. A run is 1,024 pages, and four times as many after each try that fails. From 4,096 ranges on, the follower asks for every key. |

**Wrong guess: that would be enough.** Its unit test passed, but real processes on a busy machine still took over a minute, with 2,567 ranges. Each try took
4 to 10 s. `Store::damage` read every range again from the device, several times a try, and `Floors::set` sorted all its spans for each range. 75520ad
trusts a list of over 64 ranges while the snapshot is the same, inserts spans in place, and lengthens the runs from 256 pages and doubling. The three were not timed apart.

| `damage_files`, made to cut the data file each time, seed 41012, at 15,000 commits/s | Result |
|---|---|
| bbf47fa | The third cut was not mended in 60 s. |
| 75520ad | All 17 were, the slowest in about 8 s. |
