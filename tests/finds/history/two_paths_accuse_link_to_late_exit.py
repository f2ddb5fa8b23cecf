"""N3402. Honest links are not accused. chains.md: "Each log is judged by the settings of its time".

The exit is cut off from the cluster for 12 s. Meanwhile the firewall gets `drop tcp`, and loses it again 5 s later.
No packet is harmed. With `--control` it keeps the permission.
"""

# Open: N3402
# Shows: by timing
from harness import CONTROL, Chain, Cluster, background, main, show, told


def job():
    web = Chain()
    with Cluster(web, ledgers=1, replicas=1) as cluster:

        def change(text):
            web.keys["fw"] = text
            background(cluster.attempt, "chain", "apply", cluster.chain_file(web))

        steps = [(1, lambda: cluster.cut("exit-1")), (3, lambda: change('allow = ["drop tcp"]'))]
        steps += [] if CONTROL else [(8, lambda: change(""))]
        start = web.traffic(20, 17, steps=steps + [(13, lambda: cluster.mend("exit-1"))])
        show(verdicts := cluster.verdicts(web), start)
    kinds = told(verdicts)[1]
    return bool(kinds), f"expected no finding; got {dict(kinds)}"


main(job)
