# Stopping a replaced primary

## The problem

After a promotion, systemd restarted the old primary, and it acknowledged commits that the fleet then dropped. Its
followers were content on the new primary, so none dialled it, and only a caller could fence it. A returning ship that
dialled the old address first followed it as `in_step`.

## Options

| Option | Verdict |
|---|---|
| Serve only once a majority of the known followers has answered | Not built. Most followers are ships, so an ordinary restart would need an operator. |
| Serve as soon as any one follower answers | Not built. A follower on the old history proves nothing. |
| Count a refused connection as an answer | Not built. The promoted node may now listen at another address, and need the time to call. |
| Wait until every known follower is heard from, for at most 1 s (578ef4e) | Kept |
| Every follower dials the old address as often as the new primary does | Not built. 1,200 followers would make 3,000 dials a second for ever. They back off to 20 s. |
| A new frame for the question | Not built. A Hello with id 0 is answered by 0.1.0 too, and fences a 0.1.0 primary. |

The promoted node is one of the followers that the old primary knew, and never calls as one. So the roll call is either
told of the promotion or takes its whole second, and in that second the new primary dials at least once.

From the start of the process to its first acknowledged commit, after a kill; an almost empty database, loopback, the
median of five on a busy machine:

| Followers that it knew | 0.1.0 | 578ef4e |
|---|---:|---:|
| None | 45 ms | 36 ms |
| One relay, running | 57 ms | 54 ms |
| One relay, stopped | 51 ms | 1,057 ms |

A real fleet always has an absent ship, so each restart costs that second. Clients are let in after it, since programs
written for 0.1.0 expect no `LOADING` from a primary.

## Clones

Two followers from one image had one id. An id made from the host's name or machine id would not tell clones apart that
share those too, and would change whenever a container starts. So a source watches for two runs of one id that both keep
reporting. Clones that are never connected at the same time still look like one follower.

## Moved directories

Looking for a witness under the path as typed would mend only the first move behind a symlink. The directory now notes
its last path instead. That is safe without trusting the note, since the data is still compared with the witness.

## Wrong guesses

- That a primary needs no `--proxy`. The history checker caught a promoted follower dialling around its proxy.
- That the checker's rolled-back primary was cut off. Only calls to it were, and it fenced itself by calling out.
- That renaming a witness was harmless. The file guard took it for someone else's doing, and stopped the node.
