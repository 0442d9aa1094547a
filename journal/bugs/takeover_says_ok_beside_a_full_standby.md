# Takeover says OK beside a full standby

- **Found by:** trying `takeover` on a pair whose puts got `NOSPACE`.
- **Showed:** It exited with 0, and puts were still refused.
- **Cause:** Its proof was an empty entry, which needs no room. And a standby was readmitted with 16 MiB free, though a put must leave a 25th of the data's size.
- **Fix:** A primary of two goes on alone, and readmits the other only once that has room beyond a put's reserve. Where going alone cannot help, the answer is `NOSPACE` with the members' names.
- **Test:** `Takeover.LetsAPrimaryGoOnWithoutAStandbyThatHasNoRoomForPuts`, `FailsWhereItCannotMakeRoomForPuts` and `pair/takeover_beside_a_full_standby`.
