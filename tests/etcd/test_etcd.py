"""The coordinator against real etcd servers."""

import base64
import http.server
import json
import shutil
import signal
import ssl
import subprocess
import threading
import time
from contextlib import ExitStack

import pytest

from harness import BINARY, free_address, wait_until

pytestmark = pytest.mark.sanitized


@pytest.fixture
def probe():
    """Starts a coordinator, and returns a function that has it carry out one command."""
    processes = []

    def start(urls, ca="", cert="", key="", user="", password=""):
        words = [BINARY.with_name("etcd_probe"), ca, cert, key, user, password, *urls.split(",")]
        process = subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        processes.append(stack.enter_context(process))

        def ask(command):
            print(command, file=process.stdin, flush=True)
            return process.stdout.readline().strip()

        return ask

    with ExitStack() as stack:
        yield start
    assert [process.returncode for process in processes] == [0] * len(processes)


def answered(ask, command):
    """A busy machine can keep etcd from answering in time."""
    return wait_until(lambda: "no answer in time" not in (line := ask(command)) and line, command)


def encoded(text):
    return base64.b64encode(text.encode()).decode()


def test_a_value_is_swapped_only_at_its_revision(lab, probe):
    etcd = lab.etcd()
    ask = probe(etcd.urls)
    assert answered(ask, "read") == "0"
    assert answered(ask, "swap 7 early") == "false"
    assert answered(ask, "swap 0 first") == "true"
    assert answered(ask, "swap 0 rival") == "false"
    assert answered(ask, "swap 0 first") == "true", "a second copy of the request that won"
    assert answered(ask, "read") == "2 first"
    long = "é" * 20_000
    assert answered(ask, f"swap 2 {long}") == "true"
    assert answered(ask, "read") == f"3 {long}"
    etcd.servers[0].post("kv/deleterange", key=encoded("/tidemark/probe"))
    assert answered(ask, "swap 3 late") == "false"
    assert answered(ask, "read") == "0"


def test_a_dead_or_frozen_server_is_passed_over(lab, probe):
    etcd = lab.etcd(3)
    leader = etcd.leader()
    others = [server for server in etcd.servers if server is not leader]
    ask = probe(",".join([f"http://{free_address()}", leader.url, *(server.url for server in others)]))
    assert answered(ask, "swap 0 first") == "true"
    leader.process.send_signal(signal.SIGSTOP)
    assert answered(ask, "swap 2 second") == "true"
    assert answered(ask, "read") == "3 second"

    others[0].kill()
    said = ask("read")
    assert f"{leader.url}: no answer in time" in said and f"{others[0].url}: cannot connect" in said


@pytest.fixture
def slow_etcd():
    """A stand-in that takes its time over each request, keeps a list of them, and has no room for a write."""

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            self.rfile.read(int(self.headers["Content-Length"]))
            server.asked.append(self.path.rpartition("/")[2])
            time.sleep(1.2)
            status = 429 if self.path.endswith("txn") else 200
            body = json.dumps({"header": {}, "token": "t", "message": "database space exceeded"}).encode()
            self.wfile.write(b"HTTP/1.1 %d X\r\nContent-Length: %d\r\n\r\n%b" % (status, len(body), body))

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        server.asked = []
        threading.Thread(target=server.serve_forever).start()
        yield server
        server.shutdown()


def test_nothing_slow_is_given_up_or_sent_twice(probe, slow_etcd):
    ask = probe("http://%s:%d" % slow_etcd.server_address, user="fleet", password="s3cret")
    assert "database space exceeded" in ask("swap 0 first")
    assert ask("read") == "0"
    assert slow_etcd.asked == ["authenticate", "txn", "range"]


def test_a_write_at_no_revision_needs_the_right_and_adds_no_history(lab, probe):
    etcd = etcd_with_users(lab)
    post, rehearsal = etcd.servers[0].post, f"swap {2**63 - 1} record"
    root = post("auth/authenticate", name="root", password="s3cret")["token"]
    ask = probe(etcd.urls, user="fleet", password="s3cret")
    assert answered(ask, rehearsal) == "false"
    assert post("kv/range", root, key=encoded("any"))["header"]["revision"] == "1"
    keys = {"permType": "READ", "key": encoded("/tidemark/"), "range_end": encoded("/tidemark0")}
    post("auth/role/grant", root, name="fleet", perm=keys)
    assert answered(ask, "read") == "0" and "permission denied" in answered(ask, rehearsal)


