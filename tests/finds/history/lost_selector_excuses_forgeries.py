"""N3460. networks.md: a function that may drop only some packets "is still caught if it touches DNS".

A firewall may drop TCP and what goes to port 9, and blocks 1,500 packets to port 9. It then loses `drop tcp`, and from
6 s later forges 20 packets to port 53. With `--control` it blocks only 500.
"""

# Open: N3460
# Shows: by timing
import time

from harness import CONTROL, Cluster, main, show, told, udp
from played import EXIT, FW_IN, FW_OUT, Played

DISCARD = (9).to_bytes(2, "big")


def play(web, frame):
    web.take(frame, FW_IN, *(() if frame[36:38] == DISCARD else (FW_OUT, EXIT)))


def job():
    web = Played(play, fw='allow = ["drop udp dst port 9", "drop tcp"]')
    with Cluster(web, ledgers=1, replicas=1) as cluster:
        time.sleep(36)  # A new chain has an excuse of its own.
        web.keys["fw"] = 'allow = ["drop udp dst port 9"]'
        steps = [(1 + n / 300, udp(900, b"unwanted %d" % n, to=9)) for n in range(500 if CONTROL else 1500)]
        steps += [(10, lambda: cluster.apply(web))]
        steps += [(16 + n / 2, lambda n=n: web.take(udp(5000 + n, b"forged"), FW_OUT, EXIT)) for n in range(20)]
        start = web.run(30, steps)
        show(verdicts := cluster.verdicts(web), start)
    kinds = told(verdicts)[1]
    return kinds["inject"] < 20, f"expected 20 injections; got {dict(kinds)}"


main(job)
