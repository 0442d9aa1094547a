# When OpenSSL fails

**Problem.** Under a FIPS-only configuration a follower blamed its token or aborted, and with TLS capped at 1.2 it blamed its peer.
Every failed call was read as an invariant or as a no. A no from a signature check matters most: callers take it for damage or forgery.

| Option | Verdict |
|---|---|
| A library context of our own, which ignores the host's configuration | Not built. It would work under a ban on algorithms, but somebody chose that ban. It does nothing for a lack of memory. |
| Throw `Error` | Not built. Callers catch that around their decoding, and would again take it for bad bytes. |
| Tell failure from no by the return value | Not built. A failed PEM read has no value of its own, and I would not trust each inner failure of a check to have one. |
| **Wait it out, and exit in words if it lasts.** A no counts only if a good input passes just after, twice. | Built, as `OpensslWork`. No caller changed. |

A good signature costs what it did, and a bad one four checks. Work that has never succeeded gets 0.1 s, since that is the configuration,
and other work 30 s. Its thread does nothing else meanwhile, so a group's primary would lose its place.

The host's TLS defaults are only defaults, and the fleet's protocol has no choices, so links override all of them. A node shakes hands
with itself as it starts, so that it never blames a peer for its own host. Hashes use calls that cannot fail, and our randomness is the kernel's.

With OpenSSL's allocator failing for a second, 0.3.0's follower did not carry on. Now both nodes do. A failure of one single
allocation inside a handshake was not tried; at worst that dial should fail with the wrong words, and the next succeed.

## Certificates

Refusing every certificate that is out of date would let a wrong clock keep a node down, or lose a renewal for good. So a start only warns,
and a reload compares the new one with the one in use. One that is not valid yet is kept, and chosen at each connection by the clock.
A missing intermediate cannot be told from a private authority, unless the chain in use has it.
