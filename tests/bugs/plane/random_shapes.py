"""Holds must lose and reorder nothing, whatever the shape of their hook and of the traffic.

Six chains (--chains) each get a random port, point and traffic (--seed). One thread sends each chain's frames, so with
no holds none can be overtaken. Each has its own `mac_bits`, and so carries its own MACs. With --control none is held.
Some chains also get bursts of one connection from three CPUs at once, and each of those senders must keep its order.
With --stalls a random CPU stands still for 50 to 150 ms, twice a second. With --events the tagger is stopped, killed or
reloaded every few seconds, and an agent puts filters on its devices.
"""

# Fixed: V307 --seed 4 --events
# Open: N8100 --seed 6 --events --stalls
# Shows: by timing
# Needs: own cores

import fcntl
import os
import random
import signal
import socket
import struct
import subprocess
import sys
import time

from harness import (CONTROL, CPUS, MACS, SERVER_MAC, Cluster, Job, chain, checksum, main, make_staller, option, paced,
                     raw, sh, warnings)
from testbed.script import wait_for

SECONDS = option("seconds", 15)
BURST_EVERY, IN_BURST = 3, 4000
MARK = struct.Struct("!4sIId")


def draw(dice):
    shape = dict(port=dice.choice(["tap", "tap", "veth", "ring"]), queues=dice.choice([1, 2, 4]),
                 point=dice.choice(["rx", "rx", "tx"]), uplink=dice.choice([1, 4]), hops=dice.choice([0, 1, 12]),
                 tunnel=dice.random() < 0.4, six=dice.random() < 0.3, vlan=dice.random() < 0.2,
                 select=dice.random() < 0.3, pieces=dice.choice([0, 0.05, 0.5]), connections=dice.choice([1, 3, 30]),
                 move=dice.choice([0, 3, 25]), swap=dice.choice([0, 4, 30]), burst=dice.choice([1, 1, 8, 40]))
    shape["spread"] = dice.random() < 0.25 and shape["port"] != "ring"  # Three senders overflow a ring by themselves.
    shape["six"] &= not shape["tunnel"]
    shape["select"] &= not shape["tunnel"]
    shape["vlan"] &= not shape["tunnel"]
    return shape


def lay(n, shape):
    """Returns the chain's settings, and the guest's queues if it has a tap device."""
    devices, queues = [], shape["queues"]
    if shape["port"] == "tap":
        devices = [os.open("/dev/net/tun", os.O_RDWR) for _ in range(queues)]
        for device in devices:
            fcntl.ioctl(device, 0x400454CA, struct.pack("16sH22x", b"in%d" % n, 0x1102))
    else:
        sh(f"ip link add name in{n} type veth peer name guest{n}; ip link set dev guest{n} up")
        if shape["port"] == "ring":
            sh(f"ethtool -K in{n} gro on; ethtool -K guest{n} tso off")
    script, last = "", f"in{n}"
    for hop in range(shape["hops"] + 2):
        count = shape["uplink"] if hop == 0 else 1
        lanes = f"numtxqueues {count} numrxqueues {count}"
        script += f"""ip link add name b{n}-{hop} up type bridge mcast_snooping 0
            ip link set dev {last} master b{n}-{hop} up
            ip link add name up{n}-{hop} {lanes} up master b{n}-{hop} type veth peer name to{n}-{hop} {lanes}\n"""
        last = f"to{n}-{hop}"
    sh(script + f"ip link set dev {last} up")
    port = ":4789" if shape["tunnel"] else ""
    ends = f" from 192.0.2.1 to 192.0.2.2 mac {SERVER_MAC}" if port else ""
    more = f"mac_bits = {32 + n}\n" + 'carries = "none"\n' * CONTROL
    more += 'select = ["udp src port 40000-40001"]' * shape["select"]
    tagger = f"in{n}:rx" if shape["point"] == "rx" else f"up{n}-0:tx"
    text = chain(tagger + port, None, exit=f"up{n}-{shape['hops'] + 1}:tx{port}{ends}", more=more, name=f"c{n}",
                 vni=100 + n)
    return text, devices, last


