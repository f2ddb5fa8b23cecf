"""The first three of four gateways are paused. `key list` and `key withdraw` fail, and never try the fourth.

With `--control` only two are paused.
"""

# Fixed: N3229

import time

from harness import CONTROL, main

PORTS = [7602, 7605, 7608, 7611]


def body(cluster):
    token = cluster.add_tenant("a")
    assert cluster.cli(token, "key", "add", "pager")[0] == 0
    cluster.pause(*(f"gateway-{n}" for n in range(1, 3 if CONTROL else 4)))
    time.sleep(8)
    commands = ["chains", "key list", "key withdraw pager"]
    codes = {words: cluster.cli(token, *words.split(), ports=PORTS, timeout=40)[0] for words in commands}
    code, keys, said = cluster.cli(token, "key", "list", ports=PORTS[3:])
    assert code == 0, said
    return 2 in codes.values(), f"exits: {codes}; the key is still there: {'pager' in keys}"


main(body, gateways=4)
