# A greeting outlasted every contact

- **Found by:** the developer of links, while listing the frames' sizes.
- **Showed:** A ship whose definition took 55 kB compressed got nothing in ten contacts of 28 kB.
- **Cause:** The hello and the start of each body carry the whole definition and lineage, and a frame is lost with its link.
- **Fix:** On short contacts such a frame goes as a parcel of scraps that are named by their hashes, and the receiver keeps scraps across links. The script's commit of 100 kB now takes 6 contacts.

  | Option | Verdict |
  |---|---|
  | Name a lineage or a definition by its hash | Not built. It changes every frame with a position, a source needs a way to ask for one that it lacks, and the first copy and a list of damaged ranges would still not resume. |
  | Resume a frame at a byte | Not built. No two hellos are the same. |
  | **Cut frames by their content** | Chosen. It knows nothing of what they hold. |

- **Cost:** A round trip for each such frame, but only for a follower whose last hello was cut short, or that joins twice at one version. Up to 4 MiB on a follower and 16 on a source. A restart of the receiver loses its scraps.
- **Test:** `tests/faults/links/greeting_outlasts_every_contact.py`, and `Slices.ADefinitionThatOutlastsEveryContactArrivesAndIsNotSentAgain`, in which hellos are cut too.
