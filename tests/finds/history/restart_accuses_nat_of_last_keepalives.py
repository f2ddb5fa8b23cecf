"""N2801. Promise 4: lost state never reads as tampering.

An honest NAT takes 250 ms for each packet, and one connection repeats a packet 12 times a second. The witness restarts,
and the stream ends 10 s later. With `--permit` no node fails, and the NAT is allowed `reject` instead. `--control` does
neither.
"""

# Open: N2801
# Shows: by timing
import sys

from harness import CONTROL, Cluster, background, main, show, told, udp
from played import EXIT, FW_IN, FW_OUT, Played, port_of


def play(web, frame):
    web.take(frame, FW_IN)
    web.take(udp(port_of(frame) + 10000, frame[42:]), FW_OUT, EXIT, after=0.25)


def job():
    web = Played(play, fw='allow = ["nat"]')
    with Cluster(web, ledgers=1, replicas=1) as cluster:
        steps = [(3, lambda: cluster.kill("witness-1")), (4, lambda: cluster.start("witness-1"))]
        if "--permit" in sys.argv:
            web.keys["fw"] = 'allow = ["nat", "reject"]'
            steps = [(4, lambda: background(cluster.apply, web))]
        keepalives = [(1 + n / 12, udp(4500, b"keepalive")) for n in range(13 * 12)]
        start = web.run(19, keepalives + ([] if CONTROL else steps))
        show(verdicts := cluster.verdicts(web), start)
    kinds = told(verdicts)[1]
    return kinds, f"expected no finding against an honest NAT; got {dict(kinds)}"


main(job)
