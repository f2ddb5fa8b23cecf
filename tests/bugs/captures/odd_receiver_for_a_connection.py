#!/usr/bin/env python3
"""A router sends one small connection, from its first packet on, to a receiver that it uses for no other.

Those blocks may be neither clean nor intact. Routers that choose by host or by a hash must still leave all vouched for.
The latter's next hops are named (N772). Control: only those routers.
"""
# Fixed: N683
from files import CONTROL, MS, main, paced, read_pcap, tag, text, udp, verify, write_pcap

PACKETS, CONNECTIONS = 4000, 100
QUIET_HOSTS = {1: 21, 2: 22, 3: 23}  # By connection.
LONE = 2001  # The only packet to its host.


def frame(n):
    connection = n % CONNECTIONS
    host = 24 if n == LONE else QUIET_HOSTS.get(connection, 20)
    ends = {"src": bytes([192, 0, 2, connection]), "dest": bytes([198, 51, 100, host])}
    return udp(n, text(n), (2000 + connection, 53), **ends)


def through(receiver_of, named=0):
    """`receiver_of` is given a packet's connection and host."""
    sent = read_pcap("tagged")
    write_pcap("exit", [(t, b"\2\0\0\0\0" + bytes([receiver_of(f[29], f[33])]) + f[6:]) for t, f in sent])
    done = verify(*(f"--receiver=02:00:00:00:00:{number:02x}" for number in range(named)))
    assert done.code != 2, done.err
    return done


def check():
    tag(paced(map(frame, range(PACKETS)), 2 * MS))
    honest = {
        "by host": through(lambda connection, host: host).code,
        "by hash": through(lambda connection, host: connection % 16, named=16).code,
    }
    odd = {
        "among one receiver": through(lambda connection, host: connection == 50).of_packet(2050),
        "among several": through(lambda connection, host: 99 if connection == 50 else host).of_packet(2050),
        "a lone host's": through(lambda connection, host: host == 24).of_packet(LONE),
    }
    vouched = not CONTROL and any(word in ("clean", "intact") for word in odd.values())
    return vouched or any(honest.values()), (honest, odd)


main(check)
