"""`incidents --cursor-file` is run now and then, as by cron. Its first run finds the gateway down.

The tenant has a new chain whose tagger has yet to start. A packet of another chain is altered. Of the next four runs,
only the first may print that. Control: the first run finds the gateway up.
"""

# Fixed: N931

import os
import time

from harness import CONTROL, MODIFY, main, packet, send
from two_taggers import add_other_chain


def body(cluster):
    token = cluster.add_tenant("a")
    cluster.add_chain("a", "web", 100)
    cluster.kill("tagger-2")
    add_other_chain(cluster)
    time.sleep(3)
    words = ["incidents", "--type", "tampering", "--cursor-file", cluster.path("place")]
    if not CONTROL:
        cluster.kill("gateway-1")
    assert cluster.cli(token, *words, ports=[7602])[0] == (0 if CONTROL else 2)
    if not CONTROL:
        cluster.start("gateway-1")
    send(lambda n: packet(100, n, act=MODIFY * (n == 200)), 100, 4)
    printed = 0
    for _ in range(4):
        time.sleep(6)
        code, out, err = cluster.cli(token, *words, ports=[7602])
        assert code == 0
        printed += len(out.splitlines())
    assert printed
    saved = os.path.exists(cluster.path("place"))
    return printed > 1, f"one tampering was printed {printed} times; a place is saved: {saved}; it says {err!r}"


main(body, gateways=1)
