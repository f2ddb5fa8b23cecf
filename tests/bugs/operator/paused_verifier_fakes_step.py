"""A verifier is paused for 8 s with a ledger leader's reply unread, and that leader dies meanwhile. All clocks are
right and none steps, so exports must not say `clock_stepped`. With --control the verifier is not paused.
"""
# Fixed: N591

import signal
import time

from fleet import CONTROL, main, wait
from steps import leader, stepped_exports


def scene(f):
    f.head = "groups = 1\n"
    f.boot()
    f.traffic()
    assert wait(lambda: len(f.verdicts()) >= 12, 60)
    first = wait(lambda: leader(f), 20)
    f.processes[first].send_signal(signal.SIGSTOP)  # A hiccup, so that a report is surely under way.
    time.sleep(0.3)
    if not CONTROL:
        f.processes["verifier"].send_signal(signal.SIGSTOP)
    f.processes[first].send_signal(signal.SIGCONT)
    time.sleep(0.5)
    f.stop(first, kill=True)
    time.sleep(8)
    f.processes["verifier"].send_signal(signal.SIGCONT)
    assert wait(lambda: leader(f) not in (None, first), 20)
    time.sleep(14)
    return stepped_exports(f, range(4, 60, 2))


main(scene)
