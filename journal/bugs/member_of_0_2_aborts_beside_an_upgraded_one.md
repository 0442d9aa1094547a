# A member of 0.2.0 aborts beside an upgraded one

- **Found by** the script for upgrades, in 3 of 13 runs.
- **How it showed.** The old primary ended with "a voucher has format 137" as soon as a standby was upgraded.
- **Cause.** The two agree on no protocol, which 0.2.0 takes for protocol 1. It then rewrites its own messages as fleet frames, and with some group ids that throws.
- **Fix.** None in the code, which would have to offer a protocol that it does not speak. Nothing is lost, and the upgrade pauses commits anyway. The changelog says to stop all such members first.
- **Test.** `tests/faults/group/upgrade_in_the_worst_order.py`.
