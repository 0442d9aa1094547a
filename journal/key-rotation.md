# Rotating the primary's key

The design, its review on paper, and what is built.

## The problem

One Ed25519 key is a database's identity (the id is its hash), the authority of every TLS link, and the signer of versions,
heartbeats, vouchers, patches, tokens, revocations and slices. It lies on the primary, on every member, and on the USB stick that
is kept for a promotion. If it is stolen, the only remedy is a new database.

## The design in five rules

1. A **root** key, kept off the primary, signs one small document, the **key list**. That names the one **current** signing key.
   Of two lists by a node's root, the higher (number, hash) wins. A node needs only the latest.
2. **Only the current key can change what a node serves, or fence it.**
3. **A retired key's token, revocation or slice counts only if the key list names its hash.**
4. A link between nodes with different lists carries only the list. Both ends then judge each other again.
5. A follower's root is the one in its token file. No message changes it.

A database that has never rotated has no list: its first key is both root and current, and every byte is as in 0.5.0.

## Who can do what

| Secret | Kept | Before any rotation | After one, at a node that has heard of it |
|---|---|---|---|
| First key | Primary; then only the root file | Everything | It is the root. It signs no version, heartbeat, revocation or slice, and is no member. |
| Root | Root file | (the first key) | Signs key lists, so **everything**, in one more step. Tokens that it signed stay good. |
| Current key | `primary.key`, on each member | (the first key) | Signs versions, restores, tokens, revocations and slices; fences; joins the group; reads all. It cannot rotate. |
| Retired key | Old copies | | Is sent the key list, and nothing else. It can forge a *backup file* of an old version: see Limits. |
| Former root | Old copies | | Nothing, at a node that has a token of the new root |
| Token | A follower | Copies and relays its slice; writes under its prefixes; opens delta files made for it | The same |
| Admin password | Operators | Backups, tokens, revocations | The same. It neither gets a key nor installs one without the root or `primary.key`. |
| File key (`key generate`) | Off the nodes | Reads the backups and archives that were encrypted to it | The same. It signs nothing. |

So the first rotation cures no theft: whoever had the first key has the root. It makes the next theft cheap. The command says so, and
`init --root-key-file FILE` starts a database in that state.

## The key list

Signed by the root: the first public key (so the database id never changes), the root, the number, a random salt, the current key,
all earlier keys and roots, the primary's lineage, and the **carried hashes**. The number is the Unix time, or one more than the
last if that is higher, so a primary that has forgotten a rotation still makes a later one.

The carried hashes are 16 bytes of SHA-256 for each revocation, each live slice definition, and each token (its name and certificate)
of all retired keys. For 1,200 tokens that is 19 kB, or 1.2 s at 128 kbit/s, once, however many rotations a ship has missed.

The signing key is derived from the root's secret and the salt. So `key recover` writes the current `primary.key` from the root file and
any node's list. A stale copy of `primary.key` then costs nothing, and the root file is written only once.

The root also signs an X.509 certificate for the current key, whose serial is the number. It is used only in handshakes.

**Where it is kept.** In `primary.key` and in each token file issued since (both of format 3), in the header of each backup, archive
file and delta file, and on every node as `keys`, in the directory and beside the witness. A node takes the highest of all that it can
see. It refuses the old key from the moment that it hears, and syncs the list before it takes a version of the new key. It never
forgets an earlier key, since its own data may bear that. 0.5.0 refuses all three new formats in words.

## What is accepted from a retired key

| Signed thing | Accepted? |
|---|---|
| The target of a step, body, delta file or repair; patches; heartbeat; voucher | No, however old its version. A thief can sign a false root for an old point, so no cut-off version would be safe. |
| Evidence: a jump, or a version that the primary lacks; an attested header | No. It fences nobody, and `proofs` drops it. |
| A follower's base, in a hello or a ticket; a partly built body | As a hint, with no check of the signature. A false one earns its sender a delta that does not fit, clipped to its token's present slice. |
| Token, revocation, slice definition | From a peer, if its hash is carried. A node keeps the revocations that it already has. |
| The node's own data and log | Yes. It serves what it has, and `verify` passes. |
| A backup or archive that the operator names | Yes, with a notice, if its epoch is in the list's lineage. Otherwise only with `--force`. |

A transfer that is under way keeps its part and goes on toward a version of the new key, as when a hold ends it. A relay feeds
nobody between hearing of the rotation and getting such a version. There is one at once, because a rotation ends in an empty commit.

A follower may have taken the thief's versions before it heard. It keeps them and says `diverged`, as it does now, since they may
as well be commits that the primary lost. Only `key rotate --abandon` marks its list as a restore. Then, if the current key's history lacks a version that a retired key signed,
that is abandoned: the follower saves what differs, and takes a snapshot and a new restore id, even to a lower number.
The same holds if the point is on the history but a delta from it rebuilds the wrong root. No other follower takes a snapshot.

## Tokens

The thief can sign a certificate that looks as old as he likes, so only a list can tell old tokens from new.

