"""A keepalive (50/s) runs through a chain whose last function takes 100 ms. The key changes at 3 s.

15 s later, with every tap well, a link drops three copies. No finding is told, though the keepalive goes on for 12 s.
With --control the key stays. With --restart the exit restarts instead.
With --ends the keepalive ends 2 s after the drop.
With --late the drop comes a minute after the new key. With --quick the function takes 30 ms.
"""

# Fixed: N707

import sys

from rig import CONTROL, Chain, Rig, findings, main, need, outcomes, port_of, udp

DROP_AT, MANY = 63 if "--late" in sys.argv else 18, 3
END = DROP_AT + (2 if "--ends" in sys.argv else 12)


def job():
    chains = [Chain(f"web{n}", ["", ""]) for n in range(3)]

    def link(chain):
        def hook(frame, out):
            if port_of(frame) != 5000 or rig.now() < DROP_AT or chain.dropped == MANY:
                return out(frame)
            chain.dropped += 1

        return hook

    with Rig(*chains) as rig:
        for k, chain in enumerate(chains):
            chain.dropped = 0
            chain.at[f"link {k}"] = link(chain)
            chain.at["f2"] = lambda frame, out: out(frame, 0.03 if "--quick" in sys.argv else 0.1)
            rig.background(chain, 20, END + 3)
            rig.stream(chain, 50, 1 + k * 0.007, END, lambda n: udp(5000, b"same"))
            if not CONTROL and "--restart" not in sys.argv:
                rig.later(3 + k * 0.1, rig.cli_aside, "chain", "rotate-key", chain.name)
        if not CONTROL and "--restart" in sys.argv:
            rig.later(3, rig.kill, "exit")
            rig.later(3.3, rig.start, "exit")
        rig.run(END + 8)
        results = [rig.verdicts(chain) for chain in chains]
    need(all(chain.dropped == MANY for chain in chains) and rig.lateness < 0.2, "the rig fell behind")
    for k, rows in enumerate(results):
        late = [row for row in rows if row.get("src_port") == 5000 and row["last"] > DROP_AT]
        print(f"link {k}: its blocks since the drop {outcomes(late)}; findings {findings(rows)}")
    return not all(map(findings, results))


main(job)
