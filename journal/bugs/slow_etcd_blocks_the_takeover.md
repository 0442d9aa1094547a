# A slow etcd blocked every takeover

- Showed: with writes of 1.2 s, no member ever led.
- Cause: a fixed limit of 1 s.
- Fix: a request gets longer than etcd gives it, and more if it has needed that.
- Test: `tests/faults/surroundings/slow_etcd_blocks_the_takeover.py`.
