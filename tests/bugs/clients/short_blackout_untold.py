"""A function that lets nothing through for 2.1 s, on eight chains at different moments, has no `blackout` on some.

Control: it is dark for 6 s.
"""

# Fixed: N281

import time

from harness import CONTROL, DROP, main, packet, read_all, send, thread

CHAINS, RATE = 8, 30
DARK = 6 if CONTROL else 2.1


def traffic(chain):
    begins = 3 + chain * 0.2
    return lambda n: packet(100 + chain, n, act=DROP * (begins <= n / RATE < begins + DARK))


def body(cluster):
    token = cluster.add_tenant("a")
    for chain in range(CHAINS):
        cluster.add_chain("a", f"web{chain}", 100 + chain, "--may-drop", "fw")
    time.sleep(3)
    for sender in [thread(send, traffic(chain), RATE, DARK + 8) for chain in range(CHAINS)]:
        sender.join()
    time.sleep(4)
    told = {each["chain"] for each in read_all(token, "/v1/incidents?type=blackout", "incidents")}
    return len(told) < CHAINS, f"{len(told)} of {CHAINS} blackouts of {DARK} s were told"


main(body)
