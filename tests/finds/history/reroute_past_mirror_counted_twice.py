"""N2605. The manual: "no packet is counted twice, unless its address or port was changed".

A link leads packets round `fw`, and the mirror behind `fw` gets its copies. The exit is down meanwhile.
`--control` leaves the exit up.
"""

# Open: N2605
# Shows: by timing
from harness import CONTROL, Chain, Cluster, main, show


class Mirrored(Chain):
    def toml(self):
        return super().toml().replace(f', leaves = ["{self.device("ids", 2, "o")}:rx"]', "")


def job():
    web = Mirrored(keys={"ids": "mirror = true"})
    with Cluster(web, ledgers=1, replicas=1) as cluster:
        steps = [] if CONTROL else [(2, lambda: cluster.kill("exit-1")), (8, lambda: cluster.start("exit-1"))]
        start = web.traffic(40, 12, lambda at, n: ("reroute", "fw") if 3 <= at < 7 and n % 8 == 0 else (), steps)
        show(verdicts := cluster.verdicts(web), start)
        findings = [finding for verdict in verdicts for finding in verdict["findings"] if finding["packets"]]
        counted, kinds = sum(f["packets"] for f in findings), sorted({f'{f["kind"]} at {f["where"]}' for f in findings})
        return counted > len(web.harmed()), f"{len(web.harmed())} rerouted packets count as {counted}: {kinds}"


main(job)
