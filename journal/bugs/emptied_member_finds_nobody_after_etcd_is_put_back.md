# An emptied member finds nobody after etcd is put back

- **Found by:** `simulate group`, in 2 of 600 seeds.
- **Showed:** etcd's record listed only the founder, the founder's disk was emptied, and another member restarted. The group waited for ever, with all three running.
- **Cause:** A full house needed the emptied member. That one called only the addresses in the record, and a primary that called it. There was none.
- **Fix:** It also answers a standby that calls it.
- **Test:** `Seats.AnEmptiedMemberIsFoundAlthoughEtcdHasForgottenTheGroup`.
