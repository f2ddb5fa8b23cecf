"""N2602. The manual: "give it a permission, 2 s before you rely on that".

A function's witness is paused, and the function is given `nat`. From 3 to 6 s later it translates ports.
`--control` leaves the pause out, and `--cut` cuts the witness off instead.
"""

# Open: N2602
# Shows: by timing
import sys

from harness import CONTROL, Chain, Cluster, background, main, show, told, udp


class Translating(Chain):
    def carry(self, packet, frame):
        for stage, node in packet["path"][1:]:
            self.sockets[self.device(stage, node, "i")].send(frame)
            if stage == packet["where"]:
                frame = udp(packet["port"], frame[42:], to=8053)
            if stage != "exit":
                self.sockets[self.device(stage, node, "o")].send(frame)


def job():
    web = Translating()
    with Cluster(web, ledgers=1, replicas=1) as cluster:
        web.keys = {"fw": 'allow = ["nat"]'}
        harm, heal = (cluster.cut, cluster.mend) if "--cut" in sys.argv else (cluster.pause, cluster.resume)
        steps = [(3, lambda: background(cluster.attempt, "chain", "apply", cluster.chain_file(web)))]
        if not CONTROL:
            steps = [(2, lambda: harm("witness-1")), *steps, (10, lambda: heal("witness-1"))]
        start = web.traffic(40, 14, lambda at, n: ("modify", "fw") if 6 <= at < 9 else (), steps)
        show(verdicts := cluster.verdicts(web), start)
        assert verdicts[-1]["settings_version"] == 2, "the change was not made"
        kinds = told(verdicts)[1]
        return kinds, f"expected no finding for {len(web.harmed())} allowed translations; got {dict(kinds)}"


main(job)
