"""What the scripts about false steps of a tagger's clock share. Their verdicts are in group 1."""

import json
import os
import time
from unittest import mock

from fleet import CONTROL, LEDGERS, faked, wait


def leader(f):
    return next((group.get("leader") for group in f.status().get("groups", []) if group.get("id") == 1), None)


def stepped_exports(f, seconds_back):
    """Returns whether an export that ends so long ago tells of a step, and which do."""
    stepped = []
    for back in seconds_back:
        until = time.strftime("%FT%TZ", time.gmtime(time.time() - back))
        code, body = f.get(f"/v1/chains/web/export?until={until}")
        assert code == 200, body
        if json.loads(body.splitlines()[0])["export"]["clock_stepped"]:
            stepped.append(back)
    return bool(stepped), f"exports that end this many seconds ago say that the tagger's clock stepped: {stepped}"


def lose_leader_of_skewed_ledgers(f, fail):
    """A scene. The ledger machines' clocks are 20 s apart, and `fail` is given the leader's name."""
    f.head = "groups = 1\n"
    f.install(f.init())
    for number, node in enumerate(LEDGERS):
        with mock.patch.dict(os.environ, faked(f.root / f"clock-{node}", 0 if CONTROL else -20 * number)):
            f.start(node)
    f.start(*f.nodes.keys() - f.processes.keys())
    assert f.healthy()
    f.traffic()
    assert wait(lambda: len(f.verdicts()) >= 12, 60)
    first = wait(lambda: leader(f), 20)
    fail(first)
    assert wait(lambda: leader(f) not in (None, first), 20)
    count = len(wait(f.verdicts, 20))
    assert wait(lambda: len(f.verdicts()) >= count + 12, 60)
    return stepped_exports(f, range(10, 130, 5))
