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

**At first that case missed the 10%.** These are 300 MB of random values on tmpfs, with the median and range of five runs:

| Seconds on the clock | Plain | Encrypted | Added |
|---|---|---|---|
| `backup` | 0.93 (0.68 to 1.19) | 1.00 (0.84 to 1.37) | 8%, and 18% of processor time |
| `restore` | 1.60 (1.40 to 1.74) | 2.16 (2.12 to 2.24) | 35% |
| `verify` | 0.90 (0.75 to 0.91) | 1.46 (1.15 to 1.61) | 62% |

The secret stream takes about a second for each GB, on one thread. Both readers decrypted twice, once to check the whole file and once to rebuild, and on the thread that rebuilds.

Now the first pass checks only the checksums, and a spare thread reads and decrypts 2 MB ahead of the rebuilding. A file with forged checksums still changes nothing: where there is
data, the pass that measures the backup decrypts it all first, and an empty directory is filled aside. `backup` encrypts one piece while the next arrives.

The same data, in three series of seven runs in turns, on a machine whose load average was 130 to 560:

| | Plain, medians in s | Encrypted | Best run, plain and encrypted | The command's processor s, plain and encrypted |
|---|---|---|---|---|
| `backup` | 1.98, 2.28, 1.90 | 1.95, 2.11, 2.26 | 1.30, 1.29 | 0.43, 1.01 |
| `restore` | 2.20, 1.82, 2.05 | 2.95, 2.27, 1.89 | 1.00, 1.01 | 1.91, 2.33 |
| `verify` | 1.03, 0.98, 1.11 | 0.96, 1.31, 1.07 | 0.72, 0.72 | 1.10, 1.34 |

The noise is larger than the 10% that was to be shown. A quieter series, from before the change to `backup`, gave 1.08 and 0.98 s for `restore`, 0.71 and 0.74 s for `verify`, and 0.76 and 0.98 s for `backup`.
So on the clock the cost is hidden where a core is spare. In processor time, data that does not compress still costs a reader about 22% more: that is the cipher's one pass.
Only a faster cipher would cut it, and libsodium has no ready stream for AES.

## A faster cipher

That last sentence gave up too soon. OpenSSL's AES-256-GCM takes 0.3 s for each GB here.

| Option | Verdict |
|---|---|
| AES-GCM with a counter and a final flag in the nonce | It is a known construction, but we would have written it ourselves. |
| The secret stream, built again on OpenSSL's ChaCha20-Poly1305 | As fast, and the same objection. |
| One GCM message for the whole file | No byte is authentic before the end, and 64 GB is the most. |
| The stream carries a fresh key and the tag for each piece of 256 KiB | Built as af55ae0d, and taken out again. Order, the end and the header stay the stream's business, and no key is used twice. Earlier files are still valid ones. |

`bench encryption` on 300 MB of random values, at a load average over 100, with the node's processor time counted for `backup`:

| Processor time added, medians | Five runs | Seven, after the writer kept its buffer |
|---|---:|---:|
| `backup` | 12% | -3% |
| `verify` | -2% | 5% |
| `restore` | -1% | 12% |

The runs of one command differ by a fifth, so these only say that the 22% is gone. The cipher's own 0.09 s is 2 to 6% of them.

**The secret stream alone was kept.** A second reader found the pieces sound, but they were our own composition of two constructions, and the rule is to invent none.
No release wrote them. So data that does not compress again costs a reader about 22% more processor time.

`diff` rebuilt an archive's point in a nameless file, whose blocks stayed readable on the device. That copy now goes through AES-XTS, under a key that is never stored.
