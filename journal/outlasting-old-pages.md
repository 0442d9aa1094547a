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

**16 MiB are about half a million small edits.** A version that outlasts more is patched only for its first keys. At 200 GB this
therefore helps little. Ending each version sooner would cure that, but makes the follower stage every change as it comes, which a slow disk cannot do. I could not try that at size, and did not build it.

A later try at that proved nothing. A patched build had room for only 200 kB of edits, and once a version had been ended, it ended each later one after 1.5 s. On a disk of 100 MB the follower was still loading after 151 s and 122 MB.
The edits still filled their room, since about 2 s pass while the link drains, so the scale was wrong. In the one run without the shorter life no version was ended at all. The patch was dropped.
At the true 16 MiB, I estimate that a script needs a gigabyte of data and minutes, so this case has none. Nor is it proved that no fix exists.
