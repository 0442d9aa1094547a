# Repairs in parts

A page that no follower has is [rebuilt](pages-that-no-follower-has.md) from a follower's older records and the log, in a commit. That failed if the records
were over 64 MiB, or if the follower lacked any one of them.

| Option | Against |
|---|---|
| Raise the limits | Memory sets another, and a gap still fails it all. |
| Clear the page, and put its records in several commits | Readers would see keys missing. |
| Name unchanged large values by their hash | It does nothing for many small records, or for gaps. |
| Clear a part of the page, and leave the rest as lost pages | It needs a new form of an operation. Only this one was built. |

Each commit takes the first stretch that the proof covers and that fits. The rest answers `CORRUPT` and is asked for like any damage, so no state
lasts between two parts. Within a gap, each key that the log has put is rebuilt alone. `give-up` deletes only what is then left.

- Dividing a page drops its stored bytes, as taking its outline does. So if reads of it fail, both wait for 30 s, in case the disk recovers.
- The rebuilding commits would push the needed log past its limit of 3% of the data. So while there is damage it may take half of the room.
- The new pages lie beside lost ones, which cannot be pooled with them. So in such a commit pages split alone.
