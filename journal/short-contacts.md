# Short contacts and one meter

A ship must get there on contacts that are shorter than what it needs, and within its rate. Eighteen scripts showed that it did not.

## The rate

| Option | Verdict |
|---|---|
| Count each kind of frame where it is sent | That is how three kinds had been missed. |
| Pace the socket in `src/net` | Exact, but the simulator would not run it, and pulses and revocations would wait behind megabytes. |
| A link that wraps the source's link | Chosen. No sender can pass it by. Long frames need a new kind, `Part`, so a follower of 0.4.0 gets one whole, and then nothing until it is paid for. |

A paced step that used to go as a burst now takes the time that the rate gives it.

## Silence

A sender cannot see its own frame move, since buffers and proxies take it at once. Time by size needs a guess of the slowest link, and makes a hung source cost minutes. It is used only
toward sources of 0.4.0. A source of this release says twice a second that bytes are arriving.

## Revocations

Lists differ in order from node to node, so a count or one digest cannot say what is missing. Fixed buckets do not add up over contacts: a follower with a twentieth of the list has
too few buckets for any to be complete. Runs of the follower's own entries do. They cost about a byte for each entry in each greeting, and at most 5 kB. One new entry resends its run of 16.

## Steps

Sending every first step of a link in pieces would cost each returning relay a gap in its steps. So only a follower that joins twice at one version gets that. It loses up to two contacts first.

## What is built

An unfinished leaf could be written as a page, but that needs room at the moment when the disk may be full. Its cells stay in the note instead.
Once an old page can be half rebuilt, as in a repair, its birth no longer tells the source to open it. So the key at which a part ends gets a low floor.

## What is left

A greeting has up to three positions, each with the whole lineage and definition, and did not resume until [a later fix](bugs/greeting_outlasts_every_contact.md). It is compressed, which removes the copies and the prefixes' common parts. Naming those by their hashes would need a further round trip whenever the source lacks one.