- Tokens of the first key cannot be listed, as no release recorded them. They need not be: that key is the root.
- Every later key records each token that it issues, as a signed entry (name, hash) in the list of revocations. That list already reaches
  every follower, member, backup and delta file, and survives promotions. `token issue` answers once the entry is durable.
- A rotation carries the recorded tokens, and prints the names recorded and revoked since the last one. A thief's token that is not
  recorded dies. One that he did get recorded is in that print, and revoking its name ends it.
- It is refused while the primary holds
  tokens back because its list may be incomplete.
- A follower reads its token file again on reload. It must be of the same database, and of no former root.

## TLS

A node shows its certificate and, unless the root signed that, its issuer's. The handshake checks only that this leads to the node's root,
so strangers fail as early as now. The key ring then judges the peer:

| The peer's certificate | It is |
|---|---|
| Is the current key's | A primary or member |
| Was issued by the current key or the root, or is carried | That token |
| Has a higher number, or its issuer has | Asked for its list, and judged again |
| Anything else | Sent the list, and closed |

A node that has a list begins each link with its number and hash, and whoever is ahead sends it. A node that gets a later list closes
all its links, since the thief may have proved them, and they are dialled anew. One layer under all links does this, so no other code knows of it.

A primary or member that hears a list for whose key it has no secret is fenced, durably: "its key was retired", and it will not start. That stops a second primary
on the old key at its first contact, and it is how a promotion or restore with a stale key is noticed. `promote` and `restore` also take the list from
the nodes that they ask, and refuse a retired key. The way on is the current `primary.key`, or `key recover`.

## The command

`key rotate` works only through client addresses, under the admin password. Links between members are not used, since the stolen key proves those.

1. **Root.** If FILE is new, it reads the present key from the primary's own file (so it runs on that machine) or from `--key-file`,
   and writes and syncs FILE. A node never sends its key, or an admin password would be worth the root.
2. **Prepare.** The primary gives its list, lineage, entries and members. Each member gives a fresh X25519 key, held in memory and signed by the present key.
3. **Stage.** It sends each member the new secret in a sealed box, with the root's certificate for it. The member syncs that as `primary.key.next`.
4. **Switch.** It sends the key list to the primary, which refuses it if its run, entries or members have changed since step 2. The primary replaces
   `primary.key` in one rename, signs with the new key, and commits an empty version. The command then sends the list to each other member, which does the same rename.
   A member that hears it from a peer first does so then. The command reports success once all have it on disk.

| A crash or takeover | Leaves |
|---|---|
| Before the primary's rename | The old key, and a failed command. A staged key has no power without its list. Run it again. |
| After it | The new key. Members with different lists exchange them before anything else, which the group sees as a brief partition. |
| After it, and that member never returns | The others on the old key, and a command that failed and names them. Any follower that heard tells them, and they hold the staged key. |

A member that is down in step 2 makes the command fail, unless it is named in `--without`. It then needs a copy of the new `primary.key`.
Nothing on its disk can earn it the key, since the thief may have a copy of that disk.

Signing is off the path of a commit, so a lone primary pauses only for the empty commit. A group pauses for one new handshake between members.

## A stolen or lost root

`key rotate --new-root` writes a new FILE. The primary takes its list only if the current key has signed it too, and only from an admin.
It carries revocations and slices, and no token. Each follower gets a new token file, which names the new root and holds the list. Its
data is of the same database id, and its base is only a hint, so it goes on by delta. Until then it serves what it has, and the thief can feed it.

The old root does not sign the new one: the thief could do the same, and no follower could tell which to believe.

A lost root costs nothing until the next rotation, which is then this procedure. If the primary and every current key are lost too,
`promote --new-root FILE` does the same on a stopped follower. That needs no secret, and gives no power: nobody believes it without a new token file.

## Peers of 0.5.0

They cannot check the new key. The command refuses while a member, or a follower as last heard, runs 0.5.0, and names them; `--force` passes over
followers. Such a follower is refused in words and serves what it has. Once upgraded, it goes on by delta with its old token. A rotation is one of the features
that bar `backup --previous-release`.

## Limits

- A node that has not heard obeys the old key. So does one whose directory, state directory and token are all from before, until its next contact.
- A thief can forge a backup of a past epoch. A follower that is restored from it serves it until its first delta fails. Keep backups where he cannot write.
- What the thief revoked or defined, and the primary heard of, is carried. It is printed, and mended by new names.
- A revocation that the primary had forgotten, and whose loss the operator confirmed, holds after a rotation only on the nodes that had it.
- Someone with the stolen key who can also alter the command's traffic can put in his own X25519 key. TLS for clients, or loopback, prevents that.
  A thief who has joined the group is a member: remove him first. The command prints the members.

## Options that were dropped

| Option | Why not |
|---|---|
| Each key signs the next | The thief rotates too. |
| A retired key is good up to a cut-off version | A follower below the cut-off would take a forged old version. |
| Only the root issues tokens | It needs no list, but the root would be in weekly use, and its loss would stop new followers. |
| The new key signs all entries again | 100 bytes for each in place of 16, and a time in which a node has half of them. |
| The rotation is an entry in the lineage or the group's log | A restore would take it back, and a thief's jump could abandon it. |
| A signing key for each member | One state would have several headers, and a promotion would need the right copy. |
| The new key is sealed to a lasting key of each member | An absent member would need no visit, but a copy of its disk would open every later key. |

