"""A verifier is paused for 8 s with a ledger leader's reply unread, and that leader dies meanwhile. All clocks are
right and none steps, so exports must not say `clock_stepped`. With --control the verifier is not paused.
"""
# Fixed: N591

import json
import signal
import time

from fleet import CONTROL, main, wait


def scene(f):
    def leader():
        return next((group.get("leader") for group in f.status().get("groups", []) if group.get("id") == 1), None)

    f.head = "groups = 1\n"
    f.boot()
    f.traffic()
    assert wait(lambda: len(f.verdicts()) >= 12, 60)
    first = wait(leader, 20)
    f.processes[first].send_signal(signal.SIGSTOP)  # A hiccup, so that a report is surely under way.
    time.sleep(0.3)
    if not CONTROL:
        f.processes["verifier"].send_signal(signal.SIGSTOP)
    f.processes[first].send_signal(signal.SIGCONT)
    time.sleep(0.5)
    f.stop(first, kill=True)
    time.sleep(8)
    f.processes["verifier"].send_signal(signal.SIGCONT)
    assert wait(lambda: leader() not in (None, first), 20)
    time.sleep(14)
    stepped = []
    for back in range(4, 60, 2):
        until = time.strftime("%FT%TZ", time.gmtime(time.time() - back))
        code, body = f.get(f"/v1/chains/web/export?until={until}")
        assert code == 200, body
        if json.loads(body.splitlines()[0])["export"]["clock_stepped"]:
            stepped.append(back)
    return bool(stepped), f"exports that end this many seconds ago say that the tagger's clock stepped: {stepped}"


main(scene)
