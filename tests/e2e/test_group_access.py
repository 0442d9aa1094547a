"""A group behind TLS and passwords, both toward etcd and toward its clients."""

import base64
import ssl

from harness import run_program, wait_until
from harness.group import Group
from harness.wire import fetch


def nameless_certificate(lab):
    """With authentication on, etcd's gateway refuses a client certificate that has a common name."""
    cert, key = lab.directory / "nameless.crt", lab.directory / "nameless.key"
    make = "openssl req -x509 -newkey ed25519 -nodes -subj /O=Tidewater -addext subjectAltName=IP:127.0.0.1"
    run_program(*make.split(), "-out", cert, "-keyout", key)
    return cert, key


def test_a_takeover_with_certificates_and_passwords_everywhere(lab):
    cert, key = nameless_certificate(lab)
    context = ssl.create_default_context(cafile=cert)
    context.load_cert_chain(cert, key)
    options = ["--cert-file", cert, "--key-file", key, "--client-cert-auth", "--trusted-ca-file", cert]
    etcd = lab.etcd(options=options, tls_context=context)
    post = etcd.servers[0].post
    for name in "root", "north":
        post("auth/user/add", name=name, password="s3cret")
        post("auth/role/add", name=name)
        post("auth/user/grant", user=name, role=name)
    own_key = base64.b64encode(b"/tidemark/north").decode()
    post("auth/role/grant", name="north", perm={"permType": "READWRITE", "key": own_key})
    post("auth/enable")

    password = lab.directory / "password"
    password.write_text("s3cret\n")
    options = ["--etcd-ca", cert, "--etcd-cert", cert, "--etcd-key", key, "--etcd-user", "north"]
    options += [
        "--etcd-password-file",
        password,
        "--password-file",
        password,
        "--tls-cert",
        cert,
        "--tls-key",
        key,
    ]
    group = Group(lab, etcd, options, {"password": "s3cret", "ssl": True, "ssl_ca_certs": cert})
    first = group.found(lab.primary(name="m1", start=False))
    for name in "m2", "m3":
        group.join(name)
    group.wait_whole()
    first.put({"a": "1"})
    first.kill()
    primary, standby = group.primary(), group.standbys()[0]
    assert primary.read("a") == b"1"

    wait_until(lambda: standby.info()["group_primary"] == primary.address)
    commit = {"operations": [{"op": "del", "key": "a"}]}
    assert fetch(standby, "/v1/commit", body=commit, tls=context).status == 401
    answer = fetch(
        standby, "/v1/commit", body=commit, headers={"Authorization": "Bearer s3cret"}, tls=context
    )
    assert answer.headers["Location"] == f"https://{primary.http_address}/v1/commit"
    lab.run("switchover", standby.address, "--tls-ca", cert, expect=5)
    lab.run("switchover", standby.address, "--tls-ca", cert, "--password-file", password)
    assert group.primary() is standby


def test_clients_are_sent_to_the_advertised_addresses(lab):
    group = lab.group("--advertise-client", "hq1.example:7000", "--advertise-http", "[::1]:8000", size=0)
    member = group.found(lab.primary(name="m1", start=False))
    group.join("m2")
    assert group.primary() is member
    assert member.call("SENTINEL", "GET-MASTER-ADDR-BY-NAME", group.NAME) == [b"hq1.example", b"7000"]
    assert member.status()["members"][0]["http_address"] == "[::1]:8000"


def test_a_running_standby_is_taken_out(lab, group):
    primary, leaver = group.primary(), group.standbys()[0]
    assert "switchover" in lab.run("group", "remove", primary.name, primary.address, expect=2).stderr
    lab.run("group", "remove", leaver.name, primary.address)
    group.members.remove(leaver)
    wait_until(lambda: "removed" in leaver.info()["state_reason"], "it to say so")
    leaver.stop()
    lab.run("group", "dissolve", leaver.directory, "--state-dir", leaver.state_dir, expect=6)
    group.wait_whole()
    primary.put({"a": "1"})
