# Slowing password guesses

The aim: bound the guesses that get checked, and lock out no honest client.

| Option | Verdict |
|---|---|
| Delay the reply to a wrong password | Not built. The right one is answered at once, so a guesser waits a millisecond and connects again. |
| Refuse an address after so many wrong ones | Not built. One stranger behind a proxy or NAT would lock out everybody there, for as long as he liked. |
| One limit for the whole node | Not built. Anybody could slow down every login. |
| **A line for each address** | Chosen. 50 wrong passwords are checked at once, and then 10 a second. Other checks from that address wait their turn. |

The right password has to wait in that line too. Two new connections from one address, one with a guess and one with
the password, differ in nothing but what the check would tell. So an honest client that shares an address with a guesser
waits a tenth of a second for each connection that the guesser holds ahead of it. It is never refused or timed out.

Four things keep the line short:

- A right password uses up nothing.
- A repeat of one of the last eight wrong passwords uses up nothing and skips the line. A thousand clients with an
  outdated password are one guess. It is still checked, since the node may have been given it meanwhile.
- A connection that repeats the password that it last proved skips the line, as HTTP needs. One wrong guess on it ends that,
  or a reverse proxy's kept connection would be an oracle.
- A login whose client has ended its sending moves to a second line, which gets every second turn. Closing it after 2 s, as at first,
  cut off `nc -N`. Serving that line only when the first is empty would let a steady guesser starve it.

An IPv6 /64 counts as one address. So does all of 127/8 but 127.0.0.1, since a local program can use any of them.
A guesser with many addresses gets the rate for each, so a password should still be random.

## Why a guesser behind a proxy must delay the others

The node promises to check at most 10 wrong passwords a second from one address. Take two new connections from a proxy, one with the right password and one with a guess. Until it has checked them, the node sees no difference.
Suppose that it answered every right password within a time *t*, however many guesses wait. A guesser then sends any number of guesses, waits *t*, and knows that all the unanswered ones are wrong. That is no bound at all.
So a bound on guesses makes some right passwords from that address wait. A line for each user name would only move the guesser to the names that matter, and HTTP tries each password for `default` too.
What removes the delay is a fact that the node lacks, the client's own address. A proxy has that, and can limit by it.
