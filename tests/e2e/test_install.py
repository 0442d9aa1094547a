"""What `make install` and `make package` give, used away from the checkout."""

import gzip
import os
import re
import shutil
import socket
import subprocess

import pytest

from harness import BINARY, ROOT, free_address, run_program

BUILD = BINARY.parent
# So that the package is made once.
pytestmark = pytest.mark.xdist_group("install")


@pytest.fixture(scope="module")
def booking(tmp_path_factory):
    scratch = tmp_path_factory.mktemp("example")
    run_program("cmake", "--install", BUILD, "--prefix", scratch / "prefix")
    shutil.copytree(ROOT / "examples" / "library", scratch / "source")
    run_program("cmake", "-S", scratch / "source", "-B", scratch, f"-DCMAKE_PREFIX_PATH={scratch / 'prefix'}")
    run_program("cmake", "--build", scratch)
    return scratch / "booking"


@pytest.fixture(scope="module")
def package(tmp_path_factory):
    scratch = tmp_path_factory.mktemp("package")
    run_program("cpack", "--config", BUILD / "CPackConfig.cmake", "-B", scratch)
    (deb,) = scratch.glob("tidemark_*.deb")
    run_program("dpkg-deb", "--raw-extract", deb, scratch / "root")
    return scratch / "root"


def test_the_library_example_builds_against_an_install(booking, tmp_path):
    run_program(booking, tmp_path / "db", "7", "Acme")
    assert "taken" in run_program(booking, tmp_path / "db", "7", "Borealis", expect=1)
    assert run_program(booking, tmp_path / "db", "8", "Borealis").endswith("slot/7 Acme\nslot/8 Borealis\n")


def test_the_library_and_nodes_refuse_each_other_s_directories(booking, lab, primary, follower):
    follower.wait_version(primary.put({"a": "b"}))
    for node in (follower, primary):
        node.kill()
        assert "a primary or a follower" in run_program(booking, node.directory, "7", "Acme", expect=1)
        assert "is sound" in lab.run_on(node, "verify").stdout

    node = lab.follower(primary, start=False)
    run_program(booking, node.directory, "7", "Acme")
    lab.refusal_to_start(node)
    assert "slot/7 Acme" in run_program(booking, node.directory, "8", "Borealis")


def test_the_package_names_its_dependencies_and_configuration(package):
    assert re.search(r"^Depends: .*libssl3", (package / "DEBIAN/control").read_text(), re.MULTILINE)
    for tool in "python3-redis", "python3-psycopg2":
        assert re.search(f"^Suggests: .*{tool}", (package / "DEBIAN/control").read_text(), re.MULTILINE)
    for path in (package / "DEBIAN/conffiles").read_text().split():
        assert (package / path.lstrip("/")).is_file()


OPTIONS = "etc/tidemark/primary.toml"
OVERRIDE = "etc/systemd/system/tidemark-primary.service.d/override.conf"


@pytest.mark.parametrize(
    "files, culprit",
    [
        ({}, None),
        ({OPTIONS: "sync-followers = 0"}, None),
        ({OPTIONS: "# sync-followers = 1", OVERRIDE: "; ExecStart=tidemark --sync-followers 1"}, None),
        ({OPTIONS: 'dir = "/srv"\n  sync_followers = 1 # the standby'}, OPTIONS),
        ({OVERRIDE: "ExecStart=tidemark primary /srv \\\n  --sync-followers=1"}, OVERRIDE),
        ({OVERRIDE: "ExecStart=tidemark primary --config /opt/a", "opt/a": "sync-followers = 2"}, "opt/a"),
        ({OVERRIDE: "EnvironmentFile=-/opt/a", "opt/a": "MORE=--sync-followers 1"}, "opt/a"),
    ],
)
def test_the_package_does_not_replace_a_primary_that_waits_for_followers(package, tmp_path, files, culprit):
    for name, text in files.items():
        (tmp_path / name).parent.mkdir(parents=True)
        (tmp_path / name).write_text(text + "\n")
    settings = os.environ | {"DPKG_ROOT": tmp_path}
    said = run_program(
        package / "DEBIAN/preinst", "upgrade", "0.3.0", env=settings, expect=int(bool(culprit))
    )
    assert (f"{tmp_path / culprit}:" in said and "members = " in said) if culprit else said == ""


