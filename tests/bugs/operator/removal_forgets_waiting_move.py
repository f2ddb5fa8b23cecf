#!/usr/bin/env python3
"""An inline tagger moves to another machine, and its chain is removed while the move waits for it to confirm. Every
node is up, so the chain must end within seconds. The tagger is paused, to hold that moment.
With --control the chain is removed once the move is done.
"""
# Fixed: N883

import signal
import time

from fleet import CONTROL, main, wait

AGAIN = "web --tenant acme --vni 100 --tagger tagger --exit exit --egress 127.0.0.1:9000".split()


def scene(f):
    def waits():
        return '"waiting_for":["tagger"]' in f.get("/v1/operator/chains")[1]

    f.boot()
    for number in range(1, 30):
        f.stop("tagger", kill=True)
        f.nodes["tagger"]["host"] = f"127.0.4.{number}"
        f.install(f.init(), "tagger")
        f.start("tagger")
        wait(waits, 2, 0)
        f.processes["tagger"].send_signal(signal.SIGSTOP)
        time.sleep(1)
        caught = waits()
        if caught and not CONTROL:
            assert "saved, but not in effect" in f.operator("chain", "remove", "web", check=False).stderr
        f.processes["tagger"].send_signal(signal.SIGCONT)
        if caught:
            break
    assert caught, "no move was caught waiting"
    if CONTROL:
        assert wait(lambda: not waits(), 10)
        f.operator("chain", "remove", "web")
    ended = wait(lambda: f.operator("chain", "add", *AGAIN, check=False).returncode == 0, 30, 1)
    status = f.status()
    assert all(node["up"] for node in status["nodes"]), status
    return not ended, "the chain ended" if ended else f"after 30 s: {status['health']} {status.get('problems')}"


main(scene)
