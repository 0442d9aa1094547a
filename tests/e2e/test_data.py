"""import and export."""

import base64
import csv
import io
import json
import random
import socket
import subprocess
import sys
import time

import pytest
import redis

from harness import BINARY, free_address, records, wait_until

AWKWARD = {
    b"plain": b"text",
    b"empty": b"",
    b"\xff\x00binary": bytes(range(256)),
    "caf\u00e9 \U0001f6a2".encode(): b'quote " comma , semicolon ; tab \t line\r\nend\\ \x01',
    b" padded ": b" padded ",
    b" ": b" ",
    b"=1+1": b"@SUM(A1)",
    b"zero": b"a\x00b",
    "\ufeffkey".encode(): b"value",
    b"key": b"value",
    b"negative": b"-5",
    b"k" * 1024: b"v" * (2 << 20),
}


def decoded(rows):
    def field(row, name):
        return base64.b64decode(row[name + "_base64"]) if row.get(name + "_base64") else row[name].encode()

    return {field(row, "key"): field(row, "value") for row in rows}


def parse(content, format):
    if format == "jsonl":
        return [json.loads(line) for line in content.splitlines()]
    csv.field_size_limit(1 << 30)
    return list(csv.DictReader(io.StringIO(content.decode(), newline="")))


def as_lines(pairs):
    return "".join(
        json.dumps({"key": key.decode(), "value": value.decode()}) + "\n" for key, value in pairs.items()
    )


@pytest.mark.sanitized
@pytest.mark.parametrize("format", ["jsonl", "csv"])
def test_an_export_imports_to_the_same_bytes(lab, primary, format):
    expected = AWKWARD | records(25_000, value_bytes=10)
    primary.put(expected)
    exported = lab.run("export", primary.address, "--format", format, text=False).stdout
    assert decoded(parse(exported, format)) == expected

    (lab.directory / f"all.{format}").write_bytes(exported)
    other = lab.primary(name="other")
    assert f"Imported {len(expected)} records" in lab.run("import", other.address, f"all.{format}").stderr
    assert other.contents() == expected


def test_no_cell_of_a_csv_export_is_a_formula(lab, primary):
    primary.put({"=a": "+cmd|x", "b": "\t=1", "c": "-1+2", "d": "-5"})
    rows = parse(lab.run("export", primary.address, "--format", "csv", text=False).stdout, "csv")
    assert [(row["key"], row["value"]) for row in rows] == [("", ""), ("b", ""), ("c", ""), ("d", "-5")]


def test_no_base64_cell_of_a_csv_export_is_a_formula(lab, primary):
    expected = {bytes([first, 0, 1]): bytes([first, 0, 2]) for first in range(256)} | {b"'+a": b"'+b"}
    primary.put(expected)
    lab.run("export", primary.address, "all.csv")
    rows = parse((lab.directory / "all.csv").read_bytes(), "csv")
    assert not [cell for row in rows for cell in row.values() if cell.startswith("+")]
    assert decoded(rows) == expected
    primary.call("COMMIT", "DELRANGE", "", "")
    lab.run("import", primary.address, "all.csv")
    assert primary.contents() == expected


def test_an_export_takes_a_range(lab, primary):
    primary.put({"a": "1", "b": "2", "c": "3"})
    lab.run("export", primary.address, "--start", "b", "--end", "c", "--output", "part.csv")
    assert decoded(parse((lab.directory / "part.csv").read_bytes(), "csv")) == {b"b": b"2"}


