"""On a quiet chain a query is lost at a dead witness. That restarts, and the quick link before it drops the retry.

All taps have been watching for a second by then, but no drop is told. `held_until` keeps the first try's group open for
3 s, so the retry joins it and inherits its excuse. One packet's blindness then excuses two.

With `--control` the retry has a new IP id.
"""

# Fixed: N1102

from rig import CONTROL, Chain, Rig, findings, main, need, outcomes, port_of, udp

FAULT, END, PORTS = 3, 11, range(5000, 5001)


def job():
    chain, dropped = Chain("web", ["", ""]), []

    def link(frame, out):
        (dropped.append if port_of(frame) in PORTS and rig.now() > FAULT + 1 else out)(frame)

    chain.at["link 0"] = link
    with Rig(chain) as rig:
        rig.background(chain, 3, END)
        rig.later(FAULT, rig.kill, "witness-1")
        rig.later(FAULT + 0.5, rig.start, "witness-1")
        for n, port in enumerate(PORTS):
            rig.later(FAULT + 0.2 + n / 100, rig.send, chain, udp(port, b"query"))
            rig.later(FAULT + 1.7 + n / 100, rig.send, chain, udp(port, b"query", ident=int(CONTROL)))
        rig.run(END + 6)
        rows = rig.verdicts(chain)
    need(len(dropped) == len(PORTS), f"the link dropped {len(dropped)}")
    need(max(row["last"] for row in rows) > END - 1, "the verdicts did not catch up")
    print(f"the link dropped {len(dropped)} retries: {outcomes(rows)}, findings {findings(rows)}")
    return findings(rows).get("drop at tagger>f1", 0) < len(dropped)


main(job)
