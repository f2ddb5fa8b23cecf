"""N8042: an instance that is taken away within 3 s of its listing hides up to 3 s of the next link's injections.

The last link injects 200 packets a second beside 2,000 honest ones.
A second, idle instance of the function is listed, and taken away a second
later, three times over. No tap has any trouble, so every injection must be told. The control waits 5 s in between.
"""


import socket
import struct
import time

from fleet import CONTROL, EDGE, main, paced, thread
from testbed.frames import udp
from testbed.reading import complete_verdicts, findings
from testbed.script import shell

CHAIN = """
[[chain]]
tenant = "acme"
name = "web"
vni = 100
tagger = "tagger"
tagger_at = ["in:rx"]
exit = "exit"
exit_at = ["out:tx"]
[[chain.function]]
name = "fw"
witnesses = [{{ name = "a", node = "witness", enters = ["a-in:tx"], leaves = ["a-out:rx"] }}{}]
"""
SECOND = ', { name = "b", node = "witness-b", enters = ["b-in:tx"], leaves = ["b-out:rx"] }'
RATE, SECONDS = 200, 30


def send(interface, port, rate):
    line = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
    line.bind((interface, 0))
    for serial in paced(rate, SECONDS):
        line.send(udp(port, struct.pack("!Q10x", serial)))


def scene(fleet):
    def apply(more):
        (fleet.root / "chain.toml").write_text(CHAIN.format(more))
        fleet.operator("chain", "apply", "chain.toml")

    shell("mount", "-t", "sysfs", "none", "/sys")
    shell("sysctl", "-qwe", "net.ipv6.conf.default.disable_ipv6=1", "net.bridge.bridge-nf-call-iptables=0")
    for name in "in", "a-in", "a-out", "b-in", "b-out", "out":
        shell("ip", "link", "add", "name", name, "up", "type", "veth", "peer", "name", f"{name}-peer")
        shell("ip", "link", "set", "dev", f"{name}-peer", "up")
    for bridge, ports in {"first": "in a-in", "fw": "a-in-peer a-out-peer", "last": "a-out out"}.items():
        shell("ip", "link", "add", "name", bridge, "up", "type", "bridge", "mcast_snooping", "0")
        for port in ports.split():
            shell("ip", "link", "set", "dev", port, "master", bridge)
    fleet.nodes["witness"] = dict(role="witness", host=EDGE)
    fleet.nodes["witness-b"] = dict(role="witness", host="127.0.2.2")
    fleet.chains = CHAIN.format("")
    fleet.boot()
    time.sleep(5)  # For 3 s after a log begins, extra packets prove nothing.
    thread(send, "in-peer", 1000, 2000)
    injector = thread(send, "out", 2000, RATE)
    for _ in paced(3 / SECONDS, SECONDS):
        time.sleep(2)
        apply(SECOND)
        time.sleep(5 if CONTROL else 1)
        apply("")
    injector.join()
    time.sleep(4)
    told = sum(findings(complete_verdicts(fleet.page)).values())
    return told < RATE * SECONDS, f"{told} of {RATE * SECONDS} injections were told"


main(scene)
