#!/usr/bin/env python3
"""A function with `may_drop` holds one packet for 8 s, and nobody tampers. Meanwhile its witness restarts, and then
the verifiers do. The packet reads `inject`.

With --key the witness restarts and the key is then rotated. With --nat the function translates too, and the key is
rotated, with no fault at all. With --control the last of these events is left out.
"""
# Fixed: N386 --nat
# Fixed: N387 --key
# Fixed: N387

import sys

from rig import CONTROL, Chain, Rig, findings, main, need, outcomes, port_of, udp

KEY, NAT = "--key" in sys.argv, "--nat" in sys.argv


def translate(frame):
    return udp(port_of(frame), frame[42:], src=bytes([203, 0, 113, 9]), ident=int.from_bytes(frame[18:20], "big"))


def job():
    chain = Chain("web", ["may_drop = true" + '; allow = ["nat"]' * NAT])
    chain.at["f1"] = lambda frame, out: out(translate(frame) if NAT else frame, 8 if port_of(frame) == 5000 else 0)
    with Rig(chain) as rig:
        rig.background(chain, 200, 14)
        rig.later(2, rig.send, chain, udp(5000, b"late"))
        if not NAT:
            rig.later(4, rig.kill, "witness-1")
            rig.later(4.1, rig.start, "witness-1")
        if not CONTROL and (KEY or NAT):
            rig.later(5.5, rig.cli_aside, "chain", "rotate-key", "web")
        elif not CONTROL:
            for node in ("verifier-1", "verifier-2"):
                rig.later(8, rig.kill, node)
                rig.later(8.1, rig.start, node)
        rig.run(19)
        rows = rig.verdicts(chain)
    need(rows, "no verdicts")
    print(f"blocks {outcomes(rows)}; findings {findings(rows)}")
    return findings(rows)


main(job)