SAVED_FORMS = {
    "bom.csv": b'\xef\xbb\xbf"key","value"\r\na,1\r\nb,"x,y"\r\n',
    "semicolons.CSV": b"Key;VALUE\n\na;1\n;\nb;x,y",
    "tabs.tsv": b"value\tkey\n1\ta\nx,y\tb\n",
    "excel.csv": b"sep=;\r\nkey;value;\r\na;1;\r\nb;x,y;\r\n",
    "late.csv": b'\r\n ; \r\n"a; b";key;value\r\nkey,value;a;1\r\n \r\n;b;x,y',
    "joined.jsonl": b'{"key":"a","value":1,"n":-1e999}\n\xef\xbb\xbf{"key":"b","value":"x,y"}',
    "mac.csv": b'key,value\ra,1\rb,"x,y"\r',
    "padded.csv": b'key, value\na, 1\nb, "x,y"\n',
    "extra.csv": b'id,key,value\n1,a,0\n2,a,1\n3,b,"x,y"\n',
    "bom.jsonl": b'\xef\xbb\xbf{"key":"a","value":1}\r\n\r\n{"Value": "x,y", "Key": "b", "note": []}',
}


def test_files_as_people_save_them_read_like_clean_ones(lab, primary):
    for name, content in SAVED_FORMS.items():
        primary.call("COMMIT", "DELRANGE", "", "")
        (lab.directory / name).write_bytes(content)
        lab.run("import", primary.address, name)
        assert primary.contents() == {b"a": b"1", b"b": b"x,y"}, name


@pytest.mark.sanitized
@pytest.mark.parametrize("line_end", ["\r\n", "\n"])
def test_a_long_csv_file_is_cut_only_between_rows(lab, primary, line_end):
    source = random.Random(1)
    rows = {f"{number}": "".join(source.choices('a",\n', k=source.randrange(60))) for number in range(90_000)}
    text = io.StringIO()
    csv.writer(text, lineterminator=line_end).writerows([("key", "value"), *rows.items(), ("bad",)])
    done = lab.run("import", primary.address, "-", "--format", "csv", input=text.getvalue(), expect=2)
    assert f"line {text.getvalue().count(line_end[-1])}: the row has 1" in done.stderr
    assert primary.contents() == {key.encode(): value.encode() for key, value in rows.items()}


def test_json_that_is_not_a_string_is_stored_as_written(lab, primary):
    lines = '{"key": 7, "value": 1.10 }\n{"value": {"a": [1e3, "}"]}, "key": "doc"}\n'
    lab.run("import", primary.address, "-", input=lines)
    assert primary.contents() == {b"7": b"1.10", b"doc": b'{"a": [1e3, "}"]}'}


GOOD_LINE = b'{"key":"a","value":"1"}\n'
BAD_FILES = [
    ("csv", b"name,city\n", "line 1: the first row must be a header"),
    ("csv", b"key,value,KEY\n", "line 1: two columns"),
    ("csv", "key,value\n".encode("utf-16"), "line 1: this is UTF-16"),
    ("csv", b"key,value\na,caf\xe9\n", "line 2: this is not UTF-8"),
    ("csv", b'key,value\r\na,"1\r\n2"\r\n\r\nb,1,5\r\n', "line 5: the row has 3 fields"),
    ("csv", b"key,value\na\n", "line 2: the row has 1 field"),
    ("csv", b'key,value\na,5" pipe\n', "line 2: a quote"),
    ("csv", b'key,value\na,"open\nb,2\n', "line 2: a closing quote"),
    ("csv", b"key,value\nValue,Key\n", "line 2: this repeats the header"),
    ("csv", b"key,value\n\xef\xbb\xbfkey,value,note\n", "line 2: this repeats the header"),
    ("csv", b'key,value\n\xef\xbb\xbf"key","value"\n', "line 2: another file begins"),
    *(
        ("jsonl", b'{"key":"b","value":[1e999,%s]}' % bad, "line 1: each line must be one object")
        for bad in (b"01", b"1.", b"-", b"1e", b"+1", b"--1", b"1-1", b"1.1.1", b"1x", b".5")
    ),
    ("jsonl", b'{"key":"b","value":%s}' % (b"[" * 1100 + b"]" * 1100), "line 1: the JSON is nested"),
    ("csv", b"key,value\n,1\n", "line 2: the key has 0 bytes"),
    ("jsonl", GOOD_LINE + b'{"key":"b","val', "line 2: each line must be one object"),
    ("jsonl", b"[\n" + GOOD_LINE, "line 1: this is a JSON array"),
    ("jsonl", GOOD_LINE.replace(b"\n", b"\r") * 2, "line 1: lines end in CR alone"),
    ("csv", b"", "line 1: the file is empty"),
    ("jsonl", b'{"key":"b","value":null}', "line 1: there is no value"),
    ("jsonl", b'{"key":"b","key":"c","value":""}', "line 1: key is given twice"),
    ("jsonl", b'{"key":"b","value":"x","value_base64":"eA=="}', "line 1: both value and"),
    ("jsonl", b'{"key":"b","value_base64":"e=A="}', "line 1: value_base64 is not"),
    (
        "jsonl",
        b'{"key":"b","value":"%s"}' % (b"v" * ((16 << 20) + 1)),
        "line 1: the value has 16777217 bytes",
    ),
    ("jsonl", b"\x1f\x8b\x08", "line 1: this is compressed"),
]


