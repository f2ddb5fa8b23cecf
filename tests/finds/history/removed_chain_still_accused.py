"""N2001. chains.md: `chain remove` "Ends the chain. ... taps in the kernel only stop watching it", and a change may be
relied on after 2 s. The brief, promise 4: honest traffic gets no finding.

The operator removes a chain. 2.2 s after the command has succeeded, the traffic is no longer steered through the
functions. `--control` stops the traffic before the removal.
"""

# Open: N2001
# Shows: by timing
import time

from harness import CONTROL, Chain, Cluster, main, seconds, show, told, unknown


def job():
    web = Chain()
    with Cluster(web, ledgers=1, replicas=1) as cluster:

        def remove():
            time.sleep(CONTROL)
            cluster.run("chain", "remove", "web")
            time.sleep(2.2)
            web.use = {"tagger": [1], "exit": [1]}

        start = web.traffic(100, 3 if CONTROL else 13, steps=[(3, remove)])
        time.sleep(max(0, start + 16 - time.time()))
        verdicts = cluster.get("/v1/chains/web/verdicts?limit=10000")["verdicts"]
        show(verdicts, start)
        assert any(v["packets"] and not unknown(v) for v in verdicts), "nothing was judged"
        found = dict(told(verdicts)[1])
        blind = [v for v in verdicts if unknown(v) and seconds(v["first_time"]) > start + 1]
        incidents = [(each["type"], each["severity"]) for each in cluster.get("/v1/incidents")["incidents"]]
        return bool(found), (
            f"expected no finding on honest traffic; got {found}, and {len(blind)} verdicts of unknown contents on"
            f" {sum(v['packets'] for v in blind)} packets. Incidents: {incidents}"
        )


main(job)
