# Many slices used up a small one's time

- **Found by:** one failure of `many_slices_hold_up_an_unpaced_ship`. On a loaded machine it came back in the fourth run, with a lag of 8.6 s. The other three had 2.4, 3.2 and 4.7.
- **Cause:** A relay asks for its idle slices at each multiple of 10 s. When a round of signing ran up to such a moment, its last slices were asked for again within 2 s, and so passed for slices with an unpaced follower.
  A trace showed 217 to 408 of them at a time in the quick queue, which they shared with the small slices. They used up its share of a core, and it rested for 5 s.
- **Fix:** Small slices have a third queue. A signing that serves several queues charges each by its ranges.
- **After:** At most 1.2 to 4.1 s in seven runs on that machine, and 0.6 s in three when it was quieter. With all nine nodes of three runs on one core it was 3.1 to 3.3 s, and the trace showed no rest of the small queue.
- **Four runs failed all the same,** with 6.6 to 10.7 s and medians of 1.6 to 3.8. They shared a few cores with 200 other processes and a compiler, and had no trace. I infer that the parts took that long: on a third of a core one took 2.8 s.
- **Left:** A small slice still waits for the part that is being signed, so its lag follows the machine's speed. An unpaced slice of over eight ranges can still meet the rest of 5 s.
- **Wrong guess:** [the relay's two workers](../the-fixed-seconds.md#many-slices).
- **Test:** that script. Signing takes no simulated time, so no rest shows in the simulator.
