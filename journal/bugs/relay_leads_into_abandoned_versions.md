# A relay that has not heard of a jump leads a follower into abandoned versions

- Found by: a check of promotions and restores.
- Showed: the follower read a version that the primary called `ABANDONED`.
- Cause: neither had heard.
- Fix: partly. Once either has heard, it saves the jump, tells the other, and takes or feeds nothing that it abandons. Before that, nothing differs from an outage: see ../proof-of-another-history.md.
- Test: `tests/faults/promotion/relay_leads_into_abandoned_versions.py`, which checks what docs/guarantees.md still promises within this limit, and `SplitBrain.AFollowerThatHasHeardOfAJumpIsNeverLedIntoAbandonedVersions`.
