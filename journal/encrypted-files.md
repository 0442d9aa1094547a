# Encrypted backups, archives and delta files

## The problem

Whoever found a USB disk, or reached an archive's bucket, could read the database. The archiver must hold no secret, a ship must need
no further key, pipes must still work, and encryption may add at most 10%.

## The design

A random key for each file is put in libsodium's sealed box for each recipient. The plain file, whole, goes through libsodium's secret
stream, and those messages are the records of an ordinary file of format 2. `docs/internals/transfer.md` has the layout.

| Option | Verdict |
|---|---|
| A layer of bytes round the plain file, inside the usual records | Chosen. The command can encrypt what any node sends, without parsing it. The outer checksums tell damage from a wrong key, and need no key. |
| Encrypt each record, and leave the header readable | The header has the names of revoked tokens, and a slice's key prefixes. |
| The format of `age` | Its tool could read our files. But Debian has no C library for it, so we would have written its construction ourselves. |
| OpenSSL alone | 3.0 has neither HPKE nor a streaming construction. |
| The node encrypts backups | It would cost the primary, and would not work against 0.5.0. The node does encrypt delta files, since it alone checks the ticket. |

**The archive was the hard part.** Its writer reads both ends of every file when it starts, and rereads them to find rot. So an archive's file has a
readable label: the signed header without the lists. The writer now counts pages as they pass, where it used to read them back. A change of keys takes a new base, or
a point would need two keys. An encrypted archive refuses to go on without `--encrypt-to`, since a lost line of configuration would publish everything.

**A delta for a ship of 0.5.0 must stay plain,** so the ticket must say that its follower can decrypt. 0.5.0 checks a signature over all the fields that it parses,
and has no spare field. The mark is therefore a line before the PEM certificate, which it skips, and is not signed. Whoever can change a ticket can have the file made plain, but so could
he with an older ticket of that ship. `delta make` warns each time. The mark can go when 0.5.0 is no longer served.

A key's file has a checksum. With one wrong digit in NAME.pub, every backup would succeed and none could be read.

## What it costs

3 GB of the freight workload, whose backup is 236 MB, on tmpfs. Three runs of each, in turns, on a machine whose load average was about 100, so the times on the clock say little.
Processor seconds are those of the command and the node together.

| | Plain | Encrypted |
|---|---|---|
| `backup`, processor s | 33.5, 34.7, 38.7 | 33.4, 35.1, 36.1 |
| `verify`, processor s | 11.1, 12.3, 13.6 | 11.6, 11.8, 12.0 |
| `restore`, processor s | 26.0, 30.0, 30.9 | 27.2, 27.5, 28.3 |
| `backup`, s on the clock | 22.8, 29.8, 30.8 | 22.2, 25.9, 30.6 |
| Bytes | 235,953,976 | 235,976,642 |

The difference is within the noise: the best runs differ by 0, 4 and 5%. The cipher sees only packed bytes, so data that does not compress is its worst case.

**That case misses the 10%.** These are 300 MB of random values on tmpfs, with the median and range of five runs:

| Seconds on the clock | Plain | Encrypted | Added |
|---|---|---|---|
| `backup` | 0.93 (0.68 to 1.19) | 1.00 (0.84 to 1.37) | 8%, and 18% of processor time |
| `restore` | 1.60 (1.40 to 1.74) | 2.16 (2.12 to 2.24) | 35% |
| `verify` | 0.90 (0.75 to 0.91) | 1.46 (1.15 to 1.61) | 62% |

The secret stream takes about a second for each GB, on one thread, and both readers decrypt twice: once to check the whole file, and once to rebuild. The first pass could check only
the checksums, but a forged file would then be found after a restore had begun to write. A real disk or link would hide part of the cost; that was not measured.
