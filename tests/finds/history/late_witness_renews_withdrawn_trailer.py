"""N2740. chains.md: `trailer` holds "for 3 s after" it is withdrawn. The brief, promise 3: clean is earned.

A witness is cut off while its function's `trailer` is withdrawn, and hears of that 6 s later. The function adds a
trailer to every packet from 5 s after the withdrawal on. `--control` leaves the cut out.
"""

# Open: N2740
# Shows: by timing
from harness import CONTROL, Chain, Cluster, background, main, seconds, show, unknown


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
            steps = [(2.5, lambda: cluster.cut("witness-2")), *steps, (9, lambda: cluster.mend("witness-2"))]
        start = web.traffic(40, 20, lambda at, n: ("modify", "ids") if at >= 8 else (), steps)
        show(verdicts := cluster.verdicts(web), start)
        assert verdicts[-1]["settings_version"] == 2, "the change was not made"
        vouched = [
            (round(seconds(v["first_time"]) - start - 3, 1), v["packets"], v["verdict"])
            for v in verdicts
            if seconds(v["first_time"]) > start + 8 and v["verdict"] != "tampered" and not unknown(v)
        ]
        return vouched, f"expected no block with trailers vouched for; got (s after the withdrawal, packets) {vouched}"


main(job)
