"""N8004. networks.md: adding an instance, or taking an idle one away, leaves no gap.

A chain has taggers and exits on about 20 of 24 servers, and up to five of each carry its traffic. With no fault, an
idle instance leaves or one joins twice a second. Deeds between the two witnesses must all be told.
With `--control` the lists never change.
"""

import random
import time

from harness import CONTROL, Chain, Cluster, main, show, thread, told

SERVERS, SECONDS = range(1, 25), 50


def deed(_, n):
    return () if n % 10 else (random.choice(["drop", "modify", "inject"]), random.choice(["fw", "fw>ids", "ids"]))


def churn(cluster, web, until):
    dice, used = random.Random(), {}
    while time.time() < until:
        old = web.stages[stage := dice.choice(["tagger", "exit"])]
        used |= {(stage, n): time.time() for n in web.use[stage]}
        idle = [n for n in old if used.get((stage, n), 0) < time.time() - 4]
        free = [n for n in SERVERS if n not in old]
        if free and (dice.random() < 0.5 or len(old) < 15 or not idle):
            new = old + [dice.choice(free)]
        else:
            gone = dice.choice(idle)
            new = [n for n in old if n != gone]
        web.stages[stage] = old if CONTROL else new
        (cluster.root / "chain.toml").write_text(web.toml())
        while (code := cluster.run("chain", "apply", "chain.toml", check=False).returncode) == 1:
            pass
        web.stages[stage] = old if code else web.stages[stage]  # It is refused once too many changes wait.
        web.use = web.use | {stage: (web.use[stage] + [dice.choice(web.stages[stage])])[-5:]}
        time.sleep(0.25)


def job():
    web = Chain(stages={"tagger": list(SERVERS[:20]), "fw": [1], "ids": [2], "exit": list(SERVERS[:20])})
    cluster = Cluster(web, ledgers=1, replicas=1)
    cluster.nodes |= {f"{role}-{n}": (role, f"e{n}") for n in SERVERS for role in ("tagger", "exit")}
    cluster.ports = {node: 7100 + 10 * n for n, node in enumerate(cluster.nodes)}
    for n in SERVERS:
        web.wire("tagger", n)
        web.wire("exit", n)
    with cluster:
        changing = thread(churn, cluster, web, time.time() + SECONDS - 3)
        start = web.traffic(50, SECONDS, deed)
        changing.join()
        time.sleep(4)
        show(verdicts := cluster.verdicts(web), start)
    ports, kinds = told(verdicts)
    deeds = [packet for packet in web.packets if packet["deed"]]
    untold = [round(packet["t0"] - start) for packet in deeds if packet["port"] not in ports]
    restarts = sum(verdict.get("reason") == "tagger_restarted" for verdict in verdicts)
    seen = f"{len(untold)} of {len(deeds)} deeds got no finding, in seconds {sorted(set(untold))}"
    return kinds.total() < len(deeds), seen + f"; {restarts} records say that a tagger restarted"


main(job)
