"""N2607. The manual: "A permission holds for 3 s after it is withdrawn", and "No block is clean while a tap is cut
off from the cluster and lacks the new settings".

A chain's taps and verifier are cut off, and `may_send` is withdrawn. From 5 to 8 s later the function forges packets.
`--control` leaves the cut out.
"""

# Open: N2607
# Shows: by timing
from harness import CONTROL, Chain, Cluster, background, main, show, told, unknown

NODES = ["tagger-1", "witness-1", "witness-2", "exit-1", "verifier-1", "verifier-2", "spare"]


def job():
    web = Chain(keys={"ids": "may_send = true"})
    with Cluster(web, ledgers=1, replicas=1) as cluster:
        web.keys = {}
        steps = [(3, lambda: background(cluster.attempt, "chain", "apply", cluster.chain_file(web)))]
        if not CONTROL:
            steps = [(1, lambda: [*map(cluster.cut, NODES)]), *steps, (13, lambda: [*map(cluster.mend, NODES)])]
        start = web.traffic(40, 22, lambda at, n: ("inject", "ids") if 8 <= at < 11 and n % 4 == 0 else (), steps)
        show(verdicts := cluster.verdicts(web), start)
        assert "may_send = true" not in cluster.run("chain", "list", "--toml"), "the change was not made"
        passed = sum(v.get("policy_sends", 0) for v in verdicts if v["verdict"] != "tampered" and not unknown(v))
        found = sum(told(verdicts)[1].values())
        return passed, f"of {len(web.harmed())} forgeries, {passed} pass as policy and {found} are told"


main(job)
