"""N2601. The manual: "give it a permission, 2 s before you rely on that", and "a witness is blind until it hears of a
new `trailer`".

A function's witness is paused, and the function is given `trailer`. From 3 to 6 s later it adds trailers.
`--control` leaves the pause out.
"""

# Open: N2601
# Shows: by timing
from harness import CONTROL, Chain, Cluster, background, main, show, told


class Trailing(Chain):
    def carry(self, packet, frame):
        for stage, node in packet["path"][1:]:
            self.sockets[self.device(stage, node, "i")].send(frame)
            frame += b"bytes that the function has added" * (stage == packet["where"])
            if stage != "exit":
                self.sockets[self.device(stage, node, "o")].send(frame)


def job():
    web = Trailing()
    with Cluster(web, ledgers=1, replicas=1) as cluster:
        web.keys = {"ids": 'allow = ["trailer"]'}
        steps = [(6, lambda: background(cluster.attempt, "chain", "apply", cluster.chain_file(web)))]
        if not CONTROL:
            steps = [(1, lambda: cluster.pause("witness-2")), *steps, (14, lambda: cluster.resume("witness-2"))]
        start = web.traffic(40, 17, lambda at, n: ("modify", "ids") if 9 <= at < 12 and n % 4 == 0 else (), steps)
        show(verdicts := cluster.verdicts(web), start)
        assert verdicts[-1]["settings_version"] == 2, "the change was not made"
        kinds = told(verdicts)[1]
        return kinds, f"expected no finding for {len(web.harmed())} allowed trailers; got {dict(kinds)}"


main(job)
