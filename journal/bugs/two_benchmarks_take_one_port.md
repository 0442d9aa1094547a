# Two benchmarks take one port

`test_the_pause_at_a_takeover_is_measured[freeze]` failed in one whole run with "member-2 ended with exit code 1", after 2.6 s. The run kept no more of its output.

`free_address` only looked whether a port was free. A group's members start after etcd has a leader, some seconds later, and another benchmark could choose the same ports meanwhile.
Of 500 short benchmarks, 24 at a time, five failed. One had the same words after 2.5 s, and "Address already in use". Two talked to another benchmark's node.

The port now stays bound by a socket that never listens, as the Python harness already had it. Then none of 1,000 failed. `tidemark cluster` takes its ports the same way.
