# A downloading ship said `offline`

On a thin link the heartbeats queued behind live steps. After 1.5 s the ship said `offline`, and that its primary might be a pair's that
waits. Only a delta or a snapshot excused the missing heartbeats. Now bytes that keep coming with no pulse among them do too, unless the
last pulse said that the source was cut off. The pair is named only when the primary's own pulse says so.

Test: `tests/faults/links/downloading_ship_says_offline.py`.
