# A follower or member erased a store that lacked its headers

- **Found by:** a check of the core.
- **How it showed:** a primary's directory without its two headers lost its pages and log when started in either role.
- **Cause:** only `init` and the library looked for such remains.
- **Fix:** `Store::create` itself refuses them. `Store::destroy` marks the data file first, so what it leaves in a crash is no such case. A follower whose witness knows the data for a copy still starts over.
- **Test:** `tests/faults/damage/servers_erase_a_store_without_headers.py`.
