"""N2609. The manual, of `trailer` among others: "A permission holds for 3 s after it is withdrawn".

A function's `trailer` is withdrawn. It adds trailers for 2 s more. `--control` has it stop before the change.
"""

# Open: N2609
# Shows: by timing
from harness import CONTROL, Chain, Cluster, main, show, told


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
        steps, until = [(4, lambda: cluster.apply(web))], 3.5 if CONTROL else 6
        start = web.traffic(40, 9, lambda at, n: ("modify", "ids") if at < until and n % 4 == 0 else (), steps)
        show(verdicts := cluster.verdicts(web), start)
        kinds = told(verdicts)[1]
        return kinds, f"expected no finding for {len(web.harmed())} allowed trailers; got {dict(kinds)}"


main(job)
