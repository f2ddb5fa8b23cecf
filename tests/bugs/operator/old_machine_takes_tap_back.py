"""A tagger is moved to another server, and the traffic with it. Later the old server restarts, with the data folder
that it had. Nobody tampers. With --control the old server stays off. With --fast the first bundles are made on a
machine whose clock is an hour ahead.
"""

# Fixed: F10
# Fixed: N182 --fast

import os
import sys
import time
from unittest import mock

from fleet import CONTROL, faked, main, wait

OLD, FRESH = "127.0.4.1", "127.0.4.2"


def scene(f):
    f.nodes["tagger"]["host"], f.tagger = OLD, (OLD, 7100)
    with mock.patch.dict(os.environ, faked(f.root / "clock", 3600) if "--fast" in sys.argv else {}):
        f.install(f.init())
    f.start()
    assert f.healthy()
    f.traffic()
    time.sleep(3)
    f.remove_and_close()
    f.stop("tagger")
    f.nodes["tagger"]["host"], f.tagger = FRESH, (FRESH, 7100)
    f.install(f.init(), "tagger")
    f.start("tagger")
    assert f.healthy()
    f.add_again()
    time.sleep(10)
    assert f.healthy() and wait(lambda: f.verdicts()[-1]["verdict"] == "clean", 20)
    if not CONTROL:
        f.spawn("old", "up", "--data-dir", f.root / "machines" / OLD)
    time.sleep(20)
    found = [x for v in f.verdicts() for x in v["findings"]]
    print(" ".join(f'{v.get("reason", v["verdict"])}:{v["packets"]}' for v in f.verdicts()[-12:]))
    return (
        bool(found),
        (
            f"{sum(x['packets'] for x in found)} honest packets are reported as"
            f" {sorted({(x['kind'], x['where']) for x in found})}; status: {f.status()['health']}"
        ),
    )


main(scene)
