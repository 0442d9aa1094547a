"""The second format of the file `revocations`."""

import shutil

from golden.nodes import FILES, lay_out


def test_a_list_in_doubt_keeps_its_names_and_holds_the_tokens(lab):
    primary = lay_out(lab.primary(start=False), FILES / "0.4.0")
    for copy in primary.state_dir.glob("*.revocations"):
        copy.unlink()
    file = primary.directory / "revocations"
    whole = file.read_bytes()
    shutil.copy(FILES / "0.5.0" / "in-doubt.revocations", file)
    assert primary.start().status()["tokens_held"]
    primary.call("TOKEN", "CONFIRM")
    assert file.read_bytes().startswith(whole)
