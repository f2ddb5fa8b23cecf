"""N3064. Untouched traffic gets no finding.

On the way back, UDP goes past a function by a routed link, which takes 200 ms. The function may send, and meanwhile
sends the same bytes by its own plain link. No node fails, and nobody tampers. With `--control` its bytes are others.
"""

# Open: N3064
# Shows: by timing
from harness import CONTROL, Cluster, main, show, told, udp
from played import EXIT, BothWays, port_of

TAGGER_BACK, FW_BACK, EXIT_BACK = ("tagger", 2, "i"), ("fw", 2, "o"), ("exit", 2, "i")


class Addressed(BothWays):
    def toml(self):
        text = super().toml()
        for stage in "fw", "exit":
            for point in f'{self.device(stage, 1, "i")}:rx', f'{self.device(stage, 2, "i")}:rx back':
                text = text.replace(point, point + " mac 02:00:00:00:00:01")
        return text


def play(web, frame):
    if port_of(frame) >= 30000:
        return web.take(frame, EXIT)
    web.take(udp(port_of(frame), b"others" if CONTROL else b"answer"), FW_BACK, EXIT_BACK, after=0.05)
    web.take(udp(port_of(frame), b"answer", ttl=63), EXIT_BACK, after=0.2)


def job():
    web = Addressed(play, chain="exit_routed = true", fw='select = ["tcp"]\nmay_send = true')
    with Cluster(web, ledgers=1, replicas=1) as cluster:
        answers = [(2 + n / 3, lambda n=n: web.take(udp(5000 + n, b"answer"), TAGGER_BACK)) for n in range(20)]
        start = web.run(13, answers)
        show(verdicts := cluster.verdicts(web), start)
    kinds = told(verdicts)[1]
    return kinds, f"expected no finding; got {dict(kinds)}"


main(job)
