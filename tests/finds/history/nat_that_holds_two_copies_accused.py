"""N2802. verdicts.md: a packet "that a function lets go within 30 s stays counted as blocked".

A NAT that may drop holds a packet for 20 s, and likewise its retry, which comes 18 s after it. No node fails. With
`--control` the second packet has other bytes.
"""

# Open: N2802
from harness import CONTROL, Cluster, main, show, told, udp
from played import EXIT, FW_IN, FW_OUT, Played, port_of


def play(web, frame):
    web.take(frame, FW_IN)
    web.take(udp(port_of(frame) + 10000, frame[42:]), FW_OUT, EXIT, after=20 * (port_of(frame) == 4500))


def job():
    web = Played(play, fw='may_drop = true\nallow = ["nat"]')
    with Cluster(web, ledgers=1, replicas=1) as cluster:
        start = web.run(44, [(1, udp(4500, b"request")), (19, udp(4500, b"another" if CONTROL else b"request"))])
        show(verdicts := cluster.verdicts(web), start)
    kinds = told(verdicts)[1]
    return kinds, f"expected no finding for two packets that were each held for 20 s; got {dict(kinds)}"


main(job)
