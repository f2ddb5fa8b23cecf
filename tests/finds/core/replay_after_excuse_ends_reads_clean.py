"""H114. verdicts.md: a tap that was down excuses "any extra packet on the hop below for 3 s more", and an excused
block "is `unverifiable` with unknown contents". operations.md: a second new key costs 33 s.

On one chain a plain firewall's witness restarts, and 21 s later the firewall replays ten packets that it had passed
1.5 s after the restart. The tap above it was never blind. Another chain gets two new keys, and 45 s later its
firewall replays ten packets of 22 s before. The control has no restart and no new keys. """

# Open: H114
# Shows: by timing
import os

from harness import CONTROL, Chain, Rig, findings, main, need, outcomes, port_of, udp, vouches


def job():
    chains = restart, keys = Chain("restart", ["", "may_drop = true"]), Chain("two-keys", ["may_drop = true"])
    restart.at["f2"] = lambda frame, out: [out(frame), port_of(frame) < 30000 and out(frame, 20)]
    keys.at["f1"] = lambda frame, out: [out(frame), port_of(frame) < 30000 and out(frame, 22)]
    with Rig(*chains) as rig:
        for chain, start in ((restart, 6.5), (keys, 25)):
            rig.background(chain, 100, 52)
            rig.stream(chain, 10, start, start + 0.95, lambda n: udp(10000 + n, os.urandom(20) + b"pay"))
        if not CONTROL:
            for at in (1, 2):
                rig.later(at, rig.cli_aside, "chain", "rotate-key", keys.name)
            rig.later(5, rig.kill, "witness-2")
            rig.later(5.1, rig.start, "witness-2")
        rig.run(57)
        answers = {chain.name: [row for row in rig.verdicts(chain) if row["last"] > 20] for chain in chains}
    need(
        all(sum(frame.endswith(b"pay") for frame in chain.delivered) == 20 for chain in chains),
        "the copies were not delivered",
    )
    print(
        "expected a finding or a doubt for each chain's ten replays; got",
        {name: (findings(rows), outcomes(rows)) for name, rows in answers.items()},
    )
    return any(all(map(vouches, rows)) for rows in answers.values())


main(job)
