"""N2806. chains.md: allowing `reject` leaves "No gap on any link".

A chain has a way back, and its routed firewall is allowed `reject`. Meanwhile the last link injects five packets a
second. No node fails. With `--control` the firewall is not routed.
"""

# Fixed: N2806
# Needs: own cores
from harness import CONTROL, Cluster, main, show, told, udp
from played import EXIT, FW_IN, FW_OUT, BothWays


class Addressed(BothWays):
    def toml(self):
        text = super().toml()
        for stage in "fw", "exit":
            for point in f'{self.device(stage, 1, "i")}:rx', f'{self.device(stage, 2, "i")}:rx back':
                text = text.replace(point, point + " mac 02:00:00:00:00:01")
        return text


def job():
    web = Addressed(lambda web, frame: web.take(frame, FW_IN, FW_OUT, EXIT), fw="" if CONTROL else "routed = true")
    with Cluster(web, ledgers=1, replicas=1) as cluster:
        web.keys["fw"] += '\nallow = ["reject"]'
        deeds = [(2 + n / 5, lambda n=n: web.take(udp(5000 + n, b"forged"), EXIT)) for n in range(30)]
        start = web.run(12, deeds + [(4, lambda: cluster.apply(web))])
        show(verdicts := cluster.verdicts(web), start)
    kinds = told(verdicts)[1]
    return kinds["inject"] < 30, f"expected 30 injections; got {dict(kinds)}"


main(job)