def ipv4(body, number, place=0x4000, hosts=bytes([192, 0, 2, 1, 192, 0, 2, 2])):
    head = struct.pack("!BBHHHBB", 0x45, 0, 20 + len(body), number & 0xFFFF, place, 64, 17)
    return b"\x08\x00" + head + struct.pack("!H", 0xFFFF - checksum(head + hosts)) + hosts + body


def frames(n, shape, connection, number, count, serial):
    """A datagram in so many frames, each of which ends with a mark."""
    size = 400 * count
    body = struct.pack("!4H", 40000 + connection, 4789 if shape["tunnel"] else 5000, size, 0)
    if shape["tunnel"]:
        inner = struct.pack("!4H", 40000 + connection, 5000, size - 50, 0) + bytes(size - 58)
        body += struct.pack("!II", 8 << 24, 100 + n << 8) + MACS + ipv4(inner, number,
                                                                        hosts=bytes([10, 0, 0, 1, 10, 0, 0, 2]))
    body = body.ljust(size, b"\0")
    for each in range(count):
        piece = body[400 * each : 400 * each + 400 - MARK.size] + MARK.pack(b"mark", connection, serial + each,
                                                                            time.time())
        more = each < count - 1
        if shape["six"]:
            piece = struct.pack("!BxHI", 17, 400 * each + more, number) + piece if count > 1 else piece
            packet = b"\x86\xdd" + struct.pack("!IHBB16s16s", 6 << 28, len(piece), 44 if count > 1 else 17, 64,
                                               b"\xfd\1", b"\xfd\2") + piece
        else:
            packet = ipv4(piece, number, 50 * each + 0x2000 * more)
        yield MACS + b"\x81\x00\x00\x07" * shape["vlan"] + packet


