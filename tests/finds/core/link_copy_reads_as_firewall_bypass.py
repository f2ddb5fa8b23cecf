"""H106. verdicts.md: a `reroute` is a packet that "was seen before and after a function but not on both of its
sides"; an extra copy is an `inject` where it appeared.

A chain has a firewall with `may_drop` and a second function, which gets a permission. From 10 s later the link
between them duplicates ten packets, each of which the firewall's witness saw enter and leave. The control changes
nothing. """

# Open: H106
# Shows: by timing
import os

from harness import CONTROL, Chain, Rig, findings, main, need, port_of, udp


def job():
    chain = Chain("c", ["may_drop = true", ""])
    chain.at["link 1"] = lambda frame, out: [out(frame) for _ in range(2 if port_of(frame) < 30000 else 1)]
    with Rig(chain) as rig:
        rig.background(chain, 10, 27)
        rig.stream(chain, 1, 13, 23, lambda n: udp(10000 + n, os.urandom(20) + b"twice"))
        if not CONTROL:
            chain.functions[1] = 'allow = ["trailer"]'
            rig.later(3, rig.change, chain)
        rig.run(31)
        rows = rig.verdicts(chain)
    need(sum(frame.endswith(b"twice") for frame in chain.delivered) == 20, "the copies were not delivered")
    print(next((each for row in rows for each in row["findings"] if each["kind"] != "inject"), ""))
    print(f"expected 10 of inject at f1>f2; got {findings(rows)}")
    return findings(rows) != {"inject at f1>f2": 10}


main(job)
