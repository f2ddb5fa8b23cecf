"""N2800. verdicts.md: a `reroute` "includes a packet that the function blocked", and no block that may hold a
finding's packet is clean.

A link copies 20 packets round the firewall, which gets each 100 ms later and blocks it. No node fails. With
`--control` the firewall gets them 100 ms before the exit does. `--lead SECONDS` sets that time.
"""

# Open: N2800
# Shows: by timing
import sys

from harness import CONTROL, Cluster, main, show, told, udp, unknown
from played import EXIT, FW_IN, FW_OUT, Played, port_of

PORTS = range(5000, 5020)
LEAD = float(sys.argv[sys.argv.index("--lead") + 1]) if "--lead" in sys.argv else 0.1


def play(web, frame):
    if port_of(frame) not in PORTS:
        return web.take(frame, FW_IN, FW_OUT, EXIT)
    first, second = (FW_IN, EXIT) if CONTROL else (EXIT, FW_IN)
    web.take(frame, first)
    web.take(frame, second, after=LEAD)


def job():
    web = Played(play, fw="may_drop = true", chain='flows = "connection"')
    with Cluster(web, ledgers=1, replicas=1) as cluster:
        start = web.run(20, [(2 + n * 0.713, udp(port, b"forbidden %d" % port)) for n, port in enumerate(PORTS)])
        show(verdicts := cluster.verdicts(web), start)
    own = [each for each in verdicts if each.get("src_port") in PORTS]
    assert len(own) == len(PORTS)
    vouched = sum(each["verdict"] != "tampered" and not unknown(each) for each in own)
    clean, kinds = sum(each["verdict"] == "clean" for each in own), told(verdicts)[1]
    story = f"expected 20 reroutes; got {dict(kinds)}, and {vouched} of their blocks vouched for, {clean} as clean"
    return vouched or kinds["reroute"] < len(PORTS), story


main(job)
