"""On a quiet chain a link drops one packet, and 1.6 s later alters the next. The two findings are swapped.

The dropped packet's block reads `modify`. The altered one's reads a sure `drop`, with nothing under `or`, though its
altered form was delivered. With `--control` the first packet is not dropped.
"""

# Fixed: N910

from rig import CONTROL, Chain, Rig, main, need, udp


def job():
    chain = Chain("web", ["", ""])

    def link(frame, out):
        if frame.endswith(b"second"):
            out(udp(4000, b"forged"))
        elif CONTROL or not frame.endswith(b"first"):
            out(frame)

    chain.at["link 1"] = link
    with Rig(chain) as rig:
        for when, data in ((1, b"before"), (3, b"first"), (4.6, b"second"), (7, b"after")):
            rig.later(when, rig.send, chain, udp(4000, data))
        rig.run(12)
        rows = rig.verdicts(chain)
    need(udp(4000, b"forged") in chain.delivered, "the altered packet was not delivered")
    for row in rows:
        told = [(each["kind"], [other["kind"] for other in each.get("or", [])]) for each in row["findings"]]
        print(f"{row['first']:.1f} to {row['last']:.1f} s, range {row['range']}: {row['verdict']} {told}")
    own = [each for row in rows if row["first"] - 0.2 < 4.6 < row["last"] + 0.2 for each in row["findings"]]
    return not any(each["kind"] == "modify" for found in own for each in (found, *found.get("or", [])))


main(job)
