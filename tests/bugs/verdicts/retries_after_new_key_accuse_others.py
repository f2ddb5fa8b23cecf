"""A function keeps every packet for 1.7 s, in order. Ten queries a second are sent again after 1.5 s.

The key is rotated. Earlier first tries come out after their retries went in, and are taken for them. They seem to have
overtaken all that was sent between, and those unique, untouched packets of other connections are told as dropped.
So are later first tries, whose arrivals then go to their retries, and so it goes on for as long as the traffic does.

With `--control` each retry has a new IP id.
"""

# Fixed: N1021

from rig import CONTROL, Chain, Rig, findings, main, need, outcomes, port_of, udp

LAG, GAP, RATE, END = 1.7, 1.5, 50, 40


def job():
    chain = Chain("web", ["", ""])
    chain.at["f1"] = lambda frame, out: out(frame, LAG)
    with Rig(chain) as rig:
        rig.background(chain, RATE, END)
        for n in range(10 * (END - 2)):
            rig.later(n / 10, rig.send, chain, udp(5000 + n, b"query"))
            rig.later(n / 10 + GAP, rig.send, chain, udp(5000 + n, b"query", ident=int(CONTROL)))
        rig.later(5, rig.cli_aside, "chain", "rotate-key", "web")
        rig.run(END + 7)
        rows = rig.verdicts(chain)
    need(rig.lateness < 1, f"the links ran {rig.lateness:.1f} s late")
    need(max(row["last"] for row in rows) > END - 1, "the verdicts did not catch up")
    named = {finding.get("src_port") for row in rows for finding in row["findings"]}
    wronged = {port for port in map(port_of, chain.delivered) if port >= 30000} & named
    print(f"{outcomes(rows)}, findings {findings(rows)}; {len(wronged)} unique packets that they name were delivered")
    told = [round(row["last"]) for row in rows if row["findings"]]
    print(f"the fault was at 5 s, and the last finding at {max(told, default=None)} s of {END}")
    return findings(rows)


main(job)
