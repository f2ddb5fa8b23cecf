"""A function is taken out of a chain, and the packets that were slowly on their way through it are lost.

The link before it and the function each hold a packet for 2.5 s, in order. With `--control` it is not taken out.
"""

# Open: N916

from rig import CONTROL, Chain, Rig, main, need, udp

HOLD_S, RATE, END = 2.5, 20, 8


def job():
    chain = Chain("web", ["", ""])
    chain.at["link 1"] = chain.at["f2"] = lambda frame, out: out(frame, HOLD_S)
    with Rig(chain) as rig:
        rig.stream(chain, RATE, 0, END, lambda n: udp(4000, b"%d" % n))
        if not CONTROL:
            rig.later(3, rig.cli_aside, "chain", "remove-function", "web", "f2")
        rig.run(END + 2 * HOLD_S + 2)
    need(chain.delivered, "nothing was delivered")
    print(f"{len(chain.delivered)} of {RATE * END} were delivered")
    return len(chain.delivered) < RATE * END


main(job)
