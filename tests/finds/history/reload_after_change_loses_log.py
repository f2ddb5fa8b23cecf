"""N2004. install.md: a witness in the kernel that is reloaded "misses no packet", and none of the exceptions is a
new `max_delay`. chains.md: that change costs "No gap".

The verifier stalls for a second. Meanwhile the chain gets a new `max_delay`, and the witness of `ids` is reloaded. The
link below that injects packets throughout. `--control` changes no setting.
"""

# Open: N2004
# Shows: by timing
import signal
import time

from harness import CONTROL, Chain, Cluster, background, main, untold


def job():
    web = Chain()
    with Cluster(web, ledgers=1, replicas=1) as cluster:
        web.keys["chain"] = "" if CONTROL else 'max_delay = "5ms"'

        def reload():
            old = cluster.processes["old witness"] = cluster.processes["witness-2"]
            old.send_signal(signal.SIGUSR2)
            time.sleep(0.5)
            cluster.start("witness-2")

        steps = [
            (3, lambda: cluster.pause("verifier-1")),
            (3, lambda: background(cluster.apply, web)),
            (3.7, lambda: background(reload)),
            (4, lambda: cluster.resume("verifier-1")),
        ]
        start = web.traffic(40, 10, lambda at, n: ("inject", "ids>exit") if n % 2 else (), steps)
        return untold(web, cluster.verdicts(web), start)


main(job)
