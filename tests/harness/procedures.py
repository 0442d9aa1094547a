"""Carries out the manual's procedures as they are written, with stand-ins for systemctl and apt."""

import os
import re
import subprocess

from .lab import BINARY, PREVIOUS_RELEASE, ROOT


def procedures_in(page):
    """Each section's blocks, as (language, machine, text)."""
    return {
        section.partition("\n")[0]: re.findall(r"```(sh|toml)\n# On the (\w+)\n(.*?)```", section, re.DOTALL)
        for section in re.split(r"\n##+ ", (ROOT / page).read_text())[1:]
    }


def follow(lab, steps, machines, **variables):
    """Returns what the commands printed."""
    printed = ""
    for language, machine, block in steps:
        node = machines[machine]
        block = _moved_into(lab, node, block)
        if language == "toml":
            set_options(node, block)
            continue
        environment = os.environ | variables | {"PATH": f"{BINARY.parent}:{os.environ['PATH']}"}
        environment |= {
            "DIR": node.directory,
            "STATE": node.state_dir,
            "NODE": node.address,
            "USB": lab.directory,
        }
        printed += "".join(_carry_out(line, node, environment) for line in block.splitlines())
    return printed


def _options_file(node):
    folder = node.directory.with_name(f"{node.name}.etc")
    folder.mkdir(exist_ok=True)
    return folder / "primary.toml"


def _moved_into(lab, node, block):
    moves = {f"{each.name}:7380": each.fleet_address for each in lab.nodes}
    moves |= {"0.0.0.0:7380": node.fleet_address}
    moves |= {"/etc/tidemark": _options_file(node).parent, "/srv/tidemark/follower": node.directory}
    moves |= {"-o tidemark": f"-o {os.getuid()}"}
    return re.sub("|".join(moves), lambda match: str(moves[match[0]]), block)


def set_options(node, block):
    file = _options_file(node)
    lines = (file.read_text() if file.exists() else "") + block
    file.write_text("".join({line.split()[0]: line for line in lines.splitlines(True)}.values()))


def start_unit(node, role):
    if role == "primary" and _options_file(node).exists():
        node.role, node.options = role, ["--config", str(_options_file(node))]
    node.start_as(role)


def _carry_out(line, node, environment):
    if re.match(r"systemctl (stop|disable --now) ", line):
        node.stop()
    elif started := re.fullmatch(r"systemctl (start|restart|enable --now) tidemark-(\w+)", line):
        if started[1] == "restart":
            node.stop()
        start_unit(node, started[2])
    elif line.startswith("apt install "):
        node.binary = PREVIOUS_RELEASE if "--allow-downgrades" in line else BINARY
        environment["PATH"] = f"{node.binary.parent}:{environment['PATH']}"
        if node.running:
            node.stop()
            start_unit(node, node.role)
    else:
        done = subprocess.run(
            ["bash", "-uc", line], env=environment, capture_output=True, text=True, timeout=120
        )
        assert done.returncode == 0, f"{line}\n{done.stderr}"
        return done.stdout + done.stderr
    return ""
