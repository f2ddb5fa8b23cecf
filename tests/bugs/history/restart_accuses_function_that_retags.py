"""N3060. Untouched traffic gets no finding, and a tap that was down excuses "any extra packet on the hop below".

A bridge gets VLAN 10 and moves it to VLAN 20, as `retag` allows. Its witness is killed, and is back after 3 s. Nobody
tampers. With `--control` the function's selectors have both VLANs.
"""

# Fixed: N3060
# Needs: own cores
import sys

from harness import CONTROL, Cluster, main, show, told, udp
from played import EXIT, FW_IN, FW_OUT, Played

SELECT = 'select = ["vlan 10", "vlan 20"]' if CONTROL else 'select = ["vlan 10"]'
ALLOW = "" if "--before-retag" in sys.argv else 'allow = ["retag"]'


def tagged(frame, vlan):
    return frame[:12] + b"\x81\x00" + vlan.to_bytes(2, "big") + frame[12:]


def play(web, frame):
    if not frame.endswith(b"bridged"):
        return web.take(frame, EXIT)
    web.take(tagged(frame, 10), FW_IN)  # The script's socket has taken the tag off.
    web.take(tagged(frame, 20), FW_OUT, EXIT)


def job():
    web = Played(play, fw=f"{SELECT}\n{ALLOW}")
    with Cluster(web, ledgers=1, replicas=1) as cluster:
        frames = [(n / 10, tagged(udp(5000 + n, bytes(30) + b"bridged"), 10)) for n in range(130)]
        restart = [(4, lambda: cluster.kill("witness-1")), (7, lambda: cluster.start("witness-1"))]
        start = web.run(14, frames + ([] if "--no-restart" in sys.argv else restart))
        show(verdicts := cluster.verdicts(web), start)
    kinds = told(verdicts)[1]
    return kinds, f"expected no finding; got {dict(kinds)}"


main(job)
