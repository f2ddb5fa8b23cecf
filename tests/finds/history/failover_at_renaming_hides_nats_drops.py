"""N2741. chains.md lets a new `nat` hide "drops of the last 3 s" inside its function, and a new key has "No gap". The
brief, promise 4: only a tap's own trouble excuses.

A function that may not drop is given `nat`, in one chain after another. From 30 s on it drops every third packet.
The verifier is killed 34.5 to 36.5 s after those changes. No tap fails. `--control` leaves the kill out.
"""

# Open: N2741
# Shows: by timing
import time
from concurrent.futures import ThreadPoolExecutor

from harness import CONTROL, Chain, Cluster, main, untold


def job():
    chains = [Chain(f"web{n}") for n in range(14)]
    with Cluster(*chains, ledgers=1, replicas=1) as cluster, ThreadPoolExecutor(len(chains)) as pool:

        def play(nth, web):
            web.keys = {"ids": 'allow = ["nat"]'}
            steps = [(1 + 0.15 * nth, lambda: cluster.apply(web))]
            start = web.traffic(20, 42, lambda at, n: ("drop", "ids") if at > 30 and n % 3 == 0 else (), steps)
            return untold(web, cluster.verdicts(web), start)

        results = pool.map(play, range(len(chains)), chains)
        time.sleep(37.5)
        if not CONTROL:
            cluster.kill("verifier-1")
        stories = [story for shows, story in results if shows]
        return stories, f"{len(stories)} of {len(chains)} chains hid drops. {' '.join(stories[:1])}"


main(job)
