"""Eight clients commit with IDs, and the standby is paused six times for 2.5 s. Later the primary is lost.
After the takeover, every acknowledged commit must get its first answer. CONTROL=1 leaves the pauses out.
"""
import itertools
import signal
import threading
import time

from faults import CONTROL
from pair_rig import Site, is_up, must
from rig import finish, until


def write(writer):
    for n in itertools.takewhile(lambda _: is_up(site.first), itertools.count()):
        words = ("COMMIT", "ID", f"{writer}-{n}", "SINCE", 1, "PUT", f"box/{writer}/{n}", "loaded")
        if isinstance(version := site.first.call(*words), int):
            answers[words] = version
        time.sleep(0.05 + writer * 0.003)


site, answers = Site(), {}
writers = [threading.Thread(target=write, args=[writer], daemon=True) for writer in range(8)]
[writer.start() for writer in writers]
for _ in range(0 if CONTROL else 6):
    time.sleep(0.5)
    site.standby.proc.send_signal(signal.SIGSTOP)
    time.sleep(2.5)
    site.standby.proc.send_signal(signal.SIGCONT)
before = len(answers)
must(until(lambda: len(answers) > before + 300, 33), "commits do not go on after the pauses")
site.first.kill()
[writer.join() for writer in writers]
site.take_over(site.standby)
twice = sum(site.standby.call(*words) != version for words, version in answers.items())
finish(twice == 0, f"{twice} of {len(answers)} resends got another answer")
