# Stock clients and errors

node-redis 6.4 and redis-py 4.3 were read, and ioredis 6.2 and phpredis 5.3 were tried. These runs used Valkey with one Sentinel, and the
manual's settings. In the first two, another client had written the watched key.

| Run on Valkey | Outcome |
|---|---|
| The connection is killed between `WATCH` and `MULTI` | ioredis commits unwatched. node-redis throws. |
| It is killed while `EXEC` is unanswered | node-redis commits unwatched. ioredis throws. |
| `EXEC` fails for want of replicas, after `QUEUED` | phpredis waits 60 s, and throws a read error. |

A transaction on a new connection does not show that it was once watched, so no server can refuse it. The manual gives conditions as the safe
way. The server removes the cases that it causes itself: a watched `EXEC` never gets `READONLY`, and a primary that steps down answers it first.

## A refused watched EXEC

Nil would be true, but redis-py's `transaction()` would then spin for as long as a group waits. `EXECABORT` is what Redis says.

## phpredis and EXEC's errors

| Option | Outcome |
|---|---|
| An array with an error for each request | Rejected. ioredis resolves such a reply, so a program that catches `CONFLICT` would take it for success. |
| That array only for clients that seem to be phpredis | Rejected. It does not name itself, and a reply's form would depend on packet boundaries. |
| Refuse when queueing | Taken for nodes that are not the primary, if `MULTI` came alone. For all clients, it hid `READONLY` behind `EXECABORT`. A condition cannot be decided that early. |
| Close a client that sent `MULTI` alone and is silent for 3 s after the error | Taken. phpredis throws in 4 s, but without the reason. Another such client loses an idle connection. |

## redis-py on a former primary

It sends no `ROLE`, so it looks like any reader of a standby. Refusing reads for some seconds after a demotion would fail those readers too.
Instead, a connection from the first 2 s is ended at its first later read. Its reads within those 2 s may lag, as a standby's do,
so the manual's settings [add the `ROLE`](bugs/redis_py_reads_from_a_former_primary.md).
