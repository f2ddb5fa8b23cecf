"""H107. verdicts.md: "A finding names its connection as the tagger saw it, and an injected packet as it appeared.
It names none if the packet may be any of several connections', or is behind a NAT and cannot be traced back."

The exit is down for 13 s. Once a second, on each of eight chains, the link between two healthy witnesses forges a
packet behind a real one. The control leaves the exit up. """

# Open: H107
# Shows: by timing
import os

from harness import CONTROL, Chain, Rig, main, need, port_of, udp


def job():
    chains = [Chain(f"c{n}", ["may_drop = true", ""]) for n in range(8)]
    with Rig(*chains) as rig:
        for n, chain in enumerate(chains):
            chain.at["link 1"] = lambda frame, out: [
                out(frame),
                port_of(frame) < 30000 and out(udp(port_of(frame), b"forged")),
            ]
            rig.background(chain, 6, 33)
            rig.stream(chain, 1, 0.5 + n * 0.01, 30, lambda n: udp(10000 + n, os.urandom(30)))
        if not CONTROL:
            rig.later(10, rig.kill, "exit")
            rig.later(23, rig.start, "exit")
        rig.run(38)
        ports = [
            each.get("src_port")
            for chain in chains
            for row in rig.verdicts(chain)
            for each in row["findings"]
            for _ in range(each["packets"])
            if each["where"] == "f1>f2"
        ]
    need(all(chain.delivered for chain in chains), "a chain carried nothing")
    print(
        f"expected 240 injections, each with its connection; got {len(ports)}, of which {ports.count(None)} name none"
    )
    return len(ports) != 240 or None in ports


main(job)
