"""The slice of each follower's token, at the end of the file `fleet`."""

import json
import shutil

from golden.nodes import FILES, lay_out


def tokens_of(lab, primary):
    listed = json.loads(lab.run("token", "list", "--json", primary.start().address).stdout)
    return [(row["name"], row["slice"], row["state"], row["followers"]) for row in listed]


def test_a_listed_slice_that_the_primary_lacks_is_unknown(lab):
    primary = lay_out(lab.primary(start=False), FILES / "0.4.0")
    shutil.copy(FILES / "0.5.0" / "sliced.fleet", primary.directory / "fleet")
    assert ("borealis", "borealis", "unknown", 1) in tokens_of(lab, primary)


def test_a_list_without_slices_is_completed_from_the_tokens_that_were_issued(lab):
    primary = lay_out(lab.primary(start=False), FILES / "0.4.0" / "sliced")
    tokens = tokens_of(lab, primary)
    assert all(state != "unknown" for _, _, state, _ in tokens)
    assert any(slice_name and followers for _, slice_name, _, followers in tokens)
