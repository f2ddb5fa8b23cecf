"""All tenants' records go to a starting gateway in one message. Past 32 MiB, no gateway that restarts can ever serve.

It adds 1,300 tenants, each with the four push destinations that it may have, each with a receiver's authority of just
under 8 KB. The cluster accepts them all. Nothing is ever pushed. Then the only gateway is restarted, and must serve
again.

The control gives the same destinations to 700 tenants.
"""

import concurrent.futures
import json
import threading
import time

from harness import CONTROL, HUB, Cluster, chain_text, main, wait

TENANTS = 700 if CONTROL else 1300


def job():
    machines = {f"l{n}": ("", ["ledger"]) for n in range(1, 4)}
    machines |= {"front": ("", ["gateway", "verifier"]), "edge": ("", ["tagger", "exit", "verifier"])}
    with Cluster(machines, chain_text("web", 100, "edge-tagger", "edge-exit"), "replicas = 3") as cluster:
        one = (cluster.data / "ca.crt").read_text()
        authority, names, own = one * (8000 // len(one)), [f"t{n}" for n in range(TENANTS)], threading.local()

        def must(path, body, method=None):
            own.line = getattr(own, "line", None) or cluster.connect()
            for _ in range(20):
                code, answer = cluster.ask(path, body, tenant=None, method=method, line=own.line)
                if code in (200, 409):
                    return
                time.sleep(0.5)
            raise AssertionError((path, code, answer))

        def set_up(name):
            must(f"/v1/operator/tenants/{name}/push", {"allowed": [HUB]}, "PUT")
            for n in range(4):
                body = dict(name=f"d{n}", url=f"syslog+tls://{HUB}:6514", severity="critical", ca=authority)
                must(f"/v1/destinations?tenant={name}", body)

        must("/v1/operator/apply", {"tenants": [{"name": name} for name in names]})
        with concurrent.futures.ThreadPoolExecutor(24) as pool:
            list(pool.map(set_up, names))
        cluster.say(f"{TENANTS} tenants have their destinations")
        assert wait(lambda: cluster.ask("/v1/chains/web/verdicts")[0] == 200, 20)

        cluster.kill("front-gateway")
        cluster.start("front-gateway")
        began = time.time()
        served = wait(lambda: cluster.ask("/v1/chains/web/verdicts")[0] == 200, 45, 1)
        if served:
            return False, f"the gateway served again after {time.time() - began:.1f} s"
        print(*cluster.log("front-gateway").splitlines()[-2:], sep="\n")
        print("status:", cluster.run("status", check=False).stderr.strip())
        return True, f"45 s after its restart the gateway answers {json.dumps(cluster.ask('/v1/chains/web/verdicts'))}"


main(job)
