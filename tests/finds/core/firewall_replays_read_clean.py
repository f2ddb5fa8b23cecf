"""H102. verdicts.md: an extra copy is an `inject`; "An excused block is `unverifiable` with unknown contents, and
raises an incident"; an extra packet that is excused is a stray, and "also keeps the block of its time from being
clean". operations.md: after a second new key "an injection by a function that may drop reads `late_or_injected` for
33 s".

Three chains each have a firewall with `may_drop`. One gets two new keys, one gets a permission for its other
function, and on the third the NAT's witness restarts. From 10 s later each firewall sends 50 extra copies of each
of ten packets. The control makes no change and restarts nothing. """

# Open: H102
# Shows: by timing
import os

from harness import CONTROL, Chain, Rig, findings, main, need, outcomes, port_of, udp, vouches


def job():
    chains = keys, permission, restart = (
        Chain("two-keys", ["may_drop = true"]),
        Chain("permission", ["may_drop = true", ""]),
        Chain("restart", ["", 'may_drop = true; allow = ["nat"]']),
    )
    with Rig(*chains) as rig:
        for chain in chains:
            chain.at["f2" if chain is restart else "f1"] = lambda frame, out: [
                out(frame, n * 0.002) for n in range(51 if port_of(frame) < 30000 else 1)
            ]
            rig.background(chain, 100, 27)
            rig.stream(chain, 1, 14, 24, lambda n: udp(10000 + n, os.urandom(20) + b"pay"))
        if not CONTROL:
            permission.functions[1] = 'allow = ["trailer"]'
            rig.later(4, rig.change, permission)
            for at in (2, 4):
                rig.later(at, rig.cli_aside, "chain", "rotate-key", keys.name)
            rig.later(3.9, rig.kill, "witness-2")
            rig.later(4, rig.start, "witness-2")
        rig.run(32)
        answers = {chain.name: [row for row in rig.verdicts(chain) if row["last"] > 13.9] for chain in chains}
    need(
        all(sum(frame.endswith(b"pay") for frame in chain.delivered) == 510 for chain in chains),
        "the copies were not delivered",
    )
    for name, rows in answers.items():
        print(name, outcomes(rows), findings(rows))
    silent = [name for name, rows in answers.items() if all(map(vouches, rows))]
    print(
        "expected a finding or a doubt for the 500 extra packets that each chain delivered; chains with neither:"
        f" {silent}"
    )
    return silent


main(job)