@pytest.mark.sanitized
def test_a_bad_file_names_the_line_and_the_cause(lab, primary):
    for format, content, cause in BAD_FILES:
        done = lab.run(
            "import", primary.address, "-", "--format", format, input=content, text=False, expect=2
        )
        assert cause in done.stderr.decode()
    assert list(primary.contents()) == [b"a"]


def test_an_import_needs_the_primary(lab, follower):
    assert "primary" in lab.run("import", follower.address, "-", input=GOOD_LINE.decode(), expect=6).stderr


def test_an_import_resumes_after_a_bad_line(lab, primary):
    file = lab.directory / "data.jsonl"
    file.write_text(as_lines(records(5000)) + "oops\n" + as_lines({b"last": b"1"}))
    assert "first 5000 records are in" in lab.run("import", primary.address, file, expect=2).stderr
    assert primary.contents() == records(5000)

    file.write_text(as_lines(records(5000, seed=2)))
    assert "no longer begins" in lab.run("import", primary.address, file, "--resume", expect=2).stderr

    changed = {next(iter(records(1))): b"changed since"}
    primary.put(changed)
    file.write_text(as_lines(records(5000) | {b"last": b"1"}))
    assert "Imported 1 record" in lab.run("import", primary.address, file, "--resume").stderr
    assert primary.contents() == records(5000) | changed | {b"last": b"1"}


