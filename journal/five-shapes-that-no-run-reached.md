# Five shapes that no run had reached

[The checks of 0.4.0](promises-of-0.4.0.md#what-the-runs-reached) named five cases that no counted run on the real programs met. Each now has a test on a simulated disk. None showed a bug.

| Shape | Test | What holds |
|---|---|---|
| A patch is stacked on a damaged leaf | `PressedFollower.StacksOnALeafWhoseDamageItHasNotSeenAndIsRepaired` | The leaf reads as `CORRUPT` through the cleaner, 30 more steps and two crashes. Others read right, and a repair leaves an exact count. |
| Stacks alone begin a pass | `PressedFollower.LosesNothingWhereverThePowerFailsInAPassThatStacksAloneBegan` | The tree and its count are whole after a power loss at each write. |
| A page lies in free space | `Cleaner.TakesPagesThatLieInFreeSpaceForDamageAndLosesNoOthers` | `verify` reports it. Once the segment is filled again, exactly its keys are `CORRUPT`, and deleting them leaves a sound store. |
| The file of steps cannot be read | `WaitingSteps.TravelAgainIfTheirFileCannotBeRead` | The steps travel again, with no snapshot. |
| A hole hides the start of an epoch | `HiddenEpochs.AreTakenFromAFollowerWithEveryLaterCommit` | With either or both of two starts hidden, the primary keeps every commit, also those that no follower has. |
