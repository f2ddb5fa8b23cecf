"""V701. Coverage divides by all that the chain carried, and a packet that passed while nobody watched does not count
(the brief's main figure; api.md, Hours).

A chain carries 10,000 packets/s for 70 s. Its server's taps are paused for the middle 50 s, so their rings fill and the
packets pass unlogged, as when an overloaded tap sheds the chain. The fault stands if the signed report's `coverage` is
over 0.15 above the true share, which is its clean and tampered packets over those that reached the sink.

Control: the taps are killed for that time, and started again. The report is then right within a few hundredths.
"""

from harness import CONTROL, chain, count_of, main, time

TAPS = ("tagger-1", "witness-1", "exit-1")


def scene(cluster):
    cluster.apply(chain(), "--wait")
    time.sleep(1)
    stream = cluster.stream(10_000, size=1400)
    time.sleep(10)
    (cluster.kill if CONTROL else cluster.pause)(*TAPS)
    time.sleep(50)
    (cluster.start if CONTROL else cluster.resume)(*TAPS)
    time.sleep(10)
    stream.kill()
    time.sleep(3)
    cluster.settle()
    carried, total = count_of("sink1"), cluster.report()[0]["sum"]["total"]
    assert carried > 500_000, carried
    true = (total["clean"] + total["tampered"]) / carried
    return total["coverage"] > true + 0.15, (
        f"the chain carried {carried} packets, of which {true:.1%} were covered; the signed report counts "
        f"{total['packets']}, and says coverage {total['coverage']:.1%}, watched {total['watched']:.1%}, gaps "
        f"{total['gaps']}"
    )


main(scene)
