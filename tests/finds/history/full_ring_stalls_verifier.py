"""N3202. Promise 4: a tap's own trouble excuses only its own time, and only what it can explain.

A chain carries 20,000 packets/s. The witness of `ids` is paused from 1 to 21 s, so that its ring fills. The link from
the tagger to the firewall, whose taps are healthy, drops packets from 25 to 29 s. With `--control` the witness is cut
off for that time instead, which leaves the same backlog.
"""

# Open: N3202
# Needs: cores
# Shows: by timing
import time

from harness import CONTROL, Chain, Cluster, main, told, udp, unknown

RATE, BURST = 20000, 20


def job():
    web = Chain(keys={"chain": 'carries = "none"'})
    web.after_tagger = lambda line: line.close()  # Nothing is held, so each point is sent to in turn.
    with Cluster(web, ledgers=1, replicas=1) as cluster:
        begin, end = (cluster.cut, cluster.mend) if CONTROL else (cluster.pause, cluster.resume)
        lines, steps, dropped, start = list(web.sockets.values()), [(1, begin), (21, end)], set(), time.time()
        for first in range(0, 36 * RATE, BURST):
            at = first / RATE
            time.sleep(max(0, start + at - time.time()))
            if steps and at >= steps[0][0]:
                steps.pop(0)[1]("witness-2")
            frames = [udp(30000 + n % 30000, n.to_bytes(8, "big")) for n in range(first, first + BURST)]
            for line in lines:
                for frame in frames:
                    line.send(frame)
            if 25 <= at < 29 and first % (RATE // 5) == 0:
                dropped.add(port := 10000 + len(dropped))
                lines[0].send(udp(port, b"dropped"))
        verdicts = cluster.verdicts(web)
    found = dropped & told(verdicts)[0]
    excuses = sorted({f'{v["reason"]} at {v["where"]}' for v in verdicts if unknown(v) and v.get("where")})
    story = f"expected a finding for each of {len(dropped)} drops; got {len(found)}; excuses: {', '.join(excuses)}"
    return found != dropped, story


main(job)
