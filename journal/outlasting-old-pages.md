# A transfer that outlasts its old pages

## The problem

A source with a nearly full disk can neither spool a long body nor hold its version. The follower keeps its part, but the next body must first bring that part up to date. The source no longer has
the old values, so it sent whole ones. Where those change faster than the link carries them, the front stops: 38 bodies and 145 MB in 150 s, for a snapshot of 50 MB.

## Options

| Option | Verdict |
|---|---|
| Steps that apply to a partly built tree | Not built. Each follower needs its own steps, clipped to its front, and a new kind of staging. |
| A cleaner that spares the segments of a held version | Not built. It helps while edits stay patches on the disk, and not once leaves are written again. |
| Keep the old version until the next body has passed the part | Not built. That lasts as long as the link takes, and the room is needed now. |
| Encode the next body at once, against both versions | Not built. It must guess where each reader will stop. |
| **Note the edits as the version goes** | Built. They serve any reader, wherever it stops. They join across versions, and where they end the body falls back to whole values. No format changes. |

An edit names the versions that wrote its two values, so whether it fits needs no record of which edits are missing. The next body must end where the edits do, or the commits of the
two seconds that the link needs to drain would travel whole. So that version is held from then on, and gets its own edits if it has to go too.

While its edits are noted, the old version stays charged to the holds. Otherwise their share would shrink by its pages, and a later pin would be ended.

A body with edits serves only a follower that has exactly its floors. One that relays share therefore patches only the newest part, which all its readers have at one version.

## Results

The script has a disk that can spare 1 to 6 MB, so a version lasts one or two seconds. These are single runs on a machine with a load average of 80 to 130.

| | In step after, s | MB |
|---|---:|---:|
| Before | Never | 145 in 150 s |
| Noting stops after 2 s | 121, 100, 67, 84 | 70, 84, 51, 55 |
| **After 10 s** | 61, 65, 67 | 54, 52, 51 |

Noting took up to 1.2 s in the two good runs. I take the waste of the other two to be edits that were cut short, but had no log of those.

## Slices

A slice's body can end only at a version that the primary has signed for it, and the edits end at the source's newest.

| Option | Verdict |
|---|---|
| End the edits at the slice's last signed version | Not built. With a pace that is often the very version that has to go, and a relay cannot get another in time. |
| Edits for each slice, of its clipped tree | Not built. Memory allows two sets at once, and many ships share one target. |
| Let the last commits travel whole | Not built. In the script a second of them is 2 MB, and a version lasts for 2 or 3 MB of the link. |
| **Note the edits once more, on to the version that is signed when the ship asks** | Built. All slices and whole followers share the earlier edits. |

The ship waits for that second noting, which took 0.1 to 0.8 s, and for a signature that is no older than the first. The version between them stays held, since another slice's body may be about to end there.
At a load average of 130 to 200 the ship was in step after 73 and 81 s, with 51 and 52 MB. At over 300 it took 132 s and 75 MB, and a whole follower beside it 106 s and 52 MB. I had no log of that run.
With `--pace 10s` it had its first version after 59 s and 52 MB.
The edits are those of the whole database, so other keys count toward a slice's 16 MiB.

## Costs and limits

An ended version stays for up to 10 s more, though never while a change waits for room. The edits take at most 32 MiB, and twice a target's 16 while they are made. Each end reads the changed leaves of two versions.

## More edits than fit

16 MiB are about half a million small edits, or 33 s of the full load. A version that outlasts more is patched only for its first keys, and the transfer can stall as before.

A first try used the fault script, with room for 200 kB of edits, and ended each version after 1.5 s. It proved nothing: about 2 s pass while the link drains, so the edits still filled their room.
I then took the case to need gigabytes. But it shows in simulated time, in seconds: `tests/fleet/outlasting_test.cpp` has 4 MB, a link of 10 kB a second and 100 edits a second.
The snapshot alone takes 451 s, and 475 to 486 with room for all edits. A dash is no version within 1,500 s.

| A version lasts, s | Room for its edits, kB | Before | A full set lets the next in | And versions go sooner, not kept |
|---:|---:|---:|---:|---:|
| 60 | 75 | Not run | 626 | 476 |
| 60 | 50 | Not run | - | 483 |
| 60 | 25 | Not run | - | 527 |
| 40 | 75 | Over 700 | 492 | 478 |
| 40 | 50 | Not run | 674 | 485 |
| 40 | 25 | - | - | 501 |
| 22 | 25 | - | Not run | 499 |
| 12 | 25 | - | Not run | 975 |
| 12 | 12 | - | Not run | - |
| 5 | 25 | - | Not run | - |

- **A full set kept the next one out.** It is one edit over half of the room. So every other version got no edits at all. This fix was kept.
- **Versions go sooner** (ef05707f). The last edits show how fast their room fills. The body that ends where they do is let go when its own would fill two thirds of it. **This was not kept.**

A shorter version has fewer repeated changes of a leaf, so the follower stages more for each commit. One with a fast link and a slow disk may then do worse than with whole values, and that has not been timed.
The change would trade a stall that freeing some disk cures for a risk of unknown size. Time that case with a capped disk before taking it up.

Even with it, the edits must last while the link drains the chunks that were made already, which are up to 16 s here: the last two rows. Keeping the edits in a file would lift both limits, since they are far smaller than the old pages that go. It was not built.

With the first fix alone, `transfer_that_outlasts_its_old_pages` was in step after 100 s and 86 MB, and `slice_that_outlasts_its_old_pages` after 78 s and 62 MB. Those are one run each, on a busy machine.
