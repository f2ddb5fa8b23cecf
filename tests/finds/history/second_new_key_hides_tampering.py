"""H1115. Two new keys in a row leave what a link does for the next 3 s without a finding.

Promise (docs/operations.md, "What a change costs"): for a new key, "No gap". The only cost that it gives for a
second is that "an injection by a function that may drop reads `late_or_injected`". No function here may drop.

Trigger: `chain rotate-key` twice, 0.3 s apart, on a healthy chain whose links drop and inject a few packets. With
--control it is given once. """

# Open: H1115
# Shows: by timing
from collections import Counter

from harness import CONTROL, Chain, Cluster, main, seconds, show, told, unknown


def job():
    web = Chain()
    with Cluster(web) as cluster:
        steps = [(at, lambda: cluster.run("chain", "rotate-key", "web")) for at in (6, 6.3)[: 1 if CONTROL else 2]]
        deeds = {0: ("inject", "ids>exit"), 10: ("drop", "tagger>fw")}
        start = web.traffic(200, 19, lambda at, n: deeds.get(n % 20) if 1 < at < 15 else (), steps)
        verdicts = cluster.verdicts(web)
        show(verdicts, start)
        done, (_, found) = Counter(packet["deed"] for packet in web.harmed()), told(verdicts)
        excuses = {v["reason"] for v in verdicts if unknown(v) and seconds(v["last_time"]) > start}
        return done - found, f"expected findings of {dict(done)}; got {dict(found)}, and the excuses {sorted(excuses)}"


main(job)