def test_a_server_that_is_no_etcd_is_named(lab, probe):
    node = lab.primary(http=True)
    assert "error" in answered(probe(f"http://{node.address}"), "read")
    assert "HTTP 405" in answered(probe(f"http://{node.http_address}"), "read")


def test_both_ends_show_certificates(lab, probe):
    (cert, key), (other_cert, other_key) = lab.certificate("etcd"), lab.certificate("other")
    context = ssl.create_default_context(cafile=cert)
    context.load_cert_chain(cert, key)
    options = ["--cert-file", cert, "--key-file", key, "--client-cert-auth", "--trusted-ca-file", cert]
    etcd = lab.etcd(options=options, tls_context=context)
    assert answered(probe(etcd.urls, cert, cert, key), "swap 0 first") == "true"
    assert "certificate verify failed" in answered(probe(etcd.urls, other_cert, cert, key), "read")
    assert "certificate" in answered(probe(etcd.urls, cert), "read")
    assert "certificate" in answered(probe(etcd.urls, cert, other_cert, other_key), "read")
    assert "https" in answered(probe(etcd.urls.replace("https", "http")), "read")


def test_a_key_with_a_passphrase_is_refused_without_asking_for_it(lab, probe, slow_etcd):
    cert, key = lab.certificate("etcd")
    locked = lab.directory / "locked.key"
    subprocess.run(
        ["openssl", "pkey", "-in", key, "-aes128", "-passout", "pass:s3cret", "-out", locked], check=True
    )
    assert "cannot use" in probe("https://%s:%d" % slow_etcd.server_address, cert, cert, locked)("read")


def etcd_with_users(lab, *options):
    etcd = lab.etcd(options=["--bcrypt-cost", "4", *options])
    post = etcd.servers[0].post
    for name in "root", "fleet":
        post("auth/user/add", name=name, password="s3cret")
        post("auth/role/add", name=name)
        post("auth/user/grant", user=name, role=name)
    keys = {"permType": "READWRITE", "key": encoded("/tidemark/"), "range_end": encoded("/tidemark0")}
    post("auth/role/grant", name="fleet", perm=keys)
    post("auth/enable")
    return etcd


def test_a_user_logs_in_again_when_its_token_lapses(lab, probe):
    etcd = etcd_with_users(lab)
    post = etcd.servers[0].post
    ask = probe(etcd.urls, user="fleet", password="s3cret")
    assert answered(ask, "swap 0 first") == "true"
    root, own = (
        post("auth/authenticate", name=name, password="s3cret")["token"] for name in ("root", "fleet")
    )
    post("auth/user/changepw", root, name="fleet", password="s3cret")
    with pytest.raises(OSError, match="401"):
        post("kv/range", own, key=encoded("/tidemark/probe"))
    assert answered(ask, "swap 2 second") == "true"
    etcd.kill()
    etcd.start()
    assert answered(ask, "read") == "3 second"
    assert "authentication failed" in answered(probe(etcd.urls, user="fleet", password="wrong"), "read")
    assert "user name is empty" in answered(probe(etcd.urls), "read")


def test_a_user_logs_in_again_when_etcd_comes_back_from_a_backup(lab, probe):
    """etcd holds a request back until its log is as long as when it gave the token."""
    etcd = etcd_with_users(lab)
    server = etcd.servers[0]
    backup = server.directory.with_name("backup")
    etcd.kill()
    shutil.copytree(server.directory, backup)
    etcd.start()
    for _ in range(20):
        server.post("auth/authenticate", name="root", password="s3cret")
    ask = probe(etcd.urls, user="fleet", password="s3cret")
    assert answered(ask, "swap 0 first") == "true"

    etcd.kill()
    shutil.rmtree(server.directory)
    backup.rename(server.directory)
    etcd.start()
    assert answered(ask, "read") == "0"


def test_a_signed_token_is_renewed_after_a_change_to_any_user(lab, probe):
    secret = lab.directory / "secret"
    secret.write_text("only for this test")
    etcd = etcd_with_users(lab, "--auth-token", f"jwt,priv-key={secret},sign-method=HS256")
    post = etcd.servers[0].post
    ask = probe(etcd.urls, user="fleet", password="s3cret")
    assert answered(ask, "swap 0 first") == "true"
    root = post("auth/authenticate", name="root", password="s3cret")["token"]
    post("auth/user/add", root, name="other", password="s3cret")
    assert answered(ask, "read") == "2 first"
