"""A proxy's password comes from a file, and no message repeats one."""

import base64
import socket

import pytest
from harness import wait_until


def test_the_password_goes_to_the_proxy_alone(lab, primary):
    (lab.directory / "password").write_text("s3cret\n")
    login = base64.b64encode(b"ship:s3cret")
    with socket.create_server(("127.0.0.1", 0)) as proxy:
        options = ["--proxy-user", "ship", "--proxy-password-file", lab.directory / "password"]
        ship = lab.follower(primary, "--proxy", "%s:%d" % proxy.getsockname(), *options)
        with proxy.accept()[0] as caller:
            assert b"\r\nProxy-Authorization: Basic %b\r\n" % login in caller.recv(4096)
            caller.sendall(b"HTTP/1.1 407 s3cret %b\r\n\r\n" % login)
            wait_until(lambda: "--proxy-password-file" in str(ship.status()))
    said = ship.log() + str(ship.status())
    assert "s3cret" not in said and login.decode() not in said


@pytest.mark.parametrize(
    "options",
    [
        "--proxy ship:s3cret@127.0.0.1:1",
        "--proxy http://ship:s3cret@127.0.0.1:1/",
        "--proxy 127.0.0.1:1:ship:s3cret",
        "--proxi=http://ship:s3cret@x@127.0.0.1:1",
        "--proxy-password s3cret",
        "--password=s3cret",
        "--proxy-user ship:s3cret",
        "--source ship:s3cret@127.0.0.1:1",
    ],
)
def test_a_password_in_the_wrong_place_is_refused_unsaid(lab, primary, options):
    ship = lab.follower(primary, *options.split(), start=False)
    assert "s3cret" not in str(lab.refusal_to_start(ship))
