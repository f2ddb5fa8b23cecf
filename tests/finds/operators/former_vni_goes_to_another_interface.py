"""N2340. chains.md: "When a chain gives up a point, or the VNI of one, no other tenant gets it, on any tap of that
server, until its tap has heard so." Promise 9: "A tenant reads only its own chains".

Trigger: a server is cut off from group 0. acme's chain in the kernel goes from VNI 100 to 101. Tenant bolt is then
given VNI 100 on the same taps, at the other ends of the same links. --control: at the very same points."""

# Open: N2340
# Shows: by timing
import json
import struct
import time

from harness import CONTROL, Sender, kernel_chain, main, make_wire, usual_nodes, wait


def tunnel(inner):
    udp = struct.pack("!4HII", 50000, 4789, 16 + len(inner), 0, 8 << 24, 100 << 8) + inner
    ip = struct.pack("!BBHIBBH4B4B", 0x45, 0, 20 + len(udp), 0, 64, 17, 0, 10, 0, 0, 4, 10, 0, 0, 5)
    ip = ip[:10] + struct.pack("!H", ~(sum(struct.unpack("!10H", ip)) % 0xFFFF) & 0xFFFF) + ip[12:]
    return bytes.fromhex("020000000005 020000000004 0800") + ip + udp


def tunnelled(own="", first="a-in:rx", last="a-out:tx", **keys):
    return kernel_chain(
        flows="connection",
        tagger_at=[f"{first}:4789{own}"],
        exit_at=[f"{last}:4789{own} from 10.0.0.4 to 10.0.0.5 mac 02:00:00:00:00:05"],
        **keys,
    )


def scene(f):
    make_wire("a")
    f.nodes, f.tenants, f.chains = usual_nodes(6), ["acme", "bolt"], tunnelled()
    f.boot()
    assert wait(lambda: f.node("verifier").get("chains") == 1, 40)
    time.sleep(3)
    for replica in f.status()["groups"][0]["replicas"]:
        f.cut("tagger", "exit", "verifier", to=f.nodes[replica["node"]]["host"])
    f.apply(tunnelled(vni=101), check=False)
    points = () if CONTROL else ("a-src:tx", "a-dst:rx")
    done = f.apply(tunnelled(" vni 100", *points, tenant="bolt", name="shop", vni=200), check=False)
    if done.returncode != 0:
        assert "acme" in done.said, done.told
        return False, f"expected a refusal; came {done.told}"
    sent = Sender("a", source=77, wrap=tunnel).stop(after=4)  # Only bolt's host 198.18.0.77 ever sends.
    f.mend()
    f.healthy(15)
    time.sleep(5)
    seen = f.verdicts(token=f.token("acme"))
    packets, named = sum(v["packets"] for v in seen), sum("198.18.0.77" in json.dumps(v) for v in seen)
    return True, (
        f"expected a refusal; came {done.told}. Of bolt's {sent} packets, acme's token then read {packets} in its"
        f" own verdicts, {named} of which give bolt's addresses"
    )


main(scene)
