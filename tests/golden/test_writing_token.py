"""A token that may write keeps exactly its prefixes."""

import pytest
import redis

from golden.nodes import FILES, lay_out


@pytest.mark.parametrize("token", sorted(FILES.glob("*/writing.token")), ids=lambda path: path.parent.name)
def test_a_token_writes_under_its_prefixes_alone(lab, token):
    primary = lay_out(lab.primary(start=False), FILES / "0.4.0").start()
    follower = lab.follower(primary, token_file=token)
    follower.wait_state("in_step")
    follower.put({"events/1": "a", "voyage/7/box": "b"})
    assert (primary.read("events/1"), primary.read("voyage/7/box")) == (b"a", b"b")
    with pytest.raises(redis.exceptions.NoPermissionError):
        follower.put({"voyage/8/box": "c"})