def spread(n, shape, devices, sender):
    """One of three that send connection 0 as fast as they can, at the same times. Returns how many it sent."""
    os.sched_setaffinity(0, [CPUS[(n + sender) % len(CPUS)]])
    line, sent = None if devices else raw(f"guest{n}"), 0
    head = next(frames(n, shape, 0, 0, 1, 0))[: -MARK.size]
    for _ in range(SECONDS // BURST_EVERY):
        time.sleep(BURST_EVERY - (time.time() + n / 2) % BURST_EVERY)
        for _ in range(IN_BURST):
            frame = head + MARK.pack(b"mark", 1000 + sender, sent, time.time())
            line.send(frame) if line else os.write(devices[sender % len(devices)], frame)
            sent += 1
    return sent


def run(n, shape, devices, end):
    dice, sink = random.Random(n), socket.socket(socket.AF_PACKET, socket.SOCK_RAW, 0)
    sink.bind((end, 3))
    sink.setsockopt(socket.SOL_SOCKET, 33, 200 << 20)
    sink.setsockopt(socket.SOL_SOCKET, 35, 1)
    sink.setblocking(False)
    line, sent, number = None if devices else raw(f"guest{n}"), 0, 0
    senders = [Job(None, spread, n, shape, devices, sender) for sender in range(3 * shape["spread"])]
    for _ in paced(1200 / shape["burst"], SECONDS):
        for _ in range(shape["burst"]):
            number += 1
            if shape["move"] and number % shape["move"] == 0:
                os.sched_setaffinity(0, [CPUS[number // shape["move"] % len(CPUS)]])
            elif number == 1:
                os.sched_setaffinity(0, [CPUS[n % len(CPUS)]])
            count = 3 if dice.random() < shape["pieces"] else 1
            for frame in frames(n, shape, dice.randrange(shape["connections"]), number, count, sent):
                queue = number // shape["swap"] if shape["swap"] else 0
                line.send(frame) if line else os.write(devices[queue % len(devices)], frame)
                sent += 1
    sent += sum(sender.result() for sender in senders)
    time.sleep(1)
    got = overtaken = held = strange = 0
    highest = {}
    try:
        while True:
            frame, notes, _, _ = sink.recvmsg(2000, 64)
            if len(frame) < 34 or frame[12:14] == b"\x88\xb5":  # The tagger's own.
                strange += 1
                continue
            mark, connection, serial, at = MARK.unpack(frame[-MARK.size :])
            if mark == b"mark":
                seconds, nanos = struct.unpack("qq", notes[0][2])
                got, held = got + 1, held + (seconds + nanos / 1e9 - at > 300e-6)
                overtaken += serial < highest.get(connection, -1)
                highest[connection] = max(serial, highest.get(connection, -1))
    except BlockingIOError:
        return dict(sent=sent, late=held, lost=sent - got, overtaken=overtaken, strange=strange)


def stall_cpus():
    stall, end = make_staller(), time.time() + SECONDS
    while time.time() < end:
        time.sleep(random.uniform(0.1, 0.7))
        os.sched_setaffinity(0, [random.choice(CPUS)])
        stall(random.uniform(0.05, 0.15))


def attach_filter(dice):
    """It passes frames on, or accepts them. One of the second kind on the hub or an outlet harms what is held just
    then."""
    accepts = dice.random() < 0.3
    names = [name for _, name in socket.if_nameindex() if name.startswith(("cwhold", "cwhpark") if accepts else "cwh")]
    kind = "bpf bytecode '1,6 0 0 1' classid 1:1" if accepts else "bpf bytecode '1,6 0 0 0'"
    for name in dice.sample(names, min(len(names), 4)):
        script = f"""tc qdisc show dev {name} | grep -q clsact || exit
            for hook in ingress egress; do tc filter add dev {name} $hook pref 1 {kind}; done"""
        subprocess.run(["bash", "-c", script], capture_output=True)


def disturb(cluster, dice):
    end = time.time() + SECONDS - 3
    while time.time() < end:
        time.sleep(dice.uniform(1, 3))
        event = dice.choice([signal.SIGTERM, signal.SIGKILL, signal.SIGUSR2, None, None])
        if event is None:
            attach_filter(dice)
            continue
        old = cluster.processes["tagger"]
        old.send_signal(event)
        with open("data/state/tagger/lock") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
        if event != signal.SIGUSR2:
            old.wait(60)
        cluster.start("tagger")
        old.wait(60)
        wait_for(lambda: cluster.metric("tagger", "tap_kernel_chains"), 60, "the tagger")


def test():
    dice = random.Random(option("seed", 1))
    shapes = [draw(dice) for _ in range(option("chains", 6))]
    laid = [lay(n, shape) for n, shape in enumerate(shapes)]
    cluster = Cluster("".join(text for text, _, _ in laid))
    if "--stalls" in sys.argv:
        Job(None, stall_cpus)
    jobs = [Job(None, run, n, shapes[n], *laid[n][1:]) for n in range(len(shapes))]
    wait_for(lambda: CONTROL or cluster.metric("tagger", "tap_delayed_total") > 0, SECONDS, "a hold")
    if "--events" in sys.argv:
        disturb(cluster, dice)
    seen = [job.result() for job in jobs]
    ways = [line for line in cluster.get("tagger", "/metrics").splitlines()
            if line.startswith("chainwitness_tap_overt")]
    for shape, each in zip(shapes, seen):
        print({key: value for key, value in (shape | each).items() if value})
    harmed = [{key: value for key, value in (shape | each).items() if value} for shape, each in zip(shapes, seen)
              if each["lost"] or each["overtaken"] or each["strange"]]
    late, sent = (sum(each[key] for each in seen) for key in ("late", "sent"))
    return bool(harmed), (
        f"{len(harmed)} of {len(shapes)} chains were harmed; {late} of {sent} frames took over 0.3 ms: "
        f"{harmed}; {ways}; {[line[-90:] for line in warnings(cluster)[:3]]}")


main(test)
