# Follower with abandoned commits joins

- **Found by:** a check of the group.
- **Showed:** A follower's directory that joined a group dropped abandoned commits under the same restore id, and saved nothing.
- **Cause:** A member's copy lacked a follower's rules.
- **Fix:** It saves the abandoned records, and takes a new restore id if it loses a version that it has shown.
- **Test:** `tests/faults/group/follower_with_abandoned_commits_joins.py`.
