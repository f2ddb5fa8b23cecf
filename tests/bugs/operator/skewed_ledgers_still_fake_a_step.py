#!/usr/bin/env python3
"""The ledger machines' clocks are 20 s apart, and a verdict group's leader fails while the verifier restarts.
No clock steps, so an export that ends at that time must not say `clock_stepped`.
With --control the clocks agree.
"""
# Fixed: N596

import json
import os
import time
from unittest import mock

from fleet import CONTROL, LEDGERS, faked, main, wait


def scene(f):
    def leader():
        return next((group.get("leader") for group in f.status().get("groups", []) if group.get("id") == 1), None)

    f.head = "groups = 1\n"
    f.install(f.init())
    for number, node in enumerate(LEDGERS):
        with mock.patch.dict(os.environ, faked(f.root / f"clock-{node}", 0 if CONTROL else -20 * number)):
            f.start(node)
    f.start(*f.nodes.keys() - f.processes.keys())
    assert f.healthy()
    f.traffic()
    assert wait(lambda: len(f.verdicts()) >= 12, 60)
    first = wait(leader, 20)
    f.stop(first, "verifier", kill=True)
    f.start("verifier")
    assert wait(lambda: leader() not in (None, first), 20)
    count = len(wait(f.verdicts, 20))
    assert wait(lambda: len(f.verdicts()) >= count + 12, 60)
    stepped = []
    for back in range(10, 130, 5):
        until = time.strftime("%FT%TZ", time.gmtime(time.time() - back))
        code, body = f.get(f"/v1/chains/web/export?until={until}")
        assert code == 200, body
        if json.loads(body.splitlines()[0])["export"]["clock_stepped"]:
            stepped.append(back)
    return bool(stepped), f"exports that end this many seconds ago say that the tagger's clock stepped: {stepped}"


main(scene)
