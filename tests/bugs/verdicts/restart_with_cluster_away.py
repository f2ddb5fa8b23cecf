"""An inline exit restarts with the cluster unreachable. It waits for that, and must stop waiting in time to forward.

That is within 1 s, or on a slow machine within 0.8 s more than it takes with the cluster in touch. The quickest of
three restarts counts. With `--control` the cluster stays in touch.
"""

# Fixed: N914
# Needs: priority

from rig import CONTROL, Chain, Rig, main, need, udp


def job():
    chain = Chain("web", [])

    def restart():
        rig.kill("exit")
        rig.run(rig.now() + 0.3)
        before, started = len(chain.delivered), rig.now()
        rig.start("exit")
        while len(chain.delivered) == before and rig.now() < started + 5:
            rig.run(rig.now() + 0.01)
        return rig.now() - started

    with Rig(chain) as rig:
        rig.stream(chain, 200, 0, 60, lambda n: udp(4000, b"%d" % n))
        in_touch = max(restart() for _ in range(3))
        rig.pause("ledger", not CONTROL)
        cut_off = min(restart() for _ in range(3))
    need(in_touch < 5, "it did not forward with the cluster in touch")
    print(f"it forwarded again after {in_touch:.2f} s in touch, and {cut_off:.2f} s cut off")
    return cut_off > max(1, in_touch + 0.8)


main(job)
