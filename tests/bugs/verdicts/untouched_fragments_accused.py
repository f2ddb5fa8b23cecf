"""A function with `nat` translates a service's address to a backend's, fragment by fragment. One datagram's last
fragment never reaches the chain. 2 s later the client sends a datagram straight to the backend, by chance with the same
IP id. Its fragments pass byte for byte, so there must be no finding. With --control the ids differ.
"""
# Fixed: N402

import os

from rig import A, B, CONTROL, Chain, Rig, findings, ip, main, need, outcomes, udp

SERVICE = bytes([10, 0, 0, 7])


def fragments(port, data, dst, ident):
    body = udp(port, data, dst=dst)[34:]
    return [ip(17, body[:800], A, dst, ident, fragment=0x2000), ip(17, body[800:], A, dst, ident, fragment=100)]


def job():
    chain, data = Chain("web", ['allow = ["nat"]']), os.urandom(1200)
    enters, leaves = (fragments(5000, data, dst, 9)[0] for dst in (SERVICE, B))
    direct = fragments(5001, os.urandom(1200), B, 9 + CONTROL)
    with Rig(chain) as rig:
        chain.at["f1"] = lambda frame, out: out(leaves if frame == enters else frame)
        rig.later(1, rig.send, chain, enters)
        for frame in direct:
            rig.later(3, rig.send, chain, frame)
        rig.background(chain, 100, 5)
        rig.run(8.5)
        rows = rig.verdicts(chain)
        need(rows and all(frame in chain.delivered for frame in direct), "packets were lost")
        print(f"verdicts {outcomes(rows)}, findings {findings(rows)}")
        return bool(findings(rows))


main(job)
