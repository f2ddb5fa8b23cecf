"""N3063. verdicts.md: a tap's trouble excuses no packets "that the selectors send another way".

A function gets only TCP, and may add a trailer. While its witness is down, the link that goes past it injects 20 UDP
packets. With `--control` it has no permission.
"""

# Open: N3063
# Shows: by timing
from harness import CONTROL, Cluster, main, show, told, udp
from played import EXIT, Played


def job():
    allow = "" if CONTROL else 'allow = ["trailer"]'
    web = Played(lambda web, frame: web.take(frame, EXIT), fw=f'select = ["tcp"]\n{allow}')
    with Cluster(web, ledgers=1, replicas=1) as cluster:
        deeds = [(5 + n / 5, lambda n=n: web.take(udp(5000 + n, b"forged"), EXIT)) for n in range(20)]
        outage = [(4, lambda: cluster.kill("witness-1")), (10, lambda: cluster.start("witness-1"))]
        start = web.run(15, deeds + outage)
        show(verdicts := cluster.verdicts(web), start)
    kinds = told(verdicts)[1]
    return kinds["inject"] < 20, f"expected 20 injections; got {dict(kinds)}"


main(job)
