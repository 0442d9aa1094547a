# Waiting on name servers, proxies and etcd

**Problem.** Four scripts showed one mistake: a caller gave up before the other side could have answered, and asked again.
A follower dropped its dials after 2 s, while Asio looked names up one at a time, 5 s each. A request to etcd got 1 s, look-up and
login included, and was sent again every 100 ms, each copy with a login of its own. Reading the code showed more: a member dropped
a dial after 1.5 s, and both ends gave a tunnel and its handshake 10 s for ever.

The repeats had reasons. Only a new dial finds a link that has come back, and etcd holds a write for 7 s if it went to a dead leader.
A slow peer and a lost request look alike, so "never twice" and "back at once" conflict.

| Option | Verdict |
|---|---|
| Longer limits in each caller | Not built. Six classes dial, each with its own timers. |
| One attempt at a time, to its end | Not built. A relay that swallowed one would cost a returning ship 10 to 80 s, where it now costs 0.4. |
| **The network owns the attempts.** They outlive their callers. A caller joins one unless it is unanswered, or has taken twice the usual time. | Built, as `Dialer`. No follower's code changed. |

An unanswered SYN costs the peer nothing, so those may overlap. Of six attempts, the one whose neighbours are nearest in age is dropped.
`Patience` is the one rule for limits, at both ends of a link and for etcd. `Lookup` shares a name's look-up, and serves its last answer
while name servers are slow. A wrong old address is harmless on a fleet link, which proves its peer.

etcd's health is tried with a transaction whose comparison cannot match. It passes the log, the quota's alarm and the permission check,
and makes no revision, so it can run every 2 s. A real write each time would have filled an etcd that nobody compacts.

| One run each, on a busy machine | 0.3.0 | Now |
|---|---|---|
| A follower with a dead first name server, after its primary returns | Offline after 120 s | 0.2 s |
| A takeover while etcd takes 1.2 s for a write | None in 60 s | 2.1 s |
| A takeover with logins of 0.27 s, on two cores | None in 40 s | 0.9 s |
| A group by names, with a dead first name server | Not formed in 60 s | Forms, and takes over in 0.9 s with no name server left |
| Tunnels of 3 s for members, and 12 s for a follower | Not formed in 60 s | The follower is in step after 23 s |

The first three results of 0.3.0 are as the scripts were reported, and were not run again.

Takeovers with etcd's leader killed too, alternately, 12 in each run (`bench takeover --fault kill --with-etcd-leader --rate 500`):

| | Median, ms | Worst, ms |
|---|---|---|
| 0.3.0 | 1,489 and 1,411 | 2,308 and 2,717 |
| Now | 1,240 and 1,359 | 2,567 and 2,524 |

I had expected those to need the repeats. They do not, probably since a claim reads first, and that read ends when etcd has a new leader.
A leader that dies between the read and the write is another matter: see below.

**Wrong guesses.** With the last answer remembered I thought takeovers safe from name servers. One took 5.8 s: standbys had never looked
each other up. They now do so every 2 s. The pile of logins had a second cause, too: a token was dropped at any error, even
"over quota" or another server's answering first.

**The price.** A frozen etcd shows in status after about 10 s, not 3. A link that needs over 10 s loses its first try.

## Other inputs, tried by someone else

| One run each, each change having its own script | 0.3.0 | The above | Now |
|---|---|---|---|
| etcd's leader freezes with both standbys' claims; it has another after 2.7 s | 3.2 s | 9.5 s | 3.2 s |
| A link returns, after a tunnel that was refused in 9 s | 0.5 s | 6.1 s | 0.5 s |
| The same, after one that opened in 9 s | 2.8 s | 17.4 s | 1.7 s |
| A name's first address is frozen: two followers are fed | Never | Never | 3.0 s |
| The name server denies every name: a takeover, and a follower back | Never | Never | 1.1 s |

My first script for the claim passed, since only one standby's write was lost and the other took over. Repeating every 100 ms again would load
an etcd that is only slow. Instead a write that is overdue is accompanied by reads, one at a time, whose headers tell of a new leader.
With one URL there are none, so behind a load balancer that case still costs 7 s.

Racing a name's addresses through the whole handshake was not built: each slow link would pay for several. Preferring the address that worked last
was not built either, since a replaced primary shakes hands well. A denial is still believed for etcd, commands and a proxy with a login,
which would send a password to whoever has the old address now.
