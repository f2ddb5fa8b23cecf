"""A ledger node with an empty disk does not catch up over a slow link, because each chunk is sent again and again.

Five ledger nodes and four verdict groups, which get about 5 MB each. One node's disk is emptied, and it starts again
behind a link of 20 Mbit/s. It must be healthy within four times what that link needs for the bytes of the same transfer
over a fast one.

The control makes the link 200 Mbit/s, and holds it to the same rule plus 5 s.
"""

import json
import shutil
import time

from harness import CONTROL, Cluster, Traffic, chain_text, main, shell, wait

GROUPS, MBIT = 4, 200 if CONTROL else 20


def sent_mib():
    return json.loads(shell("ip", "-j", "-s", "link", "show", "m0"))[0]["stats64"]["tx"]["bytes"] / 2**20


def refill(cluster, patience):
    cluster.kill("l1-ledger")
    shutil.rmtree(cluster.state("l1-ledger"))
    time.sleep(2)
    before, began = sent_mib(), time.time()
    cluster.start("l1-ledger")
    time.sleep(1)
    done = wait(lambda: (cluster.status() or {}).get("health") == "healthy", patience, 0.5)
    return done, time.time() - began, sent_mib() - before


def job():
    machines = {f"l{n}": ("", ["ledger"]) for n in range(1, 6)} | {"front": ("", ["gateway", "verifier"])}
    machines |= {f"e{n}": ("", ["tagger", "exit", "verifier"]) for n in range(GROUPS)}
    each = 'flows = "connection"'
    chains = "".join(chain_text(f"c{n}", 100 + n, f"e{n}-tagger", f"e{n}-exit", more=each) for n in range(GROUPS))
    with Cluster(machines, chains, f"groups = {GROUPS}") as cluster:
        traffic = Traffic(cluster, {100 + n: f"e{n}-tagger" for n in range(GROUPS)}, 4000, connections=10**7)
        time.sleep(18)
        traffic.stop()
        time.sleep(6)
        done, took, needed = refill(cluster, 30)
        assert done and needed > 10, (done, needed)
        cluster.say(f"over a fast link it took {took:.1f} s and {needed:.0f} MiB")

        shell("tc", "qdisc", "add", "dev", "m0", "root", "tbf", "rate", f"{MBIT}mbit", "burst", "64k", "latency",
              "50ms")
        least = needed * 8.4 / MBIT
        done, took, sent = refill(cluster, 4 * least + 5)
        state = "healthy" if done else "still not healthy"
        return not done, (f"{state} after {took:.0f} s and {sent:.0f} MiB, where {least:.0f} s and {needed:.0f} MiB "
                          "would do")


main(job)
