"""H105. verdicts.md: "A dropped packet that turns up within 30 s is not also an injection", and "no packet is
counted twice, unless its address or port was changed".

A link holds one packet for 14 s, and it is told as a drop. Meanwhile one chain's function gets a permission, and
another chain gets two new keys. The control changes nothing. """

# Open: H105
# Shows: by timing
from harness import CONTROL, Chain, Rig, main, need, port_of, udp


def job():
    chains = permission, keys = Chain("permission"), Chain("two-keys")
    with Rig(*chains) as rig:
        for chain in chains:
            chain.at["link 1"] = lambda frame, out: out(frame, 14 * (port_of(frame) == 999))
            rig.background(chain, 100, 19)
            rig.later(2, rig.send, chain, udp(999, b"held"))
        if not CONTROL:
            permission.functions[0] = 'allow = ["trailer"]'
            rig.later(6, rig.change, permission)
            for at in (5, 10):
                rig.later(at, rig.cli_aside, "chain", "rotate-key", keys.name)
        rig.run(24)
        told = {
            chain.name: [
                (each["kind"], each["packets"], [other["kind"] for other in each.get("or", [])])
                for row in rig.verdicts(chain)
                for each in row["findings"]
            ]
            for chain in chains
        }
    need(
        all(sum(frame.endswith(b"held") for frame in chain.delivered) == 1 for chain in chains),
        "the held packets were not delivered",
    )
    print(f"expected one drop on each chain, and nothing else counted; got (kind, packets, or) {told}")
    return any([kind for kind, packets, others in each if packets] != ["drop"] for each in told.values())


main(job)
