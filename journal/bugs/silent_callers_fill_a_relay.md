# Silent callers filled a relay

- **Found by:** the tester of large runs, as a part of `relay-memory`.
- **How it showed:** twelve ships behind silent proxies left their relay some 700 connections. They were 84 MiB of its heap.
- **Cause:** a ship calls again about twice a second, and such a proxy passes on each call but no hang-up. The relay gave each about 120 kB of TLS state, for up to 80 s and 1,024 calls.
- **Fix:** an accepted connection gets that state with its first bytes.
- **Left:** callers that send something and then stall still take it, as do the stale calls of all ships if one proxy passes them on at once. Only the limit of 1,024 bounds those.
- **Cost:** one more turn of the event loop for each call.
- **Test:** `Tls.CallersThatSayNothingTakeLittleMemory`. Without the fix 100 callers took 8 MB.
