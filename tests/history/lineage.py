"""Which versions lie on one history, given the recorded jumps."""

import bisect

from .record import Era


class Lineage:
    def __init__(self, eras: list[Era]) -> None:
        self.forks = {era.start: era.fork for era in eras}
        self.starts = [0, *sorted(self.forks)]

    def era_of(self, version: int) -> int:
        return self.starts[bisect.bisect_right(self.starts, version) - 1]

    def last_in_era(self, era: int, version: int) -> int | None:
        """The last version of that era on the history that leads to `version`, if it passes there."""
        while self.era_of(version) > era:
            version = self.forks[self.era_of(version)]
        return version if self.era_of(version) == era else None

    def leads_to(self, earlier: int, later: int) -> bool:
        last = self.last_in_era(self.era_of(earlier), later)
        return last is not None and earlier <= last

    def was_abandoned(self, version: int) -> bool:
        return any(start > version and not self.leads_to(version, start) for start in self.starts)
