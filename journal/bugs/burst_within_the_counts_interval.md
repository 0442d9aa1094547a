# A burst within 5 ms went uncounted, and earned more credit

- **Found by:** CI, once, in `links/burst_before_a_crash_goes_uncounted`. With 24 of that script at once, 31 runs of 48 failed on bc8cb862.
- **Showed:** A follower with a budget was killed in a burst, and its count lacked about 420 kB of 1.6 MB.
- **Cause:** A link's packets were counted at most every 5 ms, and only at a read or a write. A whole credit could arrive within that time, after which the link was quiet.
  The meter then saw its headroom unspent, and the follower gave its source a second credit that no saved count covered.
- **Fix:** They are also counted after every 32 KiB received. Then 96 runs of 96 passed, 32 at once.
- **Cost:** Two system calls for each 32 KiB that a dialled link receives, which was not timed.
- **Second fix:** The smallest credit, of about 20 kB, could still come twice, and any threshold leaves such a case. Now no message is handed on before its packets are counted, and the threshold is gone.
  That costs two system calls for each batch of messages that the kernel has gathered, also not timed.
  Credits then used up the saved count almost exactly, and pulses passed it by up to about 300 bytes. So 4 KiB of it is now kept back for those.
- **Tests:** That script, which shows it only now and then when it runs alone, and `links/small_burst_earns_a_second_credit`.
