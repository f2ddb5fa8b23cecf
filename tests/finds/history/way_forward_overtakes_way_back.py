"""N2805. verdicts.md: a hop may hold a packet for 3 s, unless later ones come out of it first.

One tagger and one exit have both directions, and UDP goes past the only function, which gets TCP. The way back has a
queue of 600 ms, and loses and reorders nothing. With `--control` the way forward has such a queue too.
"""

# Open: N2805
# Shows: by timing
from harness import CONTROL, Cluster, main, show, told, udp
from played import EXIT, BothWays, port_of

BACK_IN, BACK_OUT = ("tagger", 2, "i"), ("exit", 2, "i")


def play(web, frame):
    is_answer = port_of(frame) == 53
    web.take(frame, BACK_OUT if is_answer else EXIT, after=0.6 * (is_answer or CONTROL))


def job():
    web = BothWays(play, fw='select = ["tcp"]')
    with Cluster(web, ledgers=1, replicas=1) as cluster:
        answers = [(1 + n / 10, lambda n=n: web.take(udp(53, b"answer", to=30000 + n), BACK_IN)) for n in range(50)]
        start = web.run(10, answers)
        show(verdicts := cluster.verdicts(web), start)
    kinds = told(verdicts)[1]
    return kinds, f"expected no finding for 50 answers that arrived in order; got {dict(kinds)}"


main(job)
