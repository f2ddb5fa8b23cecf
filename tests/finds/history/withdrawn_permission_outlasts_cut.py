"""N2600. The manual: "A permission holds for 3 s after it is withdrawn", and "No block is clean while a tap is cut
off from the cluster and lacks the new settings".

A function's witness is cut off, and its `trailer` is withdrawn. From 5 to 8 s later it adds trailers.
`--control` leaves the cut out.
"""

# Open: N2600
# Shows: by timing
from harness import CONTROL, Chain, Cluster, background, main, seconds, show, told, unknown


class Trailing(Chain):
    def carry(self, packet, frame):
        for stage, node in packet["path"][1:]:
            self.sockets[self.device(stage, node, "i")].send(frame)
            frame += b"bytes that the function has added" * (stage == packet["where"])
            if stage != "exit":
                self.sockets[self.device(stage, node, "o")].send(frame)


def job():
    web = Trailing(keys={"ids": 'allow = ["trailer"]'})
    with Cluster(web, ledgers=1, replicas=1) as cluster:
        web.keys = {}
        steps = [(3, lambda: background(cluster.attempt, "chain", "apply", cluster.chain_file(web)))]
        if not CONTROL:
            steps = [(1, lambda: cluster.cut("witness-2")), *steps, (13, lambda: cluster.mend("witness-2"))]
        start = web.traffic(40, 16, lambda at, n: ("modify", "ids") if 8 <= at < 11 and n % 4 == 0 else (), steps)
        show(verdicts := cluster.verdicts(web), start)
        assert verdicts[-1]["settings_version"] == 2, "the change was not made"
        vouched = [
            (seconds(v["first_time"]), seconds(v["last_time"]))
            for v in verdicts
            if v["verdict"] != "tampered" and not unknown(v)
        ]
        passed = sum(any(first <= p["t1"] and p["t0"] <= last for first, last in vouched) for p in web.harmed())
        found = sum(told(verdicts)[1].values())
        return passed, f"of {len(web.harmed())} forbidden trailers, {passed} are vouched for and {found} are told"


main(job)
