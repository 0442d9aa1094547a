# A primary whose state directory was deleted fenced itself at its next start

The history checker met it once. A canary's renewal is synced a moment later, and the directory went in between. That sync then failed for good, and it came before the step that
takes a lost canary out of the witness. So the witness was put back naming one, and passed for a copy. Nothing was lost. That step now also runs when the sync fails.

A second reading found another way to the same fence. That step runs every 450 ms, and a deleted file is put back after 500 ms or more, on another thread. Nothing but those 50 ms ordered the two.
`old-disks/witness_put_back_early_fences_the_primary` hurries the second with signals, and failed 5 runs in 5. A server now takes the step itself before it puts anything back, as the library already did.
