# A revoked token took links and memory

- **Found by:** a check of credentials.
- **How it showed:** 100 links, each with an unfinished message, held 1.9 GB.
- **Cause:** the token was checked only after a whole message, and nothing counted unfinished ones.
- **Fix:** a source closes such a link as it takes it, and a closed link keeps nothing that still arrives. The large
  messages of any one token name share 64 MiB.
- **Test:** `tests/faults/revocation/revoked_token_still_takes_links_and_memory.py`. `FrameReader` in
  `tests/net/link_test.cpp`.
