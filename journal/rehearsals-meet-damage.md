# Rehearsals meet damage

A committed entry cannot be taken back. If it changes a damaged page with no copy, nothing after it can be applied, `give-up` included.

| Option | Verdict |
|---|---|
| Always make every edit in the rehearsal | Each would repeat up to 64 batches ahead of it. |
| Do that only on a primary that is alone | It misses a put that waited for a standby which was lost. |
| Read the leaf of each put, and make every edit when alone or when damage is known | Chosen. |
| Clear the page at the version before the entry | That version is signed with another root. |
| An entry that voids earlier ones | Another primary may have acknowledged them. |

**What it costs.** One more descent for each put. A primary that is alone makes each edit twice, and one batch at a time. A put into a damaged page now gets `CORRUPT` until the page is mended, where it used to wait.

**What is left.** A page can rot after the rehearsal, and the neighbour of a split is not read while all seems well. A member or follower then mends it, or else `restore --force --accept-damage` leads on.
