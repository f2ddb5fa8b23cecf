"""V1302, V1323. A kernel chain carries 100 packets/s. Its tagger is dead for 16 s of about 46.

A report that is signed while the tagger is still dead, and one from after its return, must each give the share of
time that was watched, and of packets that were covered, to within five points. Control: the tagger stays up.
"""

import time

from harness import CONTROL, chain, count_of, main


def scene(cluster):
    cluster.apply(chain(), "--wait")
    began, seen = time.time(), []

    def compare(down):
        truth = (1 - down / (time.time() - began), count_of("sink1"))
        total = cluster.report()[0]["sum"]["total"]
        covered = (total["clean"] + total["tampered"]) / truth[1]
        seen.extend([(total["watched"], truth[0]), (total["coverage"], covered)])

    stream = cluster.stream(100)
    time.sleep(20)
    if not CONTROL:
        cluster.kill("tagger-1")
    died = time.time()
    time.sleep(16)
    if not CONTROL:
        compare(time.time() - died)
        cluster.start("tagger-1")
    down = 0 if CONTROL else time.time() - died
    time.sleep(10)
    stream.kill()
    cluster.settle()
    compare(down)
    return any(abs(said - true) > 0.05 for said, true in seen), (
        "watched and covered, as reported and in truth: " + ", ".join(f"{a:.1%} for {b:.1%}" for a, b in seen)
    )


main(scene)
