"""N2300. An honest router is accused of altering the ICMP errors that a function with a selector sends back.

Promise: networks.md, "On the way back the same links are routed"; the brief, honest traffic gets no finding with
routed hops, answers in reverse order and partial steering.
Trigger: the manual's IPS that "gets only TCP, through a router", on a two-way chain. It may reject, and answers 10
TCP packets with an ICMP error, which goes back through that router. In the control it answers with a TCP reset.
"""

# Open: N2300
# Shows: by timing
import time

from harness import BACK, BOTH_ENDS, CONTROL, findings, main, outcomes, sh, tcp


def scenario(lab):
    lab.end("west", 1)
    lab.end("east", 9)
    lab.two_way("fw", 2, 1, 9)
    lab.two_way("router", 5, 12, 3)
    lab.two_way("ips", 3, 15, 9)
    sh("ip rule add iif a ipproto tcp table 7; ip route add default table 7 via 198.19.100.5 dev b onlink", "fw")
    answer = "tcp reset" if CONTROL else "icmp type admin-prohibited"
    sh(
        f"""nft 'add table ip t; add chain ip t f {{ type filter hook forward priority 0; }}'
            nft add rule ip t f tcp dport 6001 reject with {answer}""",
        "ips",
    )
    lab.cluster("w-fw", "w-ips", "tagger2", "exit2")
    ips = lab.function("ips", select=["tcp"], routed=True, may_drop=True, allow=["reject"])
    lab.apply(lab.chain(lab.function("fw"), ips, **BOTH_ENDS), wait=True)
    lab.traffic("west", 2, 150, 443, make=tcp)
    lab.traffic("east", 13, 150, 443, make=tcp, **BACK)
    start = lab.warm()
    numbers = []
    for _ in range(10):
        numbers.append(lab.send("west", 2, 6001, make=tcp))
        time.sleep(1.05 if len(numbers) > 4 else 0.1)  # Linux limits its errors.
    verdicts = lab.settled(start)
    assert CONTROL or all(lab.got[number][0][1] == "west" for number in numbers), "the errors did not arrive"
    told = findings(verdicts)
    return not told, f"expected no finding; came {told}, in {outcomes(verdicts)}"


main(scenario)
