# A pair on a thin link

`pair/commits_starve_on_a_link_of_9_kbit` gives the members 1,200 bytes a second, a round trip of 600 ms and a reset every 7 s, and wants 1,000 commits with IDs
within 40 s. None was acknowledged. I traced each write through the test's proxy.

| Step | What each 7 s then carried |
|---|---|
| Before | Heartbeats of 140 bytes, 13 a second, are more than the link. |
| Late answers slow the heartbeats. A link that has yet to open keeps only the last heartbeat, poll and join, and one whose handshake moves is not dialled again. | The first answer that counts, after 6 s |
| A standby that hears its primary sends it no polls, and few joins | No entries still. I had cut them into parts, but the link put those back into one TLS record, which can be read only whole. |
| One part at each tick | 2 parts of 450 bytes. Finding out what was lost took two round trips. |
| A new link goes on from the last answer, without asking | 7 or 8 parts |

So 250 commits now take 22 to 29 s, where they never ended (`pair/heartbeats_fill_a_link_of_9_kbit` has 200).

## Why that was not enough

I had counted on compression, since the commits are alike. But the log holds 16 bytes of each ID's hash, so 1,000 commits are at least 16 kB. After the handshakes the
link is open for 24 of the 40 s, which is 28 kB, and each reset loses a part and repeats one. `--sync-followers` passed by confirming commits without their IDs.

| Option | Verdict |
|---|---|
| Parts without a heartbeat's 140 bytes, from the first connection on | Not enough alone. On paper it carries 19 kB where about 18 are needed. |
| Send the client's own ID, which here has 3 bytes | No. It fits only this script: real IDs are random. |
| Confirm without the IDs | No. A resend after a takeover would get `UNKNOWN`. |
| Control the rate by delay | Not needed. The parts are the heartbeats, and nothing else is sent meanwhile. |
| Parcels whenever answers are late | No. They are limited to 18 kB/s, and a fast link that is full is late too. So entries must have been lost as well. |

## What made it pass

It took 77 s. The link is open for about 4 s in each 7, and the first connection goes on finding out that it is thin, so about 14 kB arrive in time.

| Step | Effect |
|---|---|
| The log keeps 11 bytes of each hash, since the window of IDs never used more. | 19.4 kB of commits become 15.7. |
| The IDs travel behind the operations. | 11.8 kB. Level 19 of zstd without that gave 14.2. |
| Nine parts in ten go without their heartbeat. | A part takes 484 bytes on the wire, not 605. With all three, the commits were made after 33 s, but answered after 42 to 49. |
| A primary without a quorum answers a resend whose commit it shows. | A resend had needed a round trip of its own, and missed the rest of that connection. The script passed 8 times in 8, on a machine with a load of 90. |

Starting parcels on the first connection would gain another 7 s. I left it, since a slow handshake is also what the end of a partition looks like, and parcels would then slow a fast link.

**What it costs.** A bare part renews no lease, so on a link that has recovered a lease is renewed four times a second until the parcel ends. The script has about 4 s to spare, so it runs on idle cores.
