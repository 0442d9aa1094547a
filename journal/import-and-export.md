# Import and export

The aim was 200 MB/s each way, binary-safe and resumable. All figures use one file: `freight` at 600 MB, which is
4,075,613 records, 547 MB of keys and values, 723 MB as JSON Lines and 670 MB as CSV. Rates count the file's bytes.
They come from a 32-core machine that was busy with other builds and tests, so compare them only within a table.

## Keys out of order

The first import committed in file order. A shuffled file showed what that costs: every record dirties a leaf of
its own, and random splits leave pages half empty.

| Input | Design | Rate | Data file | Client's peak memory |
|---|---|---:|---:|---:|
| Sorted | Either | 168 MB/s | 558 MiB | 14 MB |
| Shuffled | File order (`--no-sort`) | 13.5 MB/s | 1,101 MiB | 14 MB |
| Shuffled | External sort (5eb65e6) | 65 MB/s | 558 MiB | 141 MB |

These are single runs at a load average of 120 to 270.

Chosen: stream while keys ascend, and sort from the first key that does not. An export then loads with no temporary
file, and nobody has to know whether a file is sorted. The price is temporary disk as large as the data, and two
passes that cannot overlap. `--no-sort` stays for those who lack the room.

The first sort compared keys through pointers, and a third of the client's time went to those cache misses. Three
alternating runs on the shuffled file, at a load average near 80:

| Sort | MB/s | Client's CPU seconds |
|---|---|---|
| Pointers to records (fbff207) | 95, 101, 111 | 7.6, 7.8, 7.3 |
| 24 bytes of the key beside each pointer (64997c8) | 102, 109, 121 | 3.7, 4.0, 3.5 |

The rate barely followed, because the primary sets the pace of the second pass. Sorted input ran at 144, 147 and
164 MB/s at a load average near 100, while the client alone parses over 400.

Not built: sorting each batch by itself. A batch that fits in memory touches each leaf of a 200 GB tree at most
once, so it would help only small databases.

## Parsing CSV

A profile put 61% of the client in `csv_parse`, which goes a byte at a time. `import --resume` of a finished file
times the client alone.

| Design | Three alternating runs, MB/s |
|---|---|
| libcsv on the reading thread (2ed859a) | 197, 232, 230 |
| Pieces of 1 MB on up to five threads (b75e5ee) | 556, 457, 490 |

The file is cut at a line end that has an even number of quotes before it. That is sound only because parsing is
strict: a stray quote, which would upset the count, is an error at that very place. Pieces also removed the need to
carry exceptions through libcsv's callbacks. simdjson read 423 MB/s on one thread, and was left there at first.

## Both passes faster

The two passes of an unsorted import add up, so each must run at well over 200 MB/s. `tidemark bench import --size-mb 1000`,
three alternating runs on an idle machine, in MB/s of keys and values:

| | `freight`, unsorted | Sorted | `uniform`, unsorted | Sorted |
|---|---|---|---|---|
| One JSON parser, a descent for each key (47305ea) | 109, 120, 120 | 217, 220, 241 | 127, 131, 129 | 219, 230, 245 |
| JSON in pieces like CSV, and no descent for a key that follows the last (a7f875b) | 186, 186, 171 | 267, 279, 245 | 190, 194, 180 | 271, 275, 265 |

The first version visited parsed pieces on the reading thread. The test that kills the primary in mid-import caught the
flaw: while a pipe blocked, four megabytes of records sat uncommitted. CSV had always done that. Each piece is now visited
by the thread that parsed it, after the piece before.

## Writing an export

Two connections take turns, so the node reads the next range while the client formats the last one in place.

| Design | JSON Lines, MB/s | CSV, MB/s |
|---|---|---|
| Format, then write (2ed859a) | 174, 286, 282 | 245, 254, 318 |
| Write on a second thread, and start write-back early (7be799f) | 279, 312, 321 | 269, 282, 345 |

An export is one version, and `PIN` has a fixed life. Guessing a long life would hold old pages long after a small
export. So the protocol gained `AT version PIN`, and a thread renews a two-minute pin, even while the output is
blocked on a slow pipe.

## Resuming an import

| Where progress could live | Why not |
|---|---|
| A key in the database | It would show in every export, and on every follower. |
| A file beside the input | Inputs are often on read-only media, or are pipes. |
| A byte offset | It is wrong once the user fixes a line, and cannot prove that the file is the same. |

The note is in the state directory, and holds a count of records and their checksum. A resume parses the input
again, which costs seconds per GB, and works on standard input. It also holds the last commit's version: after a
restore of the primary, `WAITVERSION` says `ABANDONED`, and the resume is refused instead of leaving a hole.

## Files as people save them

Of 69 respellings of two small samples, none was misread. Ten were refused. Two of those refusals did not name the
cause (a JSON array, and lines that end in CR alone), and now do. An empty CSV file imported as success, and is now
an error. A title above the header stays an error.

Prefixing a quote to a CSV cell that starts with `=` is the usual guard against spreadsheet formulas, but it changes
the data. Such cells go in the base64 column instead.
