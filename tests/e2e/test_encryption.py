"""Backups, archives and delta files that only their keys open."""

import os
import re
import stat

import pytest

from harness import PREVIOUS_RELEASE, free_address, wait_until
from harness.encoding import crc32c
from harness.procedures import follow, procedures_in

# They do not compress, so a plain file shows them as they are.
SECRETS = [os.urandom(3000) for _ in range(3)]


@pytest.fixture
def primary(lab):
    for name in "vault", "spare", "wrong":
        lab.run("key", "generate", "--output", name)
    node = lab.primary()
    node.put({f"k{i:04}": os.urandom(300) for i in range(3000)} | {"secret": SECRETS[0]})
    return node


def shows(file, secret):
    content = file.read_bytes()
    return any(secret[at : at + 16] in content for at in range(0, len(secret), 500))


def files_of(node):
    return {path: path.read_bytes() for path in node.directory.rglob("*") if path.is_file()}


def ship_of(lab, primary, **options):
    return lab.follower(primary, source=free_address(), start=False, **options)


def restored(lab, primary, *words, **options):
    copy = ship_of(lab, primary)
    lab.run_on(copy, "restore", "--from", *words, **options)
    copy.start().wait_version(1)
    return copy.contents()


def spoiled(whole):
    flipped = [
        whole[:at] + bytes([whole[at] ^ 1]) + whole[at + 1 :] for at in (40, len(whole) // 2, len(whole) - 1)
    ]
    return [*flipped, whole[:-1], whole[:-8], whole[: len(whole) // 2]]


def test_the_manuals_procedure(lab, primary):
    (lab.directory / "safe").mkdir()
    steps = procedures_in("docs/security.md")["Encrypted files"]
    assert "is sound" in follow(lab, steps, {"primary": primary}, SAFE=lab.directory / "safe")
    assert not shows(lab.directory / "freight.backup", SECRETS[0])


def test_a_key_is_private_and_never_replaced(lab):
    lab.run("key", "generate", "--output", "vault")
    secret, public = lab.directory / "vault", lab.directory / "vault.pub"
    assert [stat.S_IMODE(file.stat().st_mode) for file in (secret, public)] == [0o600, 0o644]
    before = secret.read_bytes(), public.read_bytes()
    assert "exists" in lab.run("key", "generate", "--output", "vault", expect=2).stderr
    assert (secret.read_bytes(), public.read_bytes()) == before
    lab.run("key", "generate", "--output", "-", expect=2)
    assert sorted(file.name for file in lab.directory.iterdir()) == ["vault", "vault.pub"]


def test_no_output_replaces_a_secret_key(lab, primary):
    for key in lab.directory / "vault", primary.key_file:
        before = key.read_bytes()
        for words in (
            ("backup", primary.address, key, "--encrypt-to", "vault.pub"),
            ("export", primary.address, key),
            ("token", "issue", "ship", "--address", primary.address, "--output", key),
        ):
            assert "is a secret key" in lab.run(*words, expect=2).stderr
            assert key.read_bytes() == before


def test_any_of_its_keys_opens_a_backup(lab, primary):
    lab.run("backup", primary.address, "plain")
    lab.run("backup", primary.address, "backup", "--encrypt-to", "vault.pub", "--encrypt-to", "spare.pub")
    assert shows(lab.directory / "plain", SECRETS[0]) and not shows(lab.directory / "backup", SECRETS[0])
    assert restored(lab, primary, "backup", "--decrypt-key-file", "vault") == primary.contents()
    lab.run("verify", "backup", "--decrypt-key-file", "wrong", "--decrypt-key-file", "spare")
    primary.put({"k0001": "bad"})
    undo = lab.run("diff", primary.address, "backup", "--decrypt-key-file", "spare").stdout
    assert len(undo.splitlines()) == 1 and "k0001" in undo


def test_a_backup_passes_through_pipes(lab, primary):
    stream = lab.run("backup", primary.address, "-", "--encrypt-to", "vault.pub", text=False).stdout
    assert stream.startswith(b"TMBACKUP\2")
    words = "-", "--decrypt-key-file", "vault"
    assert restored(lab, primary, *words, input=stream, text=False) == primary.contents()
    lab.run("verify", *words, input=stream, text=False)
    lab.run("verify", *words, input=stream[:-8], text=False, expect=3)


def test_a_wrong_key_or_a_spoiled_backup_changes_nothing(lab, primary):
    lab.run("backup", primary.address, "older")
    ship = ship_of(lab, primary)
    lab.run_on(ship, "restore", "--from", "older")
    before = files_of(ship)
    primary.put({"later": "1"})
    lab.run("backup", primary.address, "usb.backup", "--encrypt-to", "vault.pub")
    wanted = re.search(r"(\w+):", (lab.directory / "vault.pub").read_text())[1]

    def refusals(*key, expect):
        return [
            lab.run_on(ship, "restore", "--from", "usb.backup", *key, expect=expect).stderr,
            lab.run("verify", "usb.backup", *key, expect=expect).stderr,
            lab.run("diff", primary.address, "usb.backup", "-o", "undo", *key, expect=expect).stderr,
        ]

    for said in refusals(expect=2) + refusals("--decrypt-key-file", "wrong", expect=2):
        assert "usb.backup" in said and wanted in said and "--decrypt-key-file" in said
    for content in spoiled((lab.directory / "usb.backup").read_bytes()):
        (lab.directory / "usb.backup").write_bytes(content)
        for said in refusals("--decrypt-key-file", "vault", expect=3):
            assert "usb.backup" in said and ("damaged" in said or "cut short" in said)
    assert files_of(ship) == before and not list(lab.directory.glob("undo*"))


def forged(whole):
    """With a changed byte in its last message, and checksums to fit."""
    records, at = [], 12
    while at < len(whole):
        end = at + 4 + int.from_bytes(whole[at : at + 4], "little")
        records.append(bytearray(whole[at:end]))
        at = end + 4
    records[-2][-1] ^= 1
    content, crc = whole[:12], 0
    for record in records:
        crc = crc32c(record, crc)
        content += record + crc.to_bytes(4, "little")
    return content


def test_a_backup_with_forged_checksums_changes_nothing(lab, primary):
    lab.run("backup", primary.address, "usb.backup", "--encrypt-to", "vault.pub")
    words = "restore", "--from", "usb.backup", "--decrypt-key-file", "vault"
    full, empty = ship_of(lab, primary), ship_of(lab, primary)
    lab.run_on(full, *words)
    before = files_of(full)
    file = lab.directory / "usb.backup"
    file.write_bytes(forged(file.read_bytes()))
    for ship in full, empty:
        assert "changed after it was encrypted" in lab.run_on(ship, *words, expect=3).stderr
    assert "changed after it was encrypted" in lab.run("verify", *words[2:], expect=3).stderr
    assert (files_of(full), files_of(empty)) == (before, {})


def test_a_key_of_the_wrong_kind_is_refused(lab, primary):
    for key, words in (
        ("vault", "secret key"),
        (primary.key_file, "not a key"),
        ("none", "none"),
        ("", "empty"),
    ):
        assert words in lab.run("backup", primary.address, "backup", "--encrypt-to", key, expect=2).stderr
    assert not list(lab.directory.glob("backup*"))


def test_an_archive_is_written_and_checked_without_a_secret(lab, primary):
    lab.run("slice", "set", "confidential", "--prefix", "k0", "--address", primary.address)
    archiver = lab.archiver(primary, "--encrypt-to", lab.directory / "vault.pub")
    first = archiver.reach(primary.version())
    then = primary.contents()
    archiver.stop()
    lab.run("token", "revoke", "stolen-ship", "--address", primary.address)
    archiver.start().reach(primary.put({"secret": SECRETS[1]}))
    archiver.stop()
    assert [file.suffix for file in archiver.files()].count(".backup") == 1
    for file in archiver.files():
        assert not any(shows(file, secret) for secret in [*SECRETS, b"confidential", b"stolen-ship"])

    key = "--decrypt-key-file", "vault"
    assert "not decrypted" in lab.run("verify", archiver.directory).stdout
    assert "not decrypted" not in lab.run("verify", archiver.directory, *key).stdout
    assert (
        "encrypted to"
        in lab.run("verify", archiver.directory, "--decrypt-key-file", "wrong", expect=2).stderr
    )
    assert (
        "encrypted to"
        in lab.run_on(ship_of(lab, primary), "restore", "--from", archiver.directory, expect=2).stderr
    )
    assert restored(lab, primary, archiver.directory, *key) == primary.contents()
    assert restored(lab, primary, archiver.directory, "--at", first, *key) == then
    assert b"stolen-ship" in (lab.nodes[-1].directory / "revocations").read_bytes()
    for window in (), ("--until", primary.version(), "--start", "k"):
        undo = lab.run("diff", primary.address, archiver.directory, "--at", first, *window, *key).stdout
        assert len(undo.splitlines()) == 1

    base = archiver.files()[0]
    for content in spoiled(base.read_bytes()):
        base.write_bytes(content)
        for keys in (), key:
            assert base.name in lab.run("verify", archiver.directory, *keys, expect=3).stdout


def test_an_archive_takes_a_new_base_for_new_keys_and_never_turns_plain(lab, primary):
    points = []
    for number, key in enumerate([None, "vault.pub", "spare.pub"]):
        archiver = lab.archiver(primary, *(("--encrypt-to", lab.directory / key) if key else ()))
        wait_until(lambda: [file.suffix for file in archiver.files()].count(".backup") == number + 1)
        points.append((archiver.reach(primary.put({"secret": SECRETS[number]})), primary.contents()))
        archiver.stop()
        primary.put({"between": number})
    keys = [(), ("--decrypt-key-file", "vault"), ("--decrypt-key-file", "spare")]
    for (version, contents), key in zip(points, keys):
        assert restored(lab, primary, archiver.directory, "--at", version, *key) == contents
    lab.run("verify", archiver.directory, *keys[1], *keys[2])
    assert "is encrypted" in lab.run("archive", primary.address, archiver.directory, expect=2).stderr


def test_a_delta_is_for_its_token_unless_it_is_plain(lab, primary):
    lab.run("backup", primary.address, "backup")
    ships = []
    for name in "aurora", "borealis":
        lab.run("token", "issue", name, "--address", primary.address, "--output", name)
        ships.append(ship_of(lab, primary, token_file=lab.directory / name))
        lab.run_on(ships[-1], "restore", "--from", "backup")
        ships[-1].start().wait_version(1)
    aurora, borealis = ships
    before = aurora.contents()
    lab.run("delta", "ticket", aurora.address, "ticket")
    primary.put({"secret": SECRETS[1]})
    for words in ["delta"], ["plain", "--plain"]:
        assert "Warning" not in lab.run("delta", "make", primary.address, "ticket", *words).stderr
    assert shows(lab.directory / "plain", SECRETS[1]) and not shows(lab.directory / "delta", SECRETS[1])

    whole = (lab.directory / "delta").read_bytes()
    assert "another token" in lab.run("delta", "apply", borealis.address, "delta", expect=2).stderr
    for content in spoiled(whole):
        lab.run("delta", "apply", aurora.address, "-", input=content, text=False, expect=3)
    assert aurora.contents() == borealis.contents() == before
    lab.run("delta", "apply", aurora.address, "-", input=whole, text=False)
    lab.run("delta", "apply", borealis.address, "plain")
    assert aurora.contents() == borealis.contents() == primary.contents()


@pytest.mark.skipif(not PREVIOUS_RELEASE.exists(), reason="needs the previous release")
@pytest.mark.parametrize("older", ["ship", "primary"])
def test_a_delta_is_plain_if_either_end_is_of_the_previous_release(lab, older):
    primary = lab.primary(start=False)
    ship = ship_of(lab, primary)
    {"ship": ship, "primary": primary}[older].binary = PREVIOUS_RELEASE
    lab.run("backup", primary.start().address, "seed")
    lab.run_on(ship, "restore", "--from", "seed", binary=ship.binary)
    primary.put({"k": "1"})
    lab.run("key", "generate", "--output", "vault")
    lab.run("backup", primary.address, "backup", "--encrypt-to", "vault.pub")
    assert "format 2" in lab.run("verify", "backup", binary=PREVIOUS_RELEASE, expect=2).stderr
    lab.run("delta", "ticket", ship.start().address, "ticket")
    assert "not encrypted" in lab.run("delta", "make", primary.address, "ticket", "delta").stderr
    lab.run("delta", "apply", ship.address, "delta")
    ship.wait_version(primary.version())
    assert ship.contents() == primary.contents()
