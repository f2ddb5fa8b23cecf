"""N8000. chains.md: a new key leaves no gap, whichever verifier has the chain and however far behind it is.

The verifiers are away for 10 s. Meanwhile the chain gets a new key, then a `select`, and 7 s later another key.
Deeds from 3.5 s after the `select` must all be told. With `--control` the first key is left out.
It belongs in tests/bugs/history.
"""

from harness import CONTROL, Chain, Cluster, main, show, told

VERIFIERS = ("verifier-1", "verifier-2", "spare")
DEEDS = (("drop", "tagger>fw"), ("inject", "fw>ids"), ("modify", "ids>exit"), ("reroute", "fw"))


def deed(at, n):
    return DEEDS[n // 2 % 4] if at > 5.5 and n % 2 == 0 else ()


def job():
    web = Chain()
    with Cluster(web, ledgers=1, replicas=1) as cluster:

        def new_key():
            cluster.run("chain", "rotate-key", "web")

        web.keys["chain"] = 'select = ["not vrrp"]'
        steps = [(0.5, lambda: cluster.kill(*VERIFIERS))] + [(1, new_key)] * (not CONTROL)
        steps += [(1.5, lambda: cluster.apply(web)), (8.5, new_key), (10.5, lambda: cluster.start(*VERIFIERS))]
        start = web.traffic(20, 13, deed, steps)
        show(verdicts := cluster.verdicts(web), start)
    ports, _ = told(verdicts)
    deeds = [packet for packet in web.packets if packet["deed"]]
    untold = [round(packet["t0"] - start, 1) for packet in deeds if packet["port"] not in ports]
    return bool(untold), f"{len(untold)} of {len(deeds)} deeds got no finding, at {untold}"


main(job)
