# A thousand followers, with sources that encode

## The question

[On 0.5.0](0.5.0-full-fleet.md), 250 ships among 1,000 followers at 2 GB were in step after 8.0 s, and after 12.0 s when the primary and a tenth of the relays were lost. The targets are 5.5 and 7 s, with no bytes thrown away.
Since then relays [make their own ships' deltas](who-encodes.md), and joining is cheaper. One machine cannot hold a thousand copies of the data, nor give each relay its processor. So only many machines can say:
does the slowest ship now meet the targets, and if not, what does it wait for?

The benchmark has not run with more than 15 machines. So a pilot with a tenth of the followers goes first.
