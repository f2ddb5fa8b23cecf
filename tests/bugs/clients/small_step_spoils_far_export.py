"""A chain is idle while its tagger's clock, 15 s fast, is put right. Its next packets come 40 s later.

The export of a period that ends 30 s after the step lacks nothing, and must be whole. Control: the clock is right.
Needs libfaketime.
"""
# Fixed: N1126

import time

from clocks import restart_on_clock, set_clock
from harness import CONTROL, main, packet, send, stamp


def body(cluster):
    restart_on_clock(cluster, ["tagger-1"], 0 if CONTROL else 15)
    token = cluster.add_tenant("a")
    cluster.add_chain("a", "web", 100)
    time.sleep(6)
    send(lambda n: packet(100, n), 100, 2)
    time.sleep(2)
    set_clock(cluster, 0)
    stepped = time.time()
    time.sleep(40)
    send(lambda n: packet(100, 1000 + n), 100, 1)
    time.sleep(3)
    words = ["--since", stamp(stepped - 3600), "--until", stamp(stepped + 30), "--out", cluster.path("export")]
    code, said, err = cluster.cli(token, "export", "web", *words)
    assert code == 0, err
    return "INCOMPLETE" in said, f"the export: {said!r}"


main(body, gateways=1)
