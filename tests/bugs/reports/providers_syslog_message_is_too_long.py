"""V705. A syslog message over 8 KB is shortened, so that a receiver with the usual limit can read it (push.md).

A chain's guests span 64 servers, which is the stated limit, each named by its host name. The provider has a syslog
destination for all tenants. The last link drops a packet. The fault stands if a message has over 8,192 bytes. With
`--rsyslog` the receiver is rsyslogd with its default limit, and the fault stands if the incident's line is not JSON.

Control: the chain spans 8 servers.
"""

import contextlib
import sys

import json
import pathlib
import socket
import time

from harness import CONTROL, chain, frame, main, shell, thread, wait_for, writer

SERVERS = 8 if CONTROL else 64
MAC = " mac 02:00:00:00:00:02"
RSYSLOG = """global(workDirectory="{root}" DefaultNetstreamDriver="gtls"
  DefaultNetstreamDriverCAFile="{root}/receiver.pem"
  DefaultNetstreamDriverCertFile="{root}/receiver.pem" DefaultNetstreamDriverKeyFile="{root}/receiver.key")
module(load="imtcp" StreamDriver.Mode="1" StreamDriver.AuthMode="anon")
input(type="imtcp" address="127.0.0.1" port="6514")
template(name="text" type="string" string="%msg%\\n")
action(type="omfile" file="{root}/received" template="text")
"""


def own_receiver(cluster):
    context, server, got = cluster.receiver_context(), socket.create_server(("127.0.0.1", 6514)), []

    def serve():
        while True:
            with contextlib.suppress(OSError), context.wrap_socket(server.accept()[0], server_side=True) as line:
                with line.makefile("rb") as stream:
                    length = b""
                    while byte := stream.read(1):
                        length += byte
                        if byte == b" ":
                            got.append(stream.read(int(length)).decode())
                            length = b""
                line.unwrap()

    thread(serve)
    return lambda: got


def rsyslog(cluster):
    cluster.receiver_context()
    pathlib.Path(cluster.path("rsyslog.conf")).write_text(RSYSLOG.format(root=cluster.root))
    received = pathlib.Path(cluster.path("received"))
    received.touch()
    cluster.launch("rsyslog", ["rsyslogd", "-n", "-f", cluster.path("rsyslog.conf"), "-i", cluster.path("rsyslog.pid")])
    wait_for(lambda: ":6514 " in shell("ss", "-ltn"), 60, "rsyslogd")
    return lambda: received.read_text().splitlines()


def scene(cluster):
    listed = []
    for n in range(1, SERVERS + 1):
        points = ["ports/web:tx mac own"] + ["out1:tx" + MAC] * (n == 1)
        name = f"compute-{n:04}.zone-a.cloud.example"
        listed.append(f'{{ name = "{name}", node = "exit-{n}", at = {json.dumps(points)} }}')
    cluster.apply(chain(exits=f"exits = [{', '.join(listed)}]\n").replace("fa:tx", "fa:tx" + MAC), "--wait")
    messages = (rsyslog if "--rsyslog" in sys.argv else own_receiver)(cluster)
    cluster.run("push", "add", "noc", "syslog+tls://127.0.0.1", "--all-tenants", "--receiver-ca", "receiver.pem")
    cluster.stream(100)
    time.sleep(8)
    shell(*"tc filter add dev fb ingress prio 100 protocol ip u32 match ip dport 23 0xffff".split(),
          *"action mirred egress redirect dev lo".split())
    writer("gen1").send(frame(0, 5000, 23))
    (text, *_) = wait_for(lambda: [each for each in messages() if '"type":"drop"' in each], 40, "the incident")
    try:
        members = sorted(json.loads(text[text.index("{"):]))
    except ValueError:
        return True, f"rsyslog wrote {len(text)} bytes that are not JSON, and that end with {text[-70:]!r}"
    return len(text) > 8192, f"on {SERVERS} servers, the message has {len(text)} bytes, and the members {members}"


main(scene, exits=SERVERS)
