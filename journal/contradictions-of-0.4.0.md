# Where the manual contradicted itself

The reader who listed the promises of 0.4.0 found 21 pairs of statements that disagree. A broken promise was to be settled in the code, and an inexact one in the text.

| | The disagreement | Settled by | How |
|---|---|---|---|
| Z1 | Every read reports its version; a plain `GET` does not. | Nothing needed | `LASTREAD` reports it, as P2 says, and a follower refuses `GET` by default. |
| Z2 | Only a reported restore goes back; a rolled-back follower went back unreported. | Code, in part | [Rollbacks and reboots](rollbacks-and-reboots.md). The known issues and the limits have the rest. |
| Z3 | A refused delta falls back to a snapshot; a follower can stay `diverged`. | Nothing needed | It takes the snapshot once the primary has abandoned its version. Before that it may hold the only copy of commits. A refused file has no link to fall back on; the next ticket brings the snapshot. |
| Z4 | A crash leaves no trace; staged work stays. | Nothing needed | No read sees staged work. Dropping it would keep a ship on short contacts from ever finishing. |
| Z5 | The primary keeps base pages; it keeps nothing. | Nothing needed | A delta is made from the births of the target's pages, so it needs no page of the base. |
| Z6 | Followers are never wrong; the fleet's benchmark reported two wrong answers. | Code of the benchmark | Its check could call right answers wrong; see `tests/faults/checks`. That it did so in that run is inferred, since the records are gone. |
| Z7 | `ABANDONED` is for every later history; a restore can bring a version back. | Text | [No design can promise the former](proofs-of-limits.md#abandoned-is-not-for-ever). |
| Z8 | A revoked token gets nothing; it worked after a promotion. | Code | The new primary holds all tokens until the operator confirms. |
| Z9 | P8 covers any minority; `--trust-disk` and a resumed machine lost commits. | Code, and text | The option has no effect. P8 names the limits that the model of the new rule finds. |
| Z10 | P3's three causes of a new id; a copied witness was a fourth. | Text | A follower cannot tell that from a rollback, so P3 now speaks of one that it cannot rule out. |
| Z11 | A damaged page costs no snapshot; a damaged store does. | Text | The second meant the log and the headers. |
| Z12 | An old disk answers `LOADING`; with an old state directory too, it serves. | Text | The second is a rollback of the volume, which a new restore id reports. A ship with no link must serve. |
| Z13 | A repeat returns the first answer; `DEL` counted 0. | Code | [Such a transaction is refused](bugs/resent_transaction_counts_no_deletes.md). |
| Z14 | `IFUNWRITTEN` sees every commit; it forgot deletes. | Code | It fails closed. |
| Z15 | A pair's commits wait; they are refused. | Text | It takes none. |
| Z16 | A ship is sent no other keys; it could be after a promotion, and keeps dropped ones. | Code, and text | As Z8. What a ship once rightly had can stay on it. |
| Z17 | `compact` leaves no deleted text; some can remain. | Text | The changelog overstated it. |
| Z18 | 128 MiB beside the cache is enough; relays were killed with that. | Code, in part | What is kept for silent followers is now bounded, and `bench crowd` [passed at that size](large-runs-of-0.5.0.md#bench-crowd) with fewer ships. A relay with a small cache is still killed, which is the known issue `relay-memory`. |
| Z19 | The witness follows a move; a moved directory starts a new one. | Text | The first is a node's, and the second the library's. |
| Z20 | After `kIo` commits fail until a reopening; one case needs none. | Text | They may. |
| Z21 | `+@admin` allows operators' commands; a group's need the full password. | Text | The code takes either. |
