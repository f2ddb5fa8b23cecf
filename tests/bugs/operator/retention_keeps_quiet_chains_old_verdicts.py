"""A chain has a few verdicts, is idle for 45 s, and has one more. A first `retention 20s` then leaves the old ones.

With `--control` the chain stays idle.
"""

# Open: N3241

import socket
import time

from fleet import CONTROL, main, packet, wait


def scene(f):
    f.boot()
    f.traffic(seconds=3)
    time.sleep(7)
    old = f.verdicts()
    assert old
    time.sleep(45)
    if not CONTROL:
        with socket.socket(type=socket.SOCK_DGRAM) as out:
            out.sendto(packet(100, 1 << 20), f.tagger)
        assert wait(lambda: len(f.verdicts()) > len(old), 10)
    f.operator("retention", "20s", "--yes")

    def kept():
        page = f.page()
        assert "error" not in page, page
        return [verdict for verdict in page["verdicts"] if verdict in old]

    wait(lambda: not kept(), 15)
    return bool(kept()), f"15 s after `retention 20s`, {len(kept())} of {len(old)} verdicts over a minute old are kept"


main(scene)
