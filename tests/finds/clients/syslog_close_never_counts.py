"""H715. A syslog receiver that answers close_notify and leaves the TCP close to the sender gets every incident
again and again, and new ones late.

Promise (push.md): "Syslog gets RFC 5424 messages over TLS (RFC 5425)", and "Each incident arrives at least once,
within 5 s of being saved". RFC 5425, section 4.4, asks of a receiver only that it answers with close_notify.
Trigger: the receiver does that, and closes when the sender does. Control: it closes first. """

# Open: H715
# Shows: by timing
import json
import socket
import time

from harness import CONTROL, DROP, MODIFY, get, harm, main, thread, wait_for


def body(cluster):
    token, got, context = cluster.tenant_with_traffic(), [], cluster.tls()
    listener = socket.create_server(("127.0.0.1", 6514))

    def take(raw):
        line, data = context.wrap_socket(raw, server_side=True), b""
        while more := line.recv(65536):
            data += more
        while data:
            size, data = data.split(b" ", 1)
            got.append((time.time(), json.loads(data[data.index(b"{") : int(size)])))
            data = data[int(size) :]
        with line.unwrap() as plain:
            if not CONTROL:
                plain.recv(1)

    thread(lambda: [thread(take, listener.accept()[0]) for _ in range(1000)])
    cluster.push_to(token, "syslog+tls://127.0.0.1")
    harm(DROP)
    first = wait_for(lambda: got, 15, "a first message")[0][1]["id"]
    harm(MODIFY)
    wait_for(lambda: get(token, "/v1/incidents?type=tampering")["incidents"], 15, "the incident")
    saved = time.time()
    time.sleep(40)
    print(cluster.must(token, "push", "list"))
    copies = sum(incident["id"] == first for _, incident in got)
    delay = min((at - saved for at, incident in got if incident["type"] == "tampering"), default=99)
    return (
        copies > 1 or delay > 7,
        (
            f"expected each incident once and within 5 s; the first came {copies} times, and the second after"
            f" {delay:.0f} s"
        ),
    )


main(body)
