"""A token is revoked after a copy of the primary's machine was taken. The machine is put back, and its
restore reaches only the revoked follower, which cannot know of that. It must get nothing, whether the restore
abandons its later commits or fetches them, and after a second restore too. CONTROL=1 takes the copy after the
revocation.
"""
from faults import CONTROL, copy_out, put, sh
from rig import BIN, TMP, Node, finish

fed = []
for name, options in ("forced", ["--force"]), ("fetching", []):
    primary, thief = Node(name).init().primary(), Node(f"{name}-thief")
    address, token = f"127.0.0.1:{primary.port}", f"{TMP}/{name}.token"
    sh(BIN, "token", "issue", "ship", "--address", address, "--output", token)
    thief.args = ["follower", "--primary", primary.addr, "--token-file", token]
    assert thief.start().reaches(put(primary, "k", "copied"), 20)
    primary.stop()
    put_back = copy_out(primary.dir, primary.state)
    assert thief.reaches(put(primary.start(), "k", "later"), 20)
    thief.stop()
    sh(BIN, "token", "revoke", "ship", address)
    primary.stop()
    if CONTROL:
        put_back = copy_out(primary.dir, primary.state)
    put_back()
    thief.start()
    for _ in range(2):
        code, said = primary.tool("restore", *options, "--patience", "1s", "--peers", thief.addr)
        assert code == 0, said
        if thief.reaches(put(primary.start(), "k", "secret"), 3):
            fed.append(name)
        primary.stop()
    depot = Node(f"{name}-depot").follower(primary.start().addr)
    for step in ("revoke", "ship"), ("confirm",):
        sh(BIN, "token", *step, address)
    assert depot.reaches(put(primary, "k", "confirmed"), 20)
finish(not fed, f"restores after which the revoked follower was fed: {fed}")
