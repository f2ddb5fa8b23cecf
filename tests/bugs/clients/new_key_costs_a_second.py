"""A chain's key is rotated under steady traffic. "About half a second" of it may go without a clean verdict.

Control: the key stays.
"""

# Open: N526
# Shows: by timing

import time

from harness import CONTROL, main, packet, read_all, seconds, send, thread


def body(cluster):
    token = cluster.add_tenant("a")
    cluster.add_chain("a", "web", 100)
    time.sleep(3)
    traffic = thread(send, lambda n: packet(100, n), 2000, 40)
    for _ in range(12):
        time.sleep(2.83)
        if not CONTROL:
            cluster.run("chain", "rotate-key", "web", "--tenant", "a")
    traffic.join()
    time.sleep(3)
    clean = read_all(token, "/v1/chains/web/verdicts?verdict=clean")
    spans = sorted((seconds(each["first_time"]), seconds(each["last_time"])) for each in clean)
    gaps = sorted(round(after[0] - before[1], 2) for before, after in zip(spans, spans[1:]))
    return gaps[-1] > 0.8, f"the longest times with no clean verdict were {gaps[-12:]} s"


main(body)
