"""N2308. verdicts.md: "A finding that names a connection names the true one", and it "names none if the packet may be
any of several connections'".

A NAT with `may_drop` blocks three packets a second from port 2323. On one chain it alters five packets of other
connections, and on another it replays five. In the control it blocks nothing.
"""

# Open: N2308
# Shows: by timing
import os

from harness import CONTROL, Chain, Rig, main, need, port_of, udp


def translate(frame, data=None):
    ident = int.from_bytes(frame[18:20], "big")
    return udp(port_of(frame), data or frame[42:], src=bytes([203, 0, 113, 1]), ident=ident)


def nat(deed):
    def hook(frame, out):
        if port_of(frame) >= 30000:
            out(translate(frame))
        elif port_of(frame) != 2323:
            for each in deed(frame):
                out(each)

    return hook


def job():
    deeds = {"alters": lambda frame: [translate(frame, b"forged")], "replays": lambda frame: [translate(frame)] * 2}
    chains = [Chain(name, ['may_drop = true; allow = ["nat"]']) for name in deeds]
    with Rig(*chains) as rig:
        for chain in chains:
            chain.at["f1"] = nat(deeds[chain.name])
            rig.background(chain, 100, 14)
            rig.stream(chain, 0.5, 2, 11, lambda n: udp(10000 + n, os.urandom(20)))
            if not CONTROL:
                rig.stream(chain, 3, 0, 13, lambda n: udp(2323, os.urandom(20)))
        rig.run(18)
        named = {
            chain.name: [each.get("src_port") for row in rig.verdicts(chain) for each in row["findings"]]
            for chain in chains
        }
    need(all(named.values()), "the deeds were not told")
    print(f"expected findings on ports 10000 to 10004, or on none; got {named}")
    return any(2323 in ports for ports in named.values())


main(job)
