"""import --key-column."""

import json

import pytest

BOXES = {
    b"box/TWFU1": {"Vessel": "Aurora", "Port": "Tromsø", "Seal": "007"},
    b"box/TWFU2": {"Vessel": 'The "Tern"; a,b\nc', "Port": "", "Seal": "1.5"},
}
SECOND = '"The ""Tern""; a,b\nc"'


def load(lab, primary, text, *options, expect=0):
    words = ["import", primary.address, "-", "--key-column", "container", *options]
    return lab.run(*words, input=text.encode(errors="surrogateescape"), text=False, expect=expect).stderr


@pytest.mark.parametrize(
    "text",
    [
        f"Container;Vessel;Port;Seal\nTWFU1;Aurora;Tromsø;007\nTWFU2;{SECOND};;1.5\n",
        "\ufeffsep=;\r\nVessel;Container ;Port;Seal;\r\n"
        f"Aurora; TWFU1 ;Tromsø;007;\r\n{SECOND};TWFU2;;1.5;\r\n;;;;",
        f"Vessel, Port, Seal, Container\n{SECOND}, , 1.5, TWFU2\n\nAurora, Tromsø, 007, TWFU1",
        f"Container\tVessel\tPort\tSeal\nTWFU1\tAurora\tTromsø\t007\nTWFU2\t{SECOND}\t\t1.5\n",
    ],
)
def test_other_columns_become_json_strings(lab, primary, text):
    load(lab, primary, text, "--key-prefix", "box/")
    assert {key: json.loads(value) for key, value in primary.contents().items()} == BOXES


@pytest.mark.parametrize(
    "text, said",
    [
        ("Boxes in May\nContainer;Port\nA;Leith\n", "line 1: the first row must be a header with the column"),
        ("Container;Port;port\nA;Leith;Oslo\n", "line 1: two columns are named 'port'"),
        ("Container;Port\n;Leith\n", "line 2: the key, in the column 'container', is empty"),
        ("Container;Port;\nA;Leith;x\n", "line 2: column 3 has data but no name"),
        ("Container;Port\nContainer;Port\n", "line 2: this repeats the header"),
        ("Container;Port\nA;Troms\udcf8\n", "line 2: this is not UTF-8"),
    ],
)
def test_a_doubtful_sheet_is_refused(lab, primary, text, said):
    assert said in load(lab, primary, text, expect=2).decode()
    assert primary.contents() == {}


def test_the_options_are_named_where_they_are_needed(lab, primary):
    words = ["import", primary.address, "-", "--format", "csv"]
    assert "--key-column" in lab.run(*words, input="Container;Port\n", expect=2).stderr
    assert "--key-column" in lab.run(*words, "--key-prefix", "a", input="key,value\n", expect=2).stderr
    assert b"for CSV" in load(lab, primary, "{}", "--format", "jsonl", expect=2)
