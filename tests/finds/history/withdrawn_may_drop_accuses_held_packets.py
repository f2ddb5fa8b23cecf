"""N2742. chains.md: "A packet is judged by the permissions under which it entered its function", and a function
that may drop may hold a packet for 30 s.

A firewall holds ten packets for 7 s each. Meanwhile its `may_drop` is withdrawn. No node fails. `--control` withdraws
the other function's.
"""

# Open: N2742
# Shows: by timing
import threading

from harness import CONTROL, Chain, Cluster, main, show, told


class Holding(Chain):
    def carry(self, packet, frame):
        def pass_on():
            for point in ("fw", 1, "o"), ("ids", 2, "i"), ("ids", 2, "o"), ("exit", 1, "i"):
                self.sockets[self.device(*point)].send(frame)

        self.sockets[self.device("fw", 1, "i")].send(frame)
        threading.Timer(7, pass_on).start() if packet["deed"] else pass_on()


def job():
    web = Holding(keys={"fw": "may_drop = true", "ids": "may_drop = true"})
    with Cluster(web, ledgers=1, replicas=1) as cluster:
        del web.keys["ids" if CONTROL else "fw"]
        # After the chain's first 33 s, in which such a function's extra packets are only doubted.
        steps = [(33, lambda: cluster.apply(web))]
        start = web.traffic(40, 41, lambda at, n: ("block", "fw") if 31 <= at < 32 and n % 4 == 0 else (), steps)
        show(verdicts := cluster.verdicts(web), start)
        kinds = told(verdicts)[1]
        return kinds, f"expected no finding for 10 packets that entered under may_drop; got {dict(kinds)}"


main(job)