## The review

A second reader, a model, attacked the first draft on paper. The text above has the answers.

| Finding | Answer |
|---|---|
| **Loss.** A fenced primary accepted `key rotate`, and followers abandoned what its history lacked. So rotating a replaced primary by mistake was a restore that nobody had ordered. | A plain rotation abandons nothing, and is refused by a fenced primary. A running one has called the roll, and any node that is ahead fences it. If it is cut off from all of them, its list stops the true primary, which loses no commit: `key recover` brings that back. |
| The thief can fence the primary, or raise a witness, to the highest version before the rotation. | That takes `--abandon`. The nodes then forget each fence and floor that a retired key caused, and a fooled follower takes a new restore id in place of a jump, so no numbers are used. |
| **A lost revocation.** One member switches and dies, and the others acknowledge a revocation that the list lacks. | Whoever takes the new key signs its uncarried revocations again. It does not do so for tokens' records, so such a token stops, which is the safe side. |
| A primary from before a rotation omits revocations, and nodes dropped them. | No node drops one, unless the rotation is to abandon. |
| The list only grows, and a thief can ask for it without end. | At most 32,768 hashes (512 kB) and 1,024 rotations; the command refuses more. A node sends it once on a link, and to peers that are not admitted ten times a second in all. |
| What becomes of signed things that are cached or in flight? | All links close, and with them forwarded sessions. A source refuses callers until it has a version of the new key, and then drops its spools, steps and heartbeats. A body's last chunk is refused, and its part is kept. A log's replay checks roots and no signatures, so old records pass. |

## What is built

`docs/internals/keys.md` describes it: `key rotate` for a primary, a pair or a group, with `--new-root` and `--abandon`; `key recover`; `promote --new-root`; `init --root-key-file`; a new token on reload;
and the list in tokens, backups, archives and delta files. `tests/e2e/test_rotation.py` runs these on real nodes, with an absent ship, a primary on the retired key, and a follower
of 0.5.0. `tests/sim/rotation_test.cpp` adds a power loss at each write, a member's death at each step, and random faults of links and processes. The `cluster` and `slices` runs, and a fifth of the `group` runs, mix rotations with all other faults.

The longest gap between two commits of one client, in five rotations each, on loopback and a busy machine:

| | Gap | Errors | Until a follower had the next commit |
|---|---|---|---|
| Lone primary | 12 to 28 ms | 0 | 0.2 to 0.4 s |
| Pair | 101 to 124 ms | 0 | 0.2 to 1.2 s |
| Group of three | 102 to 151 ms | 0 | 0.04 to 0.3 s |

Tests found two faults. A promotion just after a rotation passed over a follower that was ahead, since that refused all callers until it had a version of the new key. And a list that met a full disk was not saved again.

The first plan was a field in each hello and greeting, and a check wherever a link is used. One layer under all links, `KeyedNetwork`, took 250 lines and changed neither protocol.

## Undoing a thief's work

A plain rotation left three things in place: a fence, the versions that a thief had fed to followers, and his slices and revocations on a relay.
The simulator met the second with no thief, in about one `cluster` run in 300. A primary was restored from an old disk and forgot a jump. A follower had that jump under a
retired key, so it could fence nobody, no later restore learnt of it, and it stayed `diverged`. The cause was that the operator had no way to choose between the two histories.

| Option | Verdict |
|---|---|
| Any jump under the current key abandons what retired keys signed | The forgotten jump can surface after the last restore. And a jump stops a primary, and breaks up a group. |
| The primary skips past the thief's versions, so that the usual rules apply | He would sign the highest number. |
| A fooled follower empties its store | A store cannot be replaced under its readers, and it would lose commits that may be the only copy. |
| **The list says which keys are overruled, and a store may go to a lower version under a higher restore id** | Chosen. It is the promise that clients already have. The snapshot is staged and compared as after a jump. |

The source drops such a base as the request arrives, so the planner knows nothing of keys. A fenced group has no primary, which the first try overlooked: the command now
pools what all members would carry.

A forged version can also lie on the true history, where only a delta that rebuilds the wrong root shows it. The first test forged one leaf, and in 10 of 60 runs the delta replaced
that leaf, so the follower became right under its old restore id. Nothing can tell that afterwards. A new id for every follower would cover it, at the price of every client's cache, so it is a stated limit.

Two more faults were found. Links were closed in the order of their addresses, so a seed did not repeat. And after rival rotations a follower's own data bore a key that its list lacked, so `verify` failed;
a node now keeps such keys.

## What is not built

- The primary is not told of revocations that a follower has and the list does not carry, nor of tokens that are not on record.
- A ticket does not carry the list. A node that has not heard of a rotation refuses a later token's ticket, and says that this may be why.
- A member that was left out with `--without` keeps a fence. Empty its directory.
- The simulator's `group` runs rotate, but never with `--abandon`. `tests/e2e/test_theft.py` covers that.
