# Edited documents were refused, and sent whole

Found by the tester of the store. After small edits of large values under long keys, a follower refused its delta and fetched 4,149,000 bytes for 125,000.

**Cause.** An empty key in a record had two meanings: the next held key, or a key that is all known prefix. A borrow took the second for the first, and sent the key after its own prefix.

**Fix.** `LeafEncoder::add_changed` remembers which it is. The format is unchanged, so followers of 0.4.0 gain too.

**Test.** `tests/faults/transfers/edited_documents_are_refused_and_sent_whole.py`, and `Borrowing.EveryBodyRebuildsWhateverTheKeysShare`.
