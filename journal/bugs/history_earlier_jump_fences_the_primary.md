# The scenario `earlier_jump` expected no fence

- **Found by:** the history checker with `--disk-mb`, seeds 41020 and 77001. The scenario needs root, so CI does not run it.
- **Showed:** Both runs ended there with the real primary fenced. No read was wrong and no commit lost.
- **Cause:** An impostor's versions run on past the real primary's jump. It now keeps a signed header of its own, and offers it when it returns as a follower.
  The manual says that such a follower fences the primary. The scenario dated from when a killed primary had no proof.
- **Fix:** In the scenario: a fenced primary is restored in place. One departure stays. If the fence comes during the primary's roll call, the follower says `loading`, not `diverged`.
- **Second reader:** The old expectation was wrong. My first replacement accepted any state beside a fenced primary, and excused stalls with no fence; both are tightened. The departure has no script of its own.
