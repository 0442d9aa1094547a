# Followers stayed with a pair's replaced primary

Found by cutting only the link between the members before a takeover, in `tests/e2e/test_pair.py`. The old primary went on sending heartbeats, so
its followers took themselves for current and never moved. It now sends none without its standby's promise, and advises them to look elsewhere.
[The decision](../a-pairs-cut-off-primary.md) has the options.
