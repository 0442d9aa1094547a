# Reaching etcd, and letting clients find a group's primary

## etcd: repeat each request, do not wait for it

A takeover needs one answer from etcd, and etcd may share machines with the members, so the server that a member last used
can be the one that has just died.

| Option | Verdict |
|---|---|
| gRPC | Needs a large library for two calls. Not built. |
| The JSON gateway, one server at a time, with a timeout | Not built. A frozen server costs the whole timeout, and one short enough for a 1.5 s takeover would fail on a busy disk. |
| The gateway, with another try on the next server every 100 ms, earlier tries left running | Chosen. `test_a_dead_or_frozen_server_is_passed_over` freezes the leader. |

Two tries of one swap can both arrive, and the second then loses to the first. So a swap that fails reads the key in the same
transaction, and counts as made if it finds its own bytes at a later revision. Each try has its own connection: a member asks
every 2 s, so there is nothing to gain from keeping one, and a kept one would have to be found dead first.

Found by running Debian's 3.4.23: the gateway omits fields that are zero or false, and a token is refused once its user's
password is set again. So any 4xx on a cached token leads to one new login.

What failed: the history checker's proxies look up who is calling in `/proc/net/tcp`. Through them, three healthy servers gave "no
answer in time", and once a switchover's heir got no votes in time. On a busy machine 849 lookups took 0.17 s at the median and 2.0 s
at worst. Each node of a group's run now has routes of its own, and so needs no lookup.

## Clients: be a Sentinel

I assumed that `ROLE` and `GET-MASTER-ADDR-BY-NAME` would do. The clients' source showed otherwise:

| Client | What it needs |
|---|---|
| redis-py 4.3 | `SENTINEL MASTERS`, with `flags` and `num-other-sentinels`. It never sends `GET-MASTER-ADDR-BY-NAME`. |
| ioredis 6.2 | `SENTINEL SENTINELS`, and `role:master` in `INFO`, or it drops the connection. |
| node-redis 6.4 | `SENTINEL MASTER`, `REPLICAS` and `SENTINELS`, and a `PSUBSCRIBE` that succeeds. It listens for `switch-master`, without the plus, so it hears only the `+slave` that follows. |

`role:primary` is already public. The choices for ioredis were to make every user set `enableReadyCheck: false`, to end the line so
that only ioredis would miss it, or to add a second `role` line for ioredis alone. The second would break any parser that splits as
ioredis does. The third touches one reply, on a member, to a client that named itself.

Over HTTP a standby redirects with 307, which keeps the method and the body. Forwarding commits would hide from the client whether
its connection or the standby's was lost.
