# A primary whose state directory was deleted fenced itself at its next start

The history checker met it once. A canary's renewal is synced a moment later, and the directory went in between. That sync then failed for good, and it came before the step that
takes a lost canary out of the witness. So the witness was put back naming one, and passed for a copy. Nothing was lost. That step now also runs when the sync fails.
