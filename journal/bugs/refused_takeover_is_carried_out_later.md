# A refused takeover is carried out later

- **Found by:** reading the hand-back of a forced takeover.
- **Showed:** A member that was frozen while the order was passed to it stood by force on waking, after the operator had been refused. A winner also undid a later `switchover`, by handing back seconds after it.
- **Cause:** The passed-on order counted its time from its arrival, and nothing withdrew it.
- **Fix:** It lapses unless it is repeated, sooner than force stands. It carries the time that the operator has left, and a switchover ends it. An heir also loses the right to go on alone, which would pass over the member that had just handed to it.
- **Test:** `Takeover.ThatWasRefusedIsNotCarriedOutByAMemberThatWakesLater`, `ThatIsStillToBeHandedBackYieldsToASwitchover` and `PassesNobodyOverWhenItIsHandedBack`.
