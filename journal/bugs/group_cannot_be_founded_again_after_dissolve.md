# A group could not be founded again after `dissolve`

- Found by: the tester of pairs and groups.
- Showed: The only primary served nothing, and said only that it had yet to reach the primary.
- Cause: etcd still named the dissolved group. The member cannot tell that from being an image from before a live group's founding, so it must not found one.
- Fix: Its status gives the steps.
- Test: `tests/faults/members/group_cannot_be_founded_again_after_dissolve.py`. `tests/e2e/test_group_status.py` follows them.
