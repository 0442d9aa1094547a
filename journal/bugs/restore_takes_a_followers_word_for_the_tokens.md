# A restore takes a follower's word for the tokens

- **Found by:** its author's review.
- **How it showed:** a primary that was put back and restored fed a revoked follower.
- **Cause:** any dialled node that was as far as the copy lifted the hold, the revoked one included. A restore without `--force`
  had no jump to name a hold by.
- **Fix:** no node lifts it. Without `--force` it is named by the skip, and applies once a fetch has shown the copy to be old.
- **Test:** `tests/faults/revocation/restore_takes_a_followers_word_for_the_tokens.py`.
