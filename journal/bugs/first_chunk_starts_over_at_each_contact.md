# A body's first chunk started over at each contact

- **Found by** the developer of links, by reading.
- **How it showed:** Not seen in use. Contacts of 200 kB on a fast link end no chunk of 1 MiB, so nothing counts if the source has lost the body by the next.
- **Cause:** Only whole chunks count toward another body, and chunks began small only on a long or narrow link.
- **Fix:** They also begin at 64 KiB for a follower that asks for the rest of a body that is gone, if it had got few chunks of it.
- **Test:** `ThinLink.ShortContactsAddUpThoughEachFindsItsBodyGone`.
