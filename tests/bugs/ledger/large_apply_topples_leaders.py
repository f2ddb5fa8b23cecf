"""One large call of /v1/operator/apply, even a dry run, stops every ledger node for seconds and is never answered.

Five ledger nodes, two verdict groups, and one tenant whose chain is read on a gateway of its own. The operator asks for
a dry run of 30,000 chains of another tenant, in one body of 12 MB (the limit is 16 MiB), up to three times. It must be
answered or refused for its size, and the reader must stay current.

The control asks for the same chains in calls of 500.
"""

import json
import time

from harness import CONTROL, Cluster, Follower, Traffic, chain_text, main, wait_for

CHAINS, SERVERS = 30_000, 100


def spec(n):
    server = f"s{n % SERVERS}"
    functions = [
        dict(name=name, witness=f"{server}-witness{k}", enters=[f"v{n}i{k}:tx"], leaves=[f"v{n}o{k}:rx"])
        for k, name in enumerate(("fw", "ids", "dpi"))
    ]
    ends = dict(tagger=f"{server}-tagger", tagger_at=[f"v{n}a:rx"], exit=f"{server}-exit", exit_at=[f"v{n}z:tx"])
    return dict(tenant="big", name=f"c{n}", vni=1000 + n, functions=functions, **ends)


def job():
    machines = {f"l{n}": ("", ["ledger"]) for n in range(1, 6)}
    machines |= {"front": ("", ["gateway"]), "back": ("", ["gateway"]), "edge": ("", ["tagger", "exit", "verifier"])}
    absent = {f"s{n}": ["tagger", "exit", "witness0", "witness1", "witness2"] for n in range(SERVERS)}
    web, size = chain_text("web", 100, "edge-tagger", "edge-exit"), 500 if CONTROL else CHAINS
    bodies = [
        json.dumps(dict(chains=[spec(n) for n in range(first, first + size)], dry_run=True), separators=(",", ":"))
        for first in range(0, CHAINS, size)
    ]
    with Cluster(machines, web, "groups = 2", tenants=("acme", "big"), absent=absent) as cluster:

        def terms():
            return sum(int(group["term"]) for group in wait_for(cluster.status, 60, "the status")["groups"])

        Traffic(cluster, {100: "edge-tagger"}, 100)
        reader = Follower(cluster, "back-gateway", ["web"])
        wait_for(lambda: not reader.behind(), 20, "a current reader")
        time.sleep(3)
        before, began, codes = terms(), time.time(), []
        for _ in range(1 if CONTROL else 3):
            codes += [cluster.ask("/v1/operator/apply", body, tenant=None, timeout=60)[0] for body in bodies]
            time.sleep(8)
        elections, spells = terms() - before, reader.spells(began)
        seen = (f"answers {sorted(set(codes))}; {elections} elections; the other tenant was behind in "
                f"{spells or 'no time'}")
        return elections > 0 or 503 in codes or bool(spells), seen


main(job)
