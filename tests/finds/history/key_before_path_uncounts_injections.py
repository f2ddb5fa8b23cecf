"""N3102. chains.md: a new key leaves "No gap", and a new path costs 3 s.

A chain gets a new key, loses one packet 3 s later, and gets a `select` 6 s after that. From 5 s later another link
injects 20 packets. With `--control` there is no new key.
"""

# Open: N3102
# Shows: by timing
from harness import CONTROL, Cluster, main, show, udp
from played import EXIT, FW_IN, FW_OUT, Played

LOST = udp(900, b"lost")


def job():
    web = Played(lambda web, frame: frame == LOST or web.take(frame, FW_IN, FW_OUT, EXIT))
    with Cluster(web, ledgers=1, replicas=1) as cluster:
        web.keys["fw"] = 'select = ["udp"]'
        steps = [] if CONTROL else [(1, lambda: cluster.run("chain", "rotate-key", "web"))]
        steps += [(4, LOST), (10, lambda: cluster.apply(web))]
        steps += [(15 + n / 2, lambda n=n: web.take(udp(5000 + n, b"forged"), EXIT)) for n in range(20)]
        start = web.run(28, steps)
        show(verdicts := cluster.verdicts(web), start)
    found = [finding for verdict in verdicts for finding in verdict["findings"] if finding["kind"] == "inject"]
    packets, sequels = (sum(finding.get(key, 0) for finding in found) for key in ("packets", "sequels"))
    return packets < 20, f"expected 20 injected packets; got {packets}, and {sequels} sequels"


main(job)
