# A forced takeover failed on a primary

- **Found by** an end-to-end test, minutes after takeovers came.
- **How it showed.** One of three was dead and another had restarted. `takeover --force` on the primary was refused, with the advice to run it there.
- **Cause.** Only a standby passed votes to its election.
- **Fix.** A primary does too.
- **Test.** `Takeover.ByForceLetsAPrimaryGoOnWithAStandbyThatHasRestarted`.
