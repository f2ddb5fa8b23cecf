"""H905. Promise 4: "flooding a tap ... hides nothing". docs/deciding.md admits the cap of 300,000 blocked packets;
the brief and docs/verdicts.md do not.

Trigger: a firewall with may_drop blocks a flood of 40,000 packets a second for 10 s. 3 s after the flood has ended,
it begins to send each of the tenant's packets to one port twice. No tap has any trouble, and nothing is shed. The
control's flood is a tenth as fast. """

# Open: H905
# Needs: cores
# Shows: by timing
import socket
import time

from harness import CONTROL, FLOOD, VICTIM, findings, main, outcomes, show, udp


def scenario(lab):
    lab.chain("a", fw={"may_drop": True}, flows="chain")
    lab.cluster()
    time.sleep(1.5)
    lab.send("a0x", 1000)
    lab.drop("a1x", FLOOD)
    time.sleep(68)  # Until a new chain's own excuse, and all that it recalls, have ended.
    flood = lab.send("a0x", 4000 if CONTROL else 40_000, 10, dport=FLOOD).wait()
    time.sleep(3)
    line, began, copies = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, 0), lab.now(), 40
    for number in range(copies):
        for interface in ("a0x", "a2x"):
            line.sendto(udp(5000 + number, VICTIM, b"pay 100 to Mallory, no. %d" % number), (interface, 0))
            time.sleep(0.1)
    ended = lab.now()
    lab.warm("a", after=5)
    rows = [row for row in lab.verdicts("a") if row["last"] > 5]
    show("a", rows)
    assert not any(row.get("reason") in ("tap_overflow", "tap_blind") for row in rows), "a tap had trouble"
    told = findings(rows).get("inject fw", 0)
    meanwhile = outcomes([row for row in rows if began < row["first"] and row["last"] < ended])
    return (
        told == copies,
        (
            f"expected {copies} injections at fw after {flood.count} blocked packets, and {told} were told; that time"
            f" reads {meanwhile}"
        ),
    )


main(scenario)
