"""H103. verdicts.md: `function_silent` means that the function "let nothing out at all"; with policy drops "the
block can be clean, and shows the counts". networks.md: `drop` with a selector is `may_drop` for those packets.

A firewall with allow = ["drop udp port 2323"] blocks ten such packets a second, and passes 200 others a second. The
control gives it `may_drop`. """

# Open: H103
# Shows: by timing
from harness import CONTROL, Chain, Rig, main, need, outcomes, udp, vouches


def job():
    chain = Chain("c", ["may_drop = true" if CONTROL else 'allow = ["drop udp port 2323"]'])
    chain.at["f1"] = lambda frame, out: frame.endswith(b"blocked") or out(frame)
    with Rig(chain) as rig:
        rig.background(chain, 200, 16)
        rig.stream(chain, 10, 2, 11.95, lambda n: udp(10000 + n, b"blocked", to=2323))
        rig.run(20)
        rows = rig.verdicts(chain)
    need(len(chain.delivered) > 3000, "the chain carried too little")
    drops = sum(row.get("policy_drops", 0) for row in rows)
    print(f"expected 100 policy drops and no block of unknown contents; got {drops} and {outcomes(rows)}")
    return drops != 100 or not all(map(vouches, rows))


main(job)
