"""N8005. Promise 6: verdicts come within 2 s, also while guests migrate every second.

A chain has taggers and exits on 12 servers, and four of each carry its traffic. With no fault, an idle instance
leaves or comes back twice a second. The chain must never be over 6 s behind.
With `--control` nothing changes.
"""

import json
import random
import time

from harness import CONTROL, Chain, Cluster, fetch, main, thread

SERVERS, BUSY, SECONDS = range(1, 13), [1, 2, 3, 4], 45
DEEDS = (("drop", "fw"), ("modify", "fw>ids"), ("inject", "ids"))


def churn(cluster, web, until):
    dice, idle = random.Random(1), [n for n in SERVERS if n not in BUSY]
    for step in range(1000):
        if time.time() > until:
            return
        stage, node = ("exit", dice.choice(idle)) if step % 2 else ("tagger", idle[step // 2 % len(idle)])
        web.stages[stage] = sorted(set(web.stages[stage]) ^ {node})
        (cluster.root / "chain.toml").write_text(web.toml())
        cluster.run("chain", "apply", "chain.toml", check=False)
        time.sleep(0.3)


def watch(cluster, ages, until):
    token = (cluster.root / "data/tenants/acme.token").read_text().strip()
    while time.sleep(1) or time.time() < until:
        status, text = fetch(token, "/v1/chains/web/verdicts?limit=1", cluster.ports["gateway-1"] + 2)
        ages += [json.loads(text)["freshness"]["age_ms"] or 0] if status == 200 else []


def job():
    web = Chain(stages={"tagger": list(SERVERS), "fw": [1], "ids": [2], "exit": list(SERVERS)})
    web.use |= {"tagger": BUSY, "exit": BUSY}
    cluster, ages = Cluster(web, ledgers=1, replicas=1), []
    cluster.nodes |= {f"{role}-{n}": (role, f"e{n}") for n in SERVERS for role in ("tagger", "exit")}
    cluster.ports = {node: 7100 + 10 * n for n, node in enumerate(cluster.nodes)}
    with cluster:
        until = time.time() + SECONDS
        threads = [thread(watch, cluster, ages, until)] + ([] if CONTROL else [thread(churn, cluster, web, until)])
        web.traffic(50, SECONDS, lambda _, n: DEEDS[n // 11 % 3] if n % 11 == 0 else ())
        for each in threads:
            each.join()
    return max(ages) > 6000, f"the chain's ages in ms, second by second: {ages}"


main(job)
