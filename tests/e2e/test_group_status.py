"""What members say, and do next, when a change of primary goes wrong or a group's name is taken."""

import os
import shutil
import signal

import pytest
import redis

from harness import wait_until
from harness.wire import fetch


def test_the_primary_takes_its_place_back_from_a_successor_that_is_lost(lab):
    group = lab.pair(size=3, round_trip=0.3)
    primary, lost = group.primary(), group.standbys()[0]
    # Answers that are on their way make it seem to be there.
    lost.process.send_signal(signal.SIGSTOP)
    os.waitpid(lost.process.pid, os.WUNTRACED)
    with pytest.raises(redis.RedisError):
        primary.call("GROUP", "SWITCHOVER", lost.name)
    lost.kill()
    group.primary().put({"cargo": "booked"})


def test_a_replaced_primary_answers_no_http_read_as_the_primary(lab):
    pair = lab.pair(round_trip=0)
    old, (new,) = pair.primary(), pair.standbys()
    old.put({"cargo": "old"})
    pair.wiring.cut()
    wait_until(lambda: lab.run("takeover", new.address, expect=None).returncode == 0)
    new.put({"cargo": "new"})
    answered = fetch(old, "/v1/keys/cargo").status == 200
    assert not answered or old.info()["role"] == "standby"
    wait_until(lambda: fetch(old, "/v1/keys/cargo").status == 200)


def test_the_advice_on_a_dissolved_groups_name_leads_on(lab):
    group = lab.group(size=2)
    survivor, (other,) = group.primary(), group.standbys()
    survivor.put({"cargo": "steel"})
    other.stop()
    wait_until(lambda: lab.run("takeover", survivor.address, expect=None).returncode == 0)
    dissolve = ("group", "dissolve", survivor.directory, "--state-dir", survivor.state_dir)
    survivor.stop()
    lab.run(*dissolve)
    survivor.start()
    wait_until(lambda: "delete /tidemark/" in survivor.status()["state_reason"])
    survivor.stop()
    lab.run(*dissolve)
    group.delete_record()
    for folder in other.directory, other.state_dir:
        shutil.rmtree(folder)
    other.options += [] if "--key-file" in other.options else ["--key-file", str(group.key_file)]
    survivor.start(), other.start()
    group.wait_whole()
    assert group.primary().contents() == {b"cargo": b"steel"}
