"""N2003. The brief, promise 4: "A tap's own trouble excuses only what it can explain: its own time".

Two chains have the same taps. One is idle for a minute, or for $IDLE seconds, and the other has a packet each second.
Their verifier is drained. Then a link drops every packet of both, and the witness below it restarts. The chain that
had been idle goes on excusing drops after the witness is back, for a 500th of its idle time. In `--control` neither
is idle.
"""

# Open: N2003
# Shows: by timing
import os
import time

from harness import CONTROL, Chain, Cluster, background, main, told

IDLE = int(os.environ.get("IDLE", 60))


def last_untold(cluster, chain):
    ports, _ = told(cluster.verdicts(chain))
    assert chain.harmed()[-1]["port"] in ports, "the last drop was not told"
    return max(packet["t0"] for packet in chain.harmed() if packet["port"] not in ports)


def job():
    idle, ticking = Chain("idle"), Chain("ticking")
    with Cluster(idle, ticking, ledgers=1, replicas=1) as cluster:

        def restart():
            time.sleep(1)
            cluster.kill("witness-1")
            cluster.start("witness-1")

        for second in range(IDLE):
            for chain in [ticking] + [idle] * (CONTROL or second == 0):
                chain.send(9000)
            time.sleep(1)
        cluster.run("node", "drain", "verifier-1")
        time.sleep(2)
        restarting, start = background(restart), time.time()
        for n in range(600):
            time.sleep(max(0, start + n / 100 - time.time()))
            for chain in (idle, ticking):
                chain.send(10000 + n, "drop", "tagger>fw")
        restarting.join()
        longer = last_untold(cluster, idle) - last_untold(cluster, ticking)
        return longer > 0.05, (
            f"expected one restart to excuse the same time on both chains; after {IDLE} s of idleness, drops went"
            f" untold for {longer:.2f} s longer"
        )


main(job)
