# Stock clients repeated writes after a short stall

- **How it showed:** the primary stood still for 2.5 s, and one `INCR` of node-redis or ioredis counted twice.
- **Cause:** the manual's timeout made them connect again, and by default both resend what is unanswered.
- **Fix:** the manual turns that off for both, and for redis-py, whose release 6 began to resend.
- **Cost:** one option of node-redis governs both resending and looking for the primary after `READONLY`, so it needs `scanInterval`. With 1 s it hung for good: a scan past a silent member took 2 s, and each new one restarted it. The manual has 10 s, and a timeout of 1 s.
- **Test:** `tests/faults/clients/clients_repeat_writes_after_a_short_stall.py`, `tests/clients/test_broken_connections.py`.
