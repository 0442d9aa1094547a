"""What a caller of a release before 0.5.0 is sent, byte for byte."""

import socket
import ssl

import pytest

from harness.encoding import varint

RUN = 7
INVALID = 0


def frames_after(primary, protocols, hello, count):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.load_cert_chain(primary.token_file)
    if protocols:
        context.set_alpn_protocols(protocols)
    host, port = primary.fleet_address.split(":")
    with context.wrap_socket(socket.create_connection((host, port), timeout=30)) as link:
        assert link.selected_alpn_protocol() == ("tidemark/3" if "tidemark/3" in protocols else None)
        link.sendall(len(hello).to_bytes(4, "little") + hello)
        with link.makefile("rb") as file:
            return [file.read(int.from_bytes(file.read(4), "little")) for _ in range(count)]


@pytest.mark.parametrize(
    "protocols, first_byte, pulse",
    [
        pytest.param([], 0x00, b"\x0c" + bytes(5), id="0.1.0"),
        pytest.param(["tidemark/2"], 0x80, b"\x0c" + bytes(5), id="0.2.0"),
        pytest.param(["tidemark/3", "tidemark/2"], 0xC0, b"\xcc" + bytes(9), id="0.3.0"),
        pytest.param(["tidemark/4", "tidemark/3"], 0xC0, b"\xcc" + bytes(9), id="0.4.0"),
    ],
)
def test_one_call_is_refused_in_words_and_the_next_is_kept_idle(primary, protocols, first_byte, pulse):
    hello = bytes([first_byte, 1, RUN])
    refusal, end = frames_after(primary, protocols, hello, 2)
    words = refusal[refusal.index(b"this follower") : -1]
    assert b"older than 0.5.0" in words and b"Upgrade it" in words
    assert (refusal, end) == (bytes([1, INVALID]) + varint(len(words)) + words + b"\0", b"")

    welcome, *pulses = frames_after(primary, protocols, hello, 3)
    assert welcome == b"\x02\x01\x1enothing, until it is upgraded,"
    assert pulses == [pulse, pulse]
    assert primary.status()["fleet"] == [] and "older than 0.5.0" in primary.log()
