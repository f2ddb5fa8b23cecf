"""While a gateway's disk hangs, its `status` never answers, and nothing says that it is unwell.

Three machines each have a ledger node and a gateway. The disk of the first machine stops finishing its syncs. `status`
must then name that ledger node (S8), and either each gateway answers GET /v1/operator/status or its /healthz fails.

The control hangs only the ledger node's syncs.
"""

import subprocess
import time

from harness import CONTROL, Cluster, chain_text, main


def job():
    machines = {f"m{n}": ("", ["ledger", "gateway", "verifier"]) for n in range(1, 4)}
    machines |= {"edge": ("", ["tagger", "exit", "verifier"])}
    with Cluster(machines, chain_text("web", 100, "edge-tagger", "edge-exit"), "replicas = 3") as cluster:
        for node in ["m1-ledger"] + ["m1-gateway"] * (not CONTROL):
            cluster.set_disk(node, 10**9)
        time.sleep(10)
        began = time.time()
        try:
            done = cluster.run("status", check=False, timeout=90)
            said = (f"exited {done.returncode} after {time.time() - began:.1f} s "
                    f"({(done.stderr or done.stdout).splitlines()[0][:120]})")
        except subprocess.TimeoutExpired:
            done, said = None, "had not ended after 90 s"
        code, _ = cluster.ask("/v1/operator/status", tenant=None, gateway="m1-gateway", timeout=20)
        health, reads = cluster.scrape("m1-gateway", "/healthz")[0], cluster.ask("/v1/chains", gateway="m1-gateway")[0]
        seen = (f"the command {said}; that gateway gives {code or 'no answer in 20 s'} for the status, {health} for "
                f"/healthz and {reads} for /v1/chains")
        return not done or done.returncode != 0 or (code != 200 and health == 200), seen


main(job)