def test_an_import_resumes_after_the_primary_is_killed(lab, primary):
    expected = records(30_000)
    lines = as_lines(expected).encode()
    command = [BINARY, "import", primary.address, "-"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stderr=subprocess.PIPE) as importer:
        importer.stdin.write(lines[: len(lines) // 2])
        wait_until(lambda: primary.read(next(iter(expected))))
        primary.kill()
        importer.communicate(lines[len(lines) // 2 :])
    assert importer.returncode == 1
    lab.run("import", primary.start().address, "-", "--resume", input=lines, text=False)
    assert primary.contents() == expected


def shuffled_with_repeats(count):
    """Lines in random key order, some with large values, and what they add up to."""
    source = random.Random(1)
    rows = [
        (
            b"%0*d" % (source.choice([1, 26]), source.randrange(count // 4)),
            b"%d," % number * (20_000 if number % 999 == 0 else 20),
        )
        for number in range(count)
    ]
    return [as_lines({key: value}) for key, value in rows], dict(rows)


@pytest.mark.sanitized
@pytest.mark.parametrize("options", ["", "--sort-mb 1", "--no-sort"])
def test_the_last_of_a_repeated_key_wins(lab, primary, options):
    lines, expected = shuffled_with_repeats(20_000)
    (lab.directory / "temp").mkdir()
    lab.run("import", primary.address, "-", "--temp-dir", "temp", *options.split(), input="".join(lines))
    assert primary.contents() == expected
    assert not list((lab.directory / "temp").iterdir())


def test_sorting_says_what_to_do_without_room(lab, primary):
    lines, _ = shuffled_with_repeats(20_000)
    done = lab.run(
        "import",
        primary.address,
        "-",
        "--sort-mb",
        "1",
        input="".join(lines),
        file_size_limit=500_000,
        expect=4,
    )
    assert "--no-sort" in done.stderr


def test_a_sorted_import_resumes_after_the_primary_ran_out_of_room(lab, primary):
    lines, expected = shuffled_with_repeats(100_000)
    primary.limit_files_to(3_000_000)
    assert (
        "some of the others" in lab.run("import", primary.address, "-", input="".join(lines), expect=4).stderr
    )
    primary.limit_files_to(None)
    primary.wait_state("serving")

    changed = "".join(lines[:-1]) + as_lines({b"other": b"line"})
    assert (
        "no longer begins"
        in lab.run("import", primary.address, "-", "--resume", input=changed, expect=2).stderr
    )

    first, second = sorted(expected)[:2]
    primary.put({first: b"changed since"})
    lab.run(
        "import", primary.address, "-", "--resume", input="".join(lines) + as_lines({second: b"appended"})
    )
    assert primary.contents() == expected | {first: b"changed since", second: b"appended"}


def test_an_import_does_not_resume_over_a_restore(lab, primary):
    lab.run("backup", primary.address, "empty.backup")
    lab.run("import", primary.address, "-", input=as_lines(records(10)))
    primary.stop()
    lab.run_on(primary, "restore", "--from", "empty.backup", "--force")
    done = lab.run("import", primary.start().address, "-", "--resume", input=as_lines(records(10)), expect=2)
    assert "without --resume" in done.stderr


def test_a_blocked_export_outlasts_its_pin_and_is_one_version(lab, primary):
    expected = records(40_000)
    primary.put(expected)
    with subprocess.Popen(
        [BINARY, "export", primary.address, "--pin", "2s"], stdout=subprocess.PIPE
    ) as exporter:
        first = exporter.stdout.readline()
        primary.put(records(40_000, seed=2))
        time.sleep(3)
        assert decoded(parse(first + exporter.stdout.read(), "jsonl")) == expected
    assert exporter.returncode == 0


def test_an_export_resumes_at_its_own_version(lab, primary):
    expected = records(40_000)
    primary.put(expected)
    lab.run("export", primary.address, "--output", "all.csv", file_size_limit=3_000_000, expect=4)
    assert not (lab.directory / "all.csv").exists()
    primary.put(records(40_000, seed=2))
    lab.run("export", primary.address, "--output", "all.csv", "--resume")
    rows = parse((lab.directory / "all.csv").read_bytes(), "csv")
    assert len(rows) == len(expected) and decoded(rows) == expected
    assert not list(lab.directory.glob("all.csv.*"))


@pytest.mark.parametrize("words", [["backup", "-"], ["export"]])
def test_a_late_write_error_on_redirected_output_is_reported(lab, primary, words):
    primary.put({"a": "1"})
    failing_sync = ["strace", "-f", "-o", "/dev/null", "-e", "inject=fdatasync:error=EIO"]
    with open(lab.directory / "output", "wb") as output:
        command = [*failing_sync, BINARY, words[0], primary.address, *words[1:]]
        done = subprocess.run(command, stdout=output, stderr=subprocess.PIPE, text=True, timeout=60)
    assert done.returncode != 0 and "cannot write standard output" in done.stderr


def test_sorted_runs_are_synced_so_that_write_errors_show(lab, primary):
    lines, _ = shuffled_with_repeats(20_000)
    trace = lab.directory / "trace"
    command = ["strace", "-fy", "-o", trace, "-e", "trace=fdatasync", BINARY, "import", primary.address, "-"]
    subprocess.run([*command, "--sort-mb", "1"], input="".join(lines), text=True, check=True, timeout=60)
    assert "tidemark-sort" in trace.read_text()


@pytest.mark.parametrize(
    "options", [[], ["--no-sort"], ["--sort-mb", "4"]], ids=["sorted", "as given", "spilled"]
)
def test_an_import_deletes_the_keys_that_it_is_told_to(lab, primary, options):
    primary.put({"gone": "1", "back": "1"})
    lines = [{"key": "z", "value": "1"}, {"key": "back", "deleted": True}, {"key": "brief", "value": "1"}]
    lines += [{"key": f"filler{i}", "value": "x" * 1000} for i in range(3000)]
    lines += [
        {"key": "gone", "deleted": True},
        {"key": "brief", "deleted": True},
        {"key": "back", "value": ""},
    ]
    lines += [{"key": "flagged", "value": "1", "deleted": True}]
    lab.run("import", primary.address, "-", *options, input="\n".join(map(json.dumps, lines)))
    assert primary.call("READ", "gone", "brief", "back", "flagged")[2] == [None, None, b"", b"1"]


@pytest.mark.sanitized
def test_each_of_several_pipes_resumes(lab, primary):
    parts = [{b"%d/%d" % (part, n): b"v" for n in range(3)} for part in range(3)]
    for part in parts:
        lab.run("import", primary.address, "-", input=as_lines(part) + "oops\n", expect=2)
    for part in parts:
        done = lab.run("import", primary.address, "-", "--resume", input=as_lines(part | {b"last": b"1"}))
        assert "Imported 1 records after the 3" in done.stderr
    other = lab.run("import", primary.address, "-", "--resume", input=as_lines({b"x": b"1"}), expect=2)
    assert "no longer begins" in other.stderr


def test_an_import_does_not_resume_one_that_still_runs(lab, primary):
    expected = records(30_000)
    lines = as_lines(expected)
    with subprocess.Popen(
        [BINARY, "import", primary.address, "-"], stdin=subprocess.PIPE, text=True
    ) as first:
        first.stdin.write(lines)
        wait_until(lambda: primary.read(next(iter(expected))))
        assert (
            "still running"
            in lab.run("import", primary.address, "-", "--resume", input=lines, expect=2).stderr
        )
        lab.run("import", primary.address, "-", input=lines)
    assert first.returncode == 0 and primary.contents() == expected


@pytest.mark.sanitized
@pytest.mark.parametrize("options", [[], ["--resume"]])
def test_the_commits_of_a_killed_import_cannot_follow_the_next(lab, primary, options):
    """A proxy holds its commits back until the next import has ended."""
    expected = records(30_000) | {b"a": b"beside the empty range"}
    lines = as_lines(dict(sorted(expected.items()))).encode()
    host, port = primary.address.split(":")
    with socket.create_server((host, 0)) as proxy, socket.create_connection((host, int(port))) as node:
        command = [BINARY, "import", f"{host}:{proxy.getsockname()[1]}", "data.jsonl"]
        (lab.directory / "data.jsonl").write_bytes(lines)
        with subprocess.Popen(command, cwd=lab.directory) as first, proxy.accept()[0] as link:
            held = b""
            while not (held := link.recv(1 << 20)).count(b"PUT"):
                node.sendall(held)
                link.sendall(node.recv(1 << 20))
            while held.count(b"COMMIT") < 4:
                held += link.recv(1 << 20)
            first.kill()
        lab.run("import", primary.address, "data.jsonl", *options)
        assert primary.contents() == expected
        primary.call("COMMIT", "DELRANGE", "", "")
        node.sendall(held)
        assert node.makefile("rb").readline().startswith(b":" if options else b"-IDREUSED")
    assert primary.contents() == {}


def test_a_full_stderr_stops_neither_import_nor_export(lab, primary):
    line = '{"key":"a","value":"1","note":""}'
    with open("/dev/full", "w") as full:
        subprocess.run([BINARY, "import", primary.address, "-"], input=line.encode(), stderr=full, check=True)
        done = subprocess.run(
            [BINARY, "export", primary.address], stdout=subprocess.PIPE, stderr=full, check=True
        )
    assert done.stdout == b'{"key":"a","value":"1"}\n'


def test_diff_outlasts_the_idle_limit(lab):
    primary = lab.primary("--idle-timeout", "1s")
    lab.run("backup", primary.address, "empty.backup")
    primary.put(records(25_000))
    command = [BINARY, "diff", primary.address, lab.directory / "empty.backup"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as diff:
        time.sleep(4)
        assert diff.stdout.read().count(b"\n") == 25_000
    assert diff.returncode == 0


def test_json_numbers_of_any_size_are_stored_as_written(lab, primary):
    values = ["1" * 30, "-1.5E+999", '{"a\\"1":[0,%s],"b":"\\\\"}' % ("9" * 20), "[" * 1000 + "]" * 1000]
    lines = [f'{{"key":{10**20 + n},"value":{value}}}' for n, value in enumerate(values)]
    lab.run("import", primary.address, "-", input="\n".join(lines))
    assert primary.contents() == {b"%d" % (10**20 + n): value.encode() for n, value in enumerate(values)}


@pytest.mark.parametrize("name", ["all.csv", "all.tsv"])
def test_no_reader_finds_a_formula_in_an_export(lab, primary, name):
    source = random.Random(1)
    texts = [bytes(source.choices(b'a=@; "\t\r\n', k=source.randrange(1, 6))) for _ in range(4000)]
    expected = dict(zip(texts[::2], texts[1::2]))
    primary.put(expected)
    lab.run("export", primary.address, name)
    for separator in ",;\t":
        with open(lab.directory / name, newline="") as file:
            rows = list(csv.reader(file, delimiter=separator))
        assert not [cell for row in rows for cell in row if cell.lstrip().startswith(("=", "@"))]
        assert (len(rows[0]) == 4) == (separator == ("," if name == "all.csv" else "\t"))
    primary.call("COMMIT", "DELRANGE", "", "")
    lab.run("import", primary.address, name)
    assert primary.contents() == expected


def test_a_backup_outlasts_a_pause_of_its_reader(lab):
    primary = lab.primary("--stall-timeout", "1s", "--idle-timeout", "1s")
    for number in range(10):
        primary.put({f"{number}": random.randbytes(4 << 20)})
    with subprocess.Popen([BINARY, "backup", primary.address, "-"], stdout=subprocess.PIPE) as backup:
        time.sleep(5)
        (lab.directory / "backup").write_bytes(backup.stdout.read())
    assert backup.returncode == 0
    lab.run("verify", "backup")


def test_sorting_keeps_to_its_memory_however_many_runs_there_are(lab, primary):
    source = random.Random(1)
    rows = [(source.randrange(300), number) for number in range(6000)]
    with open(lab.directory / "data.jsonl", "w") as file:
        file.writelines(f'{{"key":"{key}","value":"{f"{number:05}" * 20_000}"}}\n' for key, number in rows)
    words = [BINARY, "import", primary.address, lab.directory / "data.jsonl", "--sort-mb", "1"]
    # A child counts its parent's memory at the fork, so a small process starts it.
    measure = "import resource as r, subprocess as s, sys; s.run(sys.argv[1:], check=True); "
    measure += "print(r.getrusage(r.RUSAGE_CHILDREN).ru_maxrss)"
    assert int(subprocess.check_output([sys.executable, "-c", measure, *words])) < 100 << 10
    assert primary.contents() == {
        b"%d" % key: b"%05d" % number * 20_000 for key, number in dict(rows).items()
    }


def test_diff_keeps_large_and_small_values_in_order(lab, primary):
    source = random.Random(1)
    expected = {b"%04d" % n: source.randbytes(source.choice([0, 9, 900, 9000, 90_000])) for n in range(1500)}
    primary.put(expected)
    lab.run("backup", primary.address, "backup")
    assert lab.run("diff", primary.address, "backup").stdout == ""
    primary.call("COMMIT", "DELRANGE", "0100", "1400", "PUT", "0500x", "new")
    lab.run("import", primary.address, "-", input=lab.run("diff", primary.address, "backup").stdout)
    assert primary.contents() == expected


def test_an_export_that_is_over_ends_its_pin(lab, primary):
    def is_pinned(version):
        try:
            return bool(primary.call("AT", version, "READ", "a"))
        except redis.ResponseError as error:
            assert str(error).startswith("EXPIRED")
            return False

    stopped = primary.put(records(40_000))
    lab.run("export", primary.address, "all.csv", file_size_limit=3_000_000, expect=4)
    lab.run("export", primary.address, "beside.csv")
    finished = primary.put({"a": "1"})
    lab.run("export", primary.address, "other.csv")
    cut_short = primary.put({"a": "2"})
    with open("/dev/full", "w") as full:
        assert subprocess.run([BINARY, "export", primary.address], stdout=full).returncode == 4
    wait_until(lambda: not is_pinned(finished) and not is_pinned(cut_short))
    assert is_pinned(stopped)
    lab.run("export", primary.address, "all.csv", "--resume")
    wait_until(lambda: not is_pinned(stopped))

    lab.run("export", primary.address, "all.csv", "--pin", "1h", file_size_limit=3_000_000, expect=4)
    primary.put({"a": "3"})
    lab.run("export", primary.address, "all.csv")
    wait_until(lambda: not is_pinned(cut_short))


@pytest.mark.parametrize("source", ["-", "data.jsonl"])
@pytest.mark.parametrize("failure", ["node down", "wrong address", "bad first line"])
def test_a_resume_never_takes_the_note_of_a_finished_import_for_its_own(lab, primary, source, failure):
    def load(address, text, *options):
        (lab.directory / "data.jsonl").write_text(text)
        words = [BINARY, "import", address, source, *options]
        return subprocess.run(words, input=text, text=True, cwd=lab.directory).returncode

    good = as_lines({b"tariff": b"good"})
    assert load(primary.address, good) == 0
    primary.put({"tariff": "bad"})
    primary.stop()
    address = free_address() if failure == "wrong address" else primary.address
    assert load(address, "oops\n" * (failure == "bad first line") + good) != 0
    is_certain = failure == "node down" or (failure, source) == ("bad first line", "data.jsonl")
    assert load(primary.start().address, good, "--resume") == (0 if is_certain else 2)
    assert is_certain or load(primary.address, good) == 0
    assert primary.read("tariff") == b"good"
    primary.put({"tariff": "later"})
    assert load(primary.address, good, "--resume") == 2 and primary.read("tariff") == b"later"


def test_pipes_resume_whether_or_not_they_reached_the_primary(lab, primary):
    first, second = as_lines({b"a": b"1"}), as_lines({b"b": b"1"})
    lab.run("import", primary.address, "-", input=first + "oops\n", expect=2)
    primary.put({"a": "later"})
    primary.stop()
    lab.run("import", primary.address, "-", input=second, expect=1)
    primary.start()
    for lines in (first, second):
        lab.run("import", primary.address, "-", "--resume", input=lines)
    assert primary.contents() == {b"a": b"later", b"b": b"1"}


def test_an_import_works_on_a_primary_that_has_lost_its_commit_ids(lab, primary):
    version = primary.call("COMMIT", "ID", "lost", "SINCE", 1, "PUT", "a", "0")
    primary.stop()
    for file in primary.directory.glob("ids.*"):
        file.write_bytes(b"X" * file.stat().st_size)
    assert primary.start().version() > version
    lab.run("import", primary.address, "-", input=as_lines(records(5000)))
    assert primary.contents() == records(5000) | {b"a": b"0"}
