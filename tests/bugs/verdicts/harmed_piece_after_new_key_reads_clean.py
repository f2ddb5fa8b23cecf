"""A normalizer keeps a TCP segment until the next comes, 0.8 s later, and cuts the two anew: the first piece has the
first segment and 99 of the second's 100 bytes. The chain gets a new key between the two. The last link drops
or alters that piece. The second segment's block must not read clean or `intact`. With --control the key stays."""

# Fixed: N754

import os

from rig import CONTROL, Chain, Rig, findings, main, need, outcomes, tcp, udp


def job():
    chains = [Chain(f"{deed}-{n}", ['allow = ["normalize"]']) for deed in ("drop", "alter") for n in range(4)]
    data, stands = os.urandom(200), False
    cuts = (0, 100), (100, 200), (0, 199), (199, 200)
    first, second, piece, rest = (tcp(4000, a, 7, data[a:b], ident=a) for a, b in cuts)
    table, altered = {first: [], second: [piece, rest]}, tcp(4000, 0, 7, data[:150] + bytes(49))
    with Rig(*chains) as rig:
        for n, chain in enumerate(chains):
            chain.at["f1"] = lambda frame, out: [out(each) for each in table.get(frame, [frame])]
            chain.at["link 1"] = lambda frame, out, name=chain.name: (
                out(frame) if frame != piece else "drop" in name or out(altered)
            )
            chain.start = 1 + n / 5
            rig.later(chain.start, rig.send, chain, first)
            rig.later(chain.start + 0.8, rig.send, chain, second)
            rig.stream(chain, 200, chain.start + 0.85, 7, lambda n: udp(30000 + n, os.urandom(24), ident=n))
            if not CONTROL:
                rig.later(chain.start, rig.cli_aside, "chain", "rotate-key", chain.name)
        rig.run(12)
        for chain in chains:
            rows = [row for row in rig.verdicts(chain) if row["last"] > chain.start + 0.77]
            rows = [row for row in rows if row["first"] < min(each["first"] for each in rows) + 0.03]
            need(rows and rest in chain.delivered and piece not in chain.delivered, "wrong packets were delivered")
            print(chain.name, outcomes(rows), [row.get("contents") for row in rows], findings(rows))
            stands |= any(row["verdict"] == "clean" or row.get("contents") == "intact" for row in rows)
    return stands


main(job)
