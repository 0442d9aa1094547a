"""The commits that the golden files hold. Changing them invalidates the files of every release."""

import hashlib

# The prefix of a slice, before and after it is changed.
FIRST_SLICE, SECOND_SLICE = b"shipment/000", b"shipment/003"


def key(number):
    return b"shipment/%05d" % number


def document(number, edit):
    digest = hashlib.sha256(b"%d/%d" % (number, edit)).hexdigest()
    return b'{"id":%d,"edit":%d,"seal":"%s"}' % (number, edit, digest[: 8 + number % 40].encode())


def stage(number):
    """Commits as lists of operations. Each stage splits, shares, merges and drops pages."""
    first = number * 300
    yield [("PUT", key(n), document(n, number)) for n in range(first, first + 300, 2)]
    yield [("PUT", key(first + n * 37 % 150 * 2 + 1), document(n, number)) for n in range(150)]
    yield [("DEL", key(n)) for n in range(first + 20, first + 120) if n % 9]
    yield [("DELRANGE", key(first + 150), key(first + 260))]
    yield [("PUT", key(n), document(n, number + 1)) for n in range(0, first, 31)] + [("DEL", b"absent")]
    yield [("PUT", b"large/\xff%d" % number, b"".join(document(n, 0) for n in range(150)))]


def conflicting(token):
    """Fails until the key `gate` is `open`."""
    return "COMMIT", "ID", token, "SINCE", 2, "IF", "gate", "open", "PUT", "passed", "1"


def adding():
    return "COMMIT", "ID", "added", "SINCE", 1, "ADD", "count", 40


def computing():
    """Requests whose edits depend on what they read. Only a value that large is appended to in the log."""
    return ("SET", "long", b"0123456789" * 1000), ("APPEND", "long", "more"), ("INCRBY", "count", 2), adding()


def computed():
    return {b"long": b"0123456789" * 1000 + b"more", b"count": b"42"}


def within(prefix, pairs):
    return {key: value for key, value in pairs.items() if key.startswith(prefix)}


def contents_after(stages):
    pairs = {}
    for operation, *words in (op for n in range(stages) for commit in stage(n) for op in commit):
        if operation == "PUT":
            pairs[words[0]] = words[1]
        elif operation == "DEL":
            pairs.pop(words[0], None)
        else:
            pairs = {k: v for k, v in pairs.items() if not words[0] <= k < words[1]}
    return pairs


def exported():
    """More keys than an export reads at once, since it writes its note between reads."""
    return {b"x/%05d" % n: b"%d" % n for n in range(25_000)}


def imported():
    """In file order. Only the first keys ascend, so that the note has both its plain and its sorted part."""
    return {b"y/%05d" % n: document(n, 0) for n in [*range(1, 100), 0, *range(30_000, 99, -1)]}


def as_csv(pairs):
    quoted = (b'"%s","%s",,\n' % (k, v.replace(b'"', b'""')) for k, v in pairs.items())
    return b"key,value,key_base64,value_base64\n" + b"".join(quoted)
