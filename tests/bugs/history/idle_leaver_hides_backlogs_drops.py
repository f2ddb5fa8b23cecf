"""N8001. chains.md: a new path may hide the drops of its last 3 s, however far behind the verifier is.

The link to `fw` dies while the verifiers are away, and 9 s later the operator takes `fw` out of the chain. Every
drop of over 4 s before that must be told. With `--standby` the link drops one packet in four, and the new path
leaves out an idle standby. With `--control` the new path keeps all its taps. It belongs in tests/bugs/history.
"""

import sys

from harness import CONTROL, Chain, Cluster, main, show, told

VERIFIERS = ("verifier-1", "verifier-2", "spare")
STANDBY = "--standby" in sys.argv


def deed(at, n):
    return ("drop", "tagger>fw") if at > 1.5 and not (STANDBY and n % 4) else ()


def job():
    web = Chain(stages={"tagger": [1], "fw": [1, 3] if STANDBY else [1], "ids": [2], "exit": [1]})
    with Cluster(web, ledgers=1, replicas=1) as cluster:
        start = web.traffic(20, 10.5, deed, [(1, lambda: cluster.kill(*VERIFIERS))])
        web.keys["chain"] = 'select = ["not vrrp"]'
        if not CONTROL and STANDBY:
            web.stages["fw"] = [1]
        elif not CONTROL:
            del web.stages["fw"]
        cluster.apply(web)
        cluster.start(*VERIFIERS)
        show(verdicts := cluster.verdicts(web), start)
    ports, _ = told(verdicts)
    drops = [packet for packet in web.packets if packet["deed"] and packet["t0"] < start + 6.5]
    untold = sum(packet["port"] not in ports for packet in drops)
    return untold > 0, f"{untold} of {len(drops)} drops, of 4 to 9 s before the change, got no finding"


main(job)
