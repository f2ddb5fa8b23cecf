"""N2804. verdicts.md: "Trouble excuses only packets that can have passed that tap: ... none that the selectors send
another way".

The function gets only TCP, and its witness is down. Meanwhile the link from the tagger to the exit injects 20 UDP
packets. With `--control` the witness stays up.
"""

# Open: N2804
from harness import CONTROL, Cluster, main, show, told, udp
from played import EXIT, Played


def job():
    web = Played(lambda web, frame: web.take(frame, EXIT), fw='select = ["tcp"]')
    with Cluster(web, ledgers=1, replicas=1) as cluster:
        fault = [(2, lambda: cluster.kill("witness-1")), (9, lambda: cluster.start("witness-1"))]
        deeds = [(3 + n / 4, lambda n=n: web.take(udp(5000 + n, b"forged"), EXIT)) for n in range(20)]
        start = web.run(15, deeds + ([] if CONTROL else fault))
        show(verdicts := cluster.verdicts(web), start)
    kinds = told(verdicts)[1]
    return kinds["inject"] < 20, f"expected 20 injections; got {dict(kinds)}"


main(job)
