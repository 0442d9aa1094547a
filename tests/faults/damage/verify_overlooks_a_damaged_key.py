"""`verify` calls a primary's directory sound although its primary.key is damaged, so that it cannot start.

The key is cut short, and then has one letter of its secret changed, which makes it another key. Each time
`verify` must exit 3 and name the file. CONTROL=1 leaves the key alone, and expects 0.
"""
from pathlib import Path

from faults import CONTROL
from rig import Node, finish

node = Node("primary").init()
file = Path(node.dir, "primary.key")
key = file.read_text()
letter = key.index("\n-----END") - 10
results = []
for damaged in key[:letter], key[:letter] + "AB"[key[letter] == "A"] + key[letter:][1:]:
    file.write_text(key if CONTROL else damaged)
    results.append(node.tool("verify"))
finish(all(code == 0 if CONTROL else code == 3 and file.name in said for code, said in results), str(results))
