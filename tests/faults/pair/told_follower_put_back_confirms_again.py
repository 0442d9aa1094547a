"""Both of the depot's directories are put back from a file backup from before the takeover."""
from pair_stories import follower_returns_to_the_old_primary

follower_returns_to_the_old_primary(lambda site, depot: site.image_of(depot, depot.dir, depot.state))