def test_the_package_holds_what_its_manual_links_to(package):
    manual = package / "usr/share/doc/tidemark"
    links = {
        (page.parent / target).resolve()
        for page in [manual / "README.md", *manual.glob("docs/**/*.md")]
        for target in re.findall(r"\]\(([^)#:]+)[#)]", page.read_text())
    }
    assert manual / "examples/prometheus/alerts.yml" in links
    assert [link for link in links if not link.exists()] == []
    assert not list(manual.rglob("node_modules")) and not (manual / "journal").exists()


def test_the_man_page_has_the_help_of_each_command(package):
    page = package / "usr/share/man/man1/tidemark.1.gz"
    escapes = {"&": "", "-": "-", "e": "\\", "(aq": "'", "(ga": "`"}
    shown = re.sub(
        r"\\(\(..|.)", lambda found: escapes[found[1]], gzip.decompress(page.read_bytes()).decode()
    )
    for command in [], ["primary"], ["give-up"], ["token", "issue"]:
        assert run_program(BINARY, *command, "--help").strip() in shown
    assert str(ROOT) not in shown


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
def test_systemd_is_reloaded_once_the_units_are_gone(package, tmp_path):
    """With a /run of its own, and programs that only say how they were called."""
    for program in "systemctl", "ldconfig":
        (tmp_path / program).write_text(f'#!/bin/sh\necho {program} "$@"\n')
        (tmp_path / program).chmod(0o755)
    script = 'mount -t tmpfs none /run && mkdir -p /run/systemd/system && PATH=$0 "$@"'
    words = ["unshare", "--mount", "sh", "-c", script, tmp_path, package / "DEBIAN/postrm"]
    assert "systemctl daemon-reload" in run_program(*words, "remove")
    assert run_program(*words, "upgrade") == ""


def test_find_package_refuses_a_request_for_another_minor_version(package, tmp_path):
    major, minor = map(int, re.search(r"(\d+)\.(\d+)", run_program(BINARY, "--version")).groups())
    for asked in minor - 1, minor, minor + 1:
        lines = ["cmake_minimum_required(VERSION 3.16)", "project(Asks NONE)"]
        lines.append(f"find_package(Tidemark {major}.{asked} REQUIRED)")
        (tmp_path / "CMakeLists.txt").write_text("\n".join(lines))
        words = ["-S", tmp_path, "-B", tmp_path / str(asked), f"-DCMAKE_PREFIX_PATH={package / 'usr'}"]
        run_program("cmake", *words, expect=int(asked != minor))


def test_the_units_commands_run_a_fleet(package, lab):
    """Each unit's command line and option file, with / moved to the unpacked package."""
    lab.run("init", package / "srv/tidemark/primary", "--state-dir", package / "var/lib/tidemark")
    shutil.copy(package / "srv/tidemark/primary/join.token", package / "etc/tidemark/follower.token")
    moves = {f"127.0.0.1:{port}": free_address() for port in (7379, 7380, 7381)}
    moves |= {folder: f"{package}{folder}" for folder in ("/usr/bin/", "/srv/", "/etc/")}

    def moved(path):
        return re.sub("|".join(moves), lambda match: moves[match[0]], path.read_text())

    processes = []
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as systemd:
        systemd.bind(str(lab.directory / "notify"))
        systemd.settimeout(60)
        try:
            for role in ("primary", "follower"):
                options = package / f"etc/tidemark/{role}.toml"
                options.write_text(moved(options))
                unit = dict(
                    re.findall(
                        r"^(\w+)=(.*)",
                        moved(package / f"usr/lib/systemd/system/tidemark-{role}.service"),
                        re.MULTILINE,
                    )
                )
                environment = {
                    "STATE_DIRECTORY": package / "var/lib" / unit["StateDirectory"],
                    "NOTIFY_SOCKET": systemd.getsockname(),
                }
                processes.append(subprocess.Popen(unit["ExecStart"].split(), env=environment, cwd="/"))
                assert systemd.recv(100) == b"READY=1"
            version = run_program(
                "redis-cli", "-u", f"redis://{moves['127.0.0.1:7379']}", "COMMIT", "PUT", "a", "b"
            ).strip()
            read = run_program(
                "redis-cli",
                "-u",
                f"redis://{moves['127.0.0.1:7381']}",
                input=f"WAITVERSION {version} 30000\nREAD a\n".encode(),
            )
            assert read.split()[-1] == "b"
        finally:
            for process in processes:
                process.terminate()
            assert [process.wait() for process in processes] == [0] * len(processes)


def test_the_packaged_program_runs_the_main_job(package, tmp_path):
    assert "in step" in run_program(
        package / "usr/bin/tidemark", "bench", "demo", cwd=tmp_path, env=os.environ | {"TMPDIR": tmp_path}
    )
