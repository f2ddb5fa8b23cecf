"""An inline path is changed under traffic as the manual says: add a successor, switch, and remove the old chain.

The change in place must be refused with that advice. No packet may be lost, no honest one accused, and every forgery
that is delivered must be told. By default a function is taken out,
and the link before it and the function each take 2.5 s.

--quicker     a function is inserted in place of a link that takes 1 s, and both verifiers restart soon after
--forge       a link injects at the old chain's exit, from the removal until well after the chain has closed
--paused      the witness that leaves is paused for 8 s with packets in it
--dead        that witness is dead, and a link injects into the successor
--outage      the ledger and the verifiers are down from 4 s after the removal, while a link injects into both chains
--back        the sender is switched back to a third chain like the first, while that is still closing
--nat         the first function translates, and its witness is paused across the removal
"""

# Fixed: N916
# Fixed: N1009 --quicker
# Fixed: N1010 --forge
# Fixed: N1003 --paused
# Fixed: K37 --dead
# Fixed: N1017 --outage
# Fixed: N1112 --back
# Fixed: N1008 --nat

import subprocess
import sys
from pathlib import Path

from rig import Chain, Rig, findings, main, need, port_of, udp

CASE = (sys.argv[1:] or ["--slow"])[0].removeprefix("--")
RATE, SWITCH, END, FORGED = 50, 4, 10, 666
JUDGES = ("ledger", "verifier-1", "verifier-2")


def translate(frame, out):
    out(udp(port_of(frame) + 1000, frame[42:]), 0.3)


def chains():
    first = 'allow = ["nat"]' if CASE == "nat" else ""
    short, long = [first], [first, ""]
    old, new = (short, long) if CASE == "quicker" else (long, short)
    old, new, third = Chain("web", old), Chain("web-2", new), Chain("web-3", old)
    if CASE == "slow":
        old.at["link 1"] = old.at["f2"] = lambda frame, out: out(frame, 2.5)
    if CASE in ("quicker", "back"):
        old.at["link 1"] = lambda frame, out: out(frame, 1)
    if CASE == "nat":
        old.at["f1"] = new.at["f1"] = translate
    return [old, new, third] if CASE == "back" else [old, new]


def apply(rig, chain):
    Path(rig.folder, "chain.toml").write_text(chain.toml())
    rig.cli("chain", "apply", "--wait", "chain.toml")


def refusal(rig, old, new):
    in_place = Chain(old.name, new.functions)
    in_place.vni = old.vni
    try:
        apply(rig, in_place)
    except subprocess.CalledProcessError as refused:
        return refused.stderr
    return ""


def forge(rig, chain, start, end):
    for n in range((end - start) * 4):
        rig.later(start + n / 4, rig.send, chain, udp(FORGED, b"%d" % n), len(chain.functions))


def plan_trouble(rig, old, new):
    """Returns when the run may end."""
    if CASE == "quicker":
        for node in JUDGES[1:]:
            rig.later(SWITCH + 1, rig.kill, node)
            rig.later(SWITCH + 1.5, rig.start, node)
    if CASE == "forge":
        forge(rig, old, SWITCH, SWITCH + 28)
    if CASE in ("paused", "nat"):
        witness = "witness-1" if CASE == "nat" else "witness-2"
        rig.later(SWITCH - 0.5, rig.pause, witness)
        rig.later(SWITCH + (2 if CASE == "nat" else 7.5), rig.pause, witness, False)
    if CASE == "dead":
        rig.later(SWITCH + 0.5, rig.kill, "witness-2")
        forge(rig, new, SWITCH + 2, END)
    if CASE == "outage":
        for node in JUDGES:
            rig.later(SWITCH + 4, rig.kill, node)
            rig.later(SWITCH + 12, rig.start, node)
        for chain in old, new:
            forge(rig, chain, SWITCH + 5, SWITCH + 11)
    return SWITCH + 36 if CASE == "forge" else SWITCH + 22


def job():
    old, *successors = every = chains()
    with Rig(old, Chain("other", ["", ""])) as rig:
        said = refusal(rig, old, successors[0])
        for chain in successors:
            chain.vni = 100 + len(rig.chains)
            rig.chains += (chain,)
            apply(rig, chain)
        rig.run(rig.now() + 3.5)  # Taps excuse extra packets for 3 s after their logs begin.
        rig.began += rig.now()
        turns = [0, SWITCH, SWITCH + 0.5][: len(every)] + [END]
        for n, chain in enumerate(every):
            rig.stream(chain, RATE, turns[n], turns[n + 1], lambda serial, n=n: udp(4000, b"%d %d" % (n, serial)))
            if chain is not every[-1]:
                rig.later(turns[n + 1], rig.cli_aside, "chain", "remove", chain.name)
        rig.run(plan_trouble(rig, old, successors[0]))
        told = findings(row for chain in every for row in rig.verdicts(chain))

    ports = [port_of(frame) for chain in every for frame in chain.delivered]
    forged = ports.count(FORGED)
    lost = RATE * END - (len(ports) - forged)
    injected = sum(packets for finding, packets in told.items() if finding.startswith("inject"))
    need(forged or CASE not in ("forge", "dead", "outage"), "no forgery was delivered")
    print(f"{lost} packets were lost, and {forged} forgeries delivered; findings: {told}; refusal: {said.strip()}")
    return "on a new VNI" not in said or lost != 0 or injected != forged or sum(told.values()) != forged


main(job)
