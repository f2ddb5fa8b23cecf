#!/usr/bin/env python3
"""A group has no leader for 20 s, and then one whose wall clock is behind. A period whose ends are durations must
still hold its blocks from before that. Control: the clocks stay right. Needs libfaketime.
"""

# Fixed: N1560

import os
import time

from fleet import CONTROL, LEDGERS, faked, main, step, wait
from testbed.reading import seconds


def scene(f):
    f.head = "groups = 1\n"
    launch, clock = f.launch, os.environ | faked(f.root / "clock")
    f.launch = lambda label, words: launch(label, words, env=clock if label in LEDGERS else None)
    f.boot()
    f.traffic()
    time.sleep(20)
    wanted = wait(f.verdicts, 30)[-1]
    leader = f.group(1)["leader"]  # It stays down, since its own monotonic clock would measure the outage.
    others = [node for node in LEDGERS if node != leader]
    f.pause(*others)
    f.kill(leader)
    step(f.root / "clock", 0 if CONTROL else -600)
    time.sleep(20)
    f.resume(*others)
    assert wait(lambda: f.page().get("freshness", {}).get("behind") is False, 60)
    age = int(time.time() - seconds(wanted["last_time"]))
    query = f"since={age + 5}s&until={age - 2}s"
    page = f.page(query=query)
    assert "error" not in page, page
    got = [verdict["sequence"] for verdict in page.pop("verdicts")]
    return wanted["sequence"] not in got, f"{query} must hold {wanted['sequence']}, and has {got}; {page}"


main(scene)
