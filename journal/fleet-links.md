# Fleet links and tokens

Both ends of a link must prove that they belong to one database, a relay must be able to check that without the
primary, and a ship's clock cannot be trusted. Links use only OpenSSL's own mechanisms (c0292db).

| Question | Chosen | Not chosen, and why |
|---|---|---|
| What is a token? | An Ed25519 certificate with its key. The primary's key is the only authority, the chain's depth is 0, and time checks are off. | A shared secret: one stolen computer would mean a new secret for the whole fleet. |
| How is the primary told from a relay? | It shows the authority's own certificate, so the test is that the peer's key is the database's key. | A reserved name: a token could be issued under it by mistake. |
| What is revoked? | A name, for good. Each entry is signed alone and lists merge as sets. | Serial numbers need a register of tokens, which is lost with the primary's disk. A list with a sequence number goes backward when an older copy is promoted. |
| Threads | One for all of a node's sockets by default. Events go to the caller's executor. | One for each link would not let 1,000 followers share a machine. |
| Style | Asio callbacks | Coroutines: g++ 12 frees temporaries twice in `co_await` expressions. |
| Socket buffers | The kernel's own sizing, with `TCP_NOTSENT_LOWAT` at 64 KiB | `SO_SNDBUF` turns that sizing off, and is capped far below what a long link needs. |

Only the chosen column was built, so this is reasoning and not a measured comparison.

## Measured

Both ends in one process, over loopback, with 64 KiB messages, on a 32-core machine whose load average was 74:

| What | Figure |
|---|---|
| Handshake | 577 bytes up, 602 down |
| One link, in four successive seconds | 2,664, 2,324, 2,321 and 2,330 Mbit/s |
| Queued by the sender and not yet delivered | 0.1 to 0.3 MB |

I could not measure the kernel's window over a 600 ms link, because that kernel has no `netem`, and the benchmark's shaper
is a proxy that ends each TCP connection. By arithmetic, Linux's default 4 MiB limit on a send buffer caps one such link
at 56 Mbit/s at best.

## What went wrong

- Every database's authority has the same name. A token of another database therefore fails as a bad signature, not as
  an unknown issuer, and was first reported as "the peer does not speak TLS". The error now goes by the verify result.
- The first thread pool woke one thread when several timers fell due together, and the others waited behind it. A test
  with four tasks that wait for each other hung.
