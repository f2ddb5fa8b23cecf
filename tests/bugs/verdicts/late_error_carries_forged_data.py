"""A firewall blocks five datagrams of 20 bytes. 6 s later it answers each with an error that "quotes" 900 of its own.

That must be a finding. With --new-key the chain gets a new key in between. With --control it answers after 1 s.
"""

# Fixed: N606
# Fixed: N606 --new-key

import sys

from rig import A, B, CONTROL, Chain, Rig, checksum, findings, ip, main, need, outcomes, udp


def error(frame):
    rest = bytes(4) + frame[14:42] + b"EVIL" * 225
    return ip(1, b"\3\3" + checksum(b"\3\3" + rest) + rest, B, A)


def job():
    chain = Chain("web", ['may_drop = true; allow = ["reject"]'])
    blocked = [udp(5000, b"%20d" % n, ident=n) for n in range(1, 6)]
    chain.at["f1"] = lambda frame, out: out(error(frame), 1 if CONTROL else 6) if frame in blocked else out(frame)
    with Rig(chain) as rig:
        rig.background(chain, 100, 12)
        for n, frame in enumerate(blocked):
            rig.later(3 + n / 10, rig.send, chain, frame)
        if "--new-key" in sys.argv:
            rig.later(4.2, rig.cli_aside, "chain", "rotate-key", "web")
        rig.run(16)
        rows = rig.verdicts(chain)
    need(rows and all(error(frame) in chain.delivered for frame in blocked), "packets were lost")
    print(f"blocks {outcomes(rows)}; findings {findings(rows)}")
    return not findings(rows)


main(job)
