"""N2007. chains.md: a new `max_delay` costs "No gap", and "what came before the change is judged first".

While the verifier stalls for a second, the chain's `max_delay` is changed twice. The last link injects packets
throughout. `--control` changes it once.
"""

# Open: N2007
# Shows: by timing
from harness import CONTROL, Chain, Cluster, main, untold


def job():
    web = Chain()
    cluster = Cluster(web, ledgers=1, replicas=1)
    del cluster.nodes["spare"]  # So the chain cannot move.
    with cluster:

        def change(delay):
            web.keys["chain"] = f'max_delay = "{delay}ms"'
            cluster.apply(web)

        steps = [
            (3, lambda: cluster.pause("verifier-1")),
            (3.4, lambda: change(4)),
            (3.7, lambda: change(4 if CONTROL else 5)),
            (4, lambda: cluster.resume("verifier-1")),
        ]
        start = web.traffic(40, 10, lambda at, n: ("inject", "ids>exit") if n % 2 else (), steps)
        return untold(web, cluster.verdicts(web), start)


main(job)
