"""1,500 UDP packets at 200 a second through a NAT (new address, port + 20000), order kept."""
import random
from files import MS, START, US, read_pcap, tag, text, udp, verify, write_pcap

PUBLIC = bytes([203, 0, 113, 1])


def through_nat(seed, special, deed=None, blocked=0, jitter=100 * US, own=False):
    """A tenth are special(n, chance) = (id, payload, port). Returns the run and the victim's number."""
    with open("key", "w") as key:
        key.write(f"{seed:064x}")
    chance, time, sent = random.Random(seed), START, []
    for n in range(1500):
        time += int(chance.expovariate(1 / (5 * MS))) + 20 * US
        sent.append((time, *(special(n, chance) if chance.random() < 0.1 else (n, text(n), 2000 + n % 3))))
    tag([(t, udp(i, data, (port, 53))) for t, i, data, port in sent])
    victim = next(n for n, each in enumerate(sent) if n > 500 and each[3] >= 3000)
    inside, out, last = [], [], 0
    for n, ((t, frame), (_, i, data, port)) in enumerate(zip(read_pcap("tagged"), sent)):
        inside.append((t + 50 * US, frame))
        last = max(last + US, t + 100 * US + int(abs(chance.gauss(0, 1)) * jitter))
        if own and n == 100:
            out.append((last - 1, udp(7, b"ntp" + bytes(45), (123, 123), src=PUBLIC, dest=bytes([198, 51, 100, 99]))))
        if (n == victim and deed == "drop") or (chance.random() < blocked and n > 30):
            continue
        data = data[:-1] + b"!" if n == victim and deed == "modify" else data
        out.append((last, udp(i, data, (port + 20000, 53), src=PUBLIC)))
    write_pcap("inside", inside)
    write_pcap("out", out)
    write_pcap("exit", [(t + 50 * US, f) for t, f in out])
    rights = ["--allow=nat=nat"] + ["--may-drop=nat"] * bool(blocked) + ["--may-send=nat"] * own
    done = verify("--function=nat=inside,out", *rights)
    assert done.code in (0, 1, 3), done.err
    return done, victim
