"""A reload keeps the certificate that works, and a wrong clock costs nothing lasting."""

import re
import shutil
import signal
import ssl
import time

import pytest
from harness import run_program, wait_until
from harness.wire import Wire, fetch

pytestmark = pytest.mark.sanitized
DAY = 86_400
PRELOAD = "LD_PRELOAD=/usr/$LIB/faketime/libfaketime.so.1"


class Site:
    """A node whose certificate comes from an intermediate authority."""

    def __init__(self, lab, age="-1d"):
        self.folder = lab.directory
        self.issue("root", None, "-100d", 999)
        self.issue("middle", "root", "-100d", 999)
        self.install(self.issue("first", "middle", age), "middle")
        self.node = lab.primary(
            "--tls-cert", self.folder / "chain", "--tls-key", self.folder / "key", http=True
        )
        self.tls = ssl.create_default_context(cafile=self.folder / "root")

    def issue(self, name, issuer, age="-1d", days=30, *more):
        words = f"env {PRELOAD} FAKETIME={age} openssl req -x509 -newkey ed25519 -nodes -days {days}".split()
        words += ["-subj", f"/CN={name}", "-addext", "subjectAltName=IP:127.0.0.1", *more]
        if issuer:
            words += ["-CA", self.folder / issuer, "-CAkey", self.folder / f"{issuer}.key"]
        run_program(*words, "-out", self.folder / name, "-keyout", self.folder / f"{name}.key")
        return name

    def install(self, *names):
        (self.folder / "chain").write_text("".join((self.folder / name).read_text() for name in names))
        shutil.copy(self.folder / f"{names[0]}.key", self.folder / "key")

    def reload(self):
        before = len(self.node.log())
        self.node.process.send_signal(signal.SIGHUP)
        wait_until(lambda: re.search("(cannot reload|reloaded the).*\n", self.node.log()[before:]))
        return self.node.log()[before:]

    def shown(self):
        return Wire(self.node.address, self.tls).socket.getpeercert()["subject"][0][0][1]

    def days_left(self):
        metrics = fetch(self.node, "/metrics", tls=self.tls).body.decode()
        return round(
            (int(re.search(r'expiry_timestamp_seconds{use="clients"} (\d+)', metrics)[1]) - time.time()) / DAY
        )


def test_a_reload_keeps_the_certificate_that_works(lab):
    site = Site(lab)
    lapsed = site.issue("lapsed", "root", "-60d")
    for words, chain in [
        ("expired", [site.issue("old", "middle", "-60d"), "middle"]),
        ("expired", [site.issue("orphan", lapsed), lapsed]),
        ("broken chain", ["orphan", "middle"]),
        (
            "for a server",
            [site.issue("user", "middle", "-1d", 30, "-addext", "extendedKeyUsage=clientAuth"), "middle"],
        ),
    ]:
        site.install(*chain)
        assert words in site.reload()
        assert (site.shown(), site.days_left()) == ("first", 29)
    site.install(site.issue("renewed", "middle", days=90), "middle")
    whole = (lab.directory / "chain").read_text()
    (lab.directory / "chain").write_text(whole[:-100])
    assert "nothing was changed" in site.reload()
    (lab.directory / "chain").write_text(whole)
    site.reload()
    assert (site.shown(), site.days_left()) == ("renewed", 89)


def test_a_renewal_without_its_intermediate_is_sent_with_the_last_one_s(lab):
    site = Site(lab)
    for name in "alone", "again":
        site.install(site.issue(name, "middle"))
        assert "lacks an intermediate" in site.reload()
        assert site.shown() == name


@pytest.mark.parametrize("issuers", [[], ["issuing"], ["issuing", "new-root"]])
def test_a_renewal_may_drop_a_cross_signed_root(lab, issuers):
    site = Site(lab)
    site.issue("new-root", None)
    site.issue("issuing", "new-root")
    root, new_root = lab.directory / "root", lab.directory / "new-root"
    signer = ["-CA", root, "-CAkey", f"{root}.key", "-key", f"{new_root}.key", "-subj", "/CN=new-root"]
    run_program("openssl", "req", "-x509", *signer, "-out", lab.directory / "cross")
    issuer = issuers[0] if issuers else "new-root"
    site.install(site.issue("long", issuer), *issuers[:1], "cross")
    site.reload()
    assert site.shown() == "long"
    site.tls = ssl.create_default_context(cafile=new_root)
    site.install(site.issue("short", issuer), *issuers)
    assert ("lacks an intermediate" in site.reload()) == ("new-root" not in issuers)
    assert site.shown() == "short"


def test_one_that_is_not_valid_yet_is_taken_once_it_is(lab):
    site = Site(lab)
    site.install(site.issue("tomorrow", "middle", "+1d"), "middle")
    assert "not valid until" in site.reload()
    assert site.shown() == "first"
    site.install(site.issue("soon", "middle", "+2"), "middle")
    site.reload()
    wait_until(lambda: site.shown() == "soon")


@pytest.mark.parametrize("age", ["-60d", "+60d"])
def test_dates_keep_no_node_down_and_both_ends_name_their_clocks(lab, age):
    site = Site(lab, age)
    wait_until(lambda: "this machine's clock" in site.node.log())
    said = lab.run("status", site.node.address, "--tls-ca", lab.directory / "root", expect=1).stderr
    assert "this machine's clock" in said
    assert "reloaded the" in site.reload(), "so that passwords can still be changed"
