# A ship with many ranges spent each contact on its greeting

- **Found by** the developer of links, while listing the frames' sizes.
- **How it showed:** With 256 prefixes of 59 bytes, a hello had 30 to 90 kB, and the start of each body 30 more.
- **Cause:** Each position has the whole definition and lineage, and a hello has up to three.
- **Fix:** Such frames are compressed. One that outlasts every contact even so [goes as a parcel](greeting_outlasts_every_contact.md).
- **Test:** `tests/faults/links/ship_with_many_ranges_on_short_contacts.py`.
