"""N2611. The manual: a tagger that falls silent "has no verdict for its last 3 s of blocks until it is back or taken
away; a stray covers that time".

The quieter of two taggers is cut off as the verifiers restart. The chain is read once it is complete again.
`--control` leaves the restart out.
"""

# Open: N2611
# Shows: by timing
from harness import CONTROL, Chain, Cluster, main, seconds, show

VERIFIERS = ["verifier-1", "verifier-2", "spare"]


def job():
    web = Chain(stages={"tagger": [1, 2], "fw": [1], "ids": [2], "exit": [1]})

    def steer(at, n):
        web.use["tagger"] = [2 if 4.4 <= at < 5.4 and n % 20 == 0 else 1]
        return ("modify", "ids") if at < 7 and n % 20 == 10 else ()  # A finding is saved with a checkpoint.

    with Cluster(web, ledgers=1, replicas=1) as cluster:
        steps = [(6.2, lambda: cluster.cut("tagger-2"))]
        if not CONTROL:
            steps = [(6.2, lambda: cluster.kill(*VERIFIERS)), *steps, (7, lambda: cluster.start(*VERIFIERS))]
        start = web.traffic(200, 16, steer, steps)
        show(verdicts := cluster.verdicts(web), start)
        first_log = next(v["flow"][:16] for v in verdicts if v["packets"] > 10)
        spans = [
            (seconds(v["first_time"]), seconds(v["last_time"]))
            for v in verdicts
            if v.get("where") == "tagger[n2]" or v["flow"][:16] != first_log
        ]
        sent = [p for p in web.packets if p["path"][0] == ("tagger", 2)]
        left = sum(not any(first - 0.01 <= p["t0"] <= last + 0.01 for first, last in spans) for p in sent)
        return left, f"of the silent tagger's {len(sent)} packets, {left} are in no block and under no record"


main(job)
