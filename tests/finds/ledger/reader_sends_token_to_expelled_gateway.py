"""N2684. Away from the set-up folder, `chains` and `incidents` send the operator's token to an expelled gateway.

Promise (journal/bugs/N886): a named gateway must show its standing "if its certificate must come from a cluster's
authority".

A mock with the expelled gateway's certificate notes what it is sent. Trigger: the commands are those that tenants use
too. With --control they are `status` and `tenant list`."""

# Open: N2684
# Shows: by timing
import contextlib
import socket
import ssl
import subprocess
import threading

from harness import CONTROL, main

EXPELLED = "192.0.2.7"


def scene(f):
    def listen():
        while True:
            with contextlib.suppress(OSError), context.wrap_socket(server.accept()[0], server_side=True) as line:
                heard.append(line.recv(4096).decode())
                line.sendall(b"HTTP/1.1 403 Forbidden\r\nContent-Length: 2\r\n\r\n{}")

    subprocess.run(["ip", "address", "add", EXPELLED, "dev", "lo"], check=True)
    f.nodes["second"] = dict(role="gateway", host=EXPELLED, port=7700)
    f.boot()
    f.stop("second")
    f.operator("server", "expel", EXPELLED, check=False)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(f.folder("second") / "identities/second.pem")
    server, heard, told = socket.create_server((EXPELLED, 7702)), [], []
    threading.Thread(target=listen, daemon=True).start()
    flags = ["--gateway", f"https://{EXPELLED}:7702", "--ca", "setup/ca.crt", "--token-file", "setup/operator.token"]
    for command in ["status", "tenant list"] if CONTROL else ["chains", "incidents", "acknowledge 1.1"]:
        heard.clear()
        done = f.run(*command.split(), *flags, check=False)
        assert heard, done.said
        told += [command] * (f.token() in "".join(heard))
    return told, f"expected no command to send the operator's token; these did: {told}"


main(scene)
