# Pipelined GETs are refused when another client enlarges the value

Open, as `pipeline-of-a-grown-value`.

- **Found by:** the tester of clients. [An earlier fix](pipelined_reads_of_appended_values_are_refused.md) had left it.
- **How it showed:** one client pipelined 300 pairs of `INCR` and `GET`, while another replaced the short value with one of 4 MB. With default buffers, 235 got `NOSPACE`.
- **Cause:** a read goes to the writer with the commits around it if its value seems small. `RespConnection::likely_reply_bytes` judges by the published version and the connection's own commits.
  Another connection's commit that is not yet synced is in neither. The writer then makes all the replies before any is sent.
  By the code, `GETSET`, `GETDEL` and transactions that read have the same gap.
- **Test:** `tests/faults/answers/pipelined_gets_of_a_value_that_another_client_enlarges.py`. It stalls the disk, so that it needs no luck.

These fixes were weighed against the code. None was built, so the costs are not measured.

| Option | Why not |
|---|---|
| Add all connections' outstanding bytes to the estimate | A busy server always has many, so no read would share a sync. |
| Add only their large commits | It would pass the script, but only narrows the gap. Another thread's commit can reach the writer between the estimate and the read, and small appends add up. |
| Take every value for 16 MiB, or let every read wait | It is sure, but a pipeline that mixes reads and writes would wait for a sync at every read, or every few. |
| The writer hands back a read whose reply is large, to be run later | The likeliest real fix. The connection's later commits are already queued, and the read must not see them. So those must be handed back too, also in a group, and the node has no way to do that. |
