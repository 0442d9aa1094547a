import random


def records(count, seed=1, value_bytes=100):
    """The same keys for every seed, with values that are text but barely compress."""
    source = random.Random(seed)
    return {
        b"key/%08d" % number: source.randbytes(value_bytes // 2).hex().encode() for number in range(count)
    }
