"""One follower's syncs hang, and group 0 logs 5 MiB more. A server is expelled. Over 2 minutes later the witnesses that
sync through that follower still take a call with its certificate.

With `--control` no disk hangs. The hang is a small library, so the script needs `cc`.
"""

# Open: N3242
# Shows: by timing

import os
import socket
import ssl
import struct
import subprocess
import time

from fleet import CONTROL, LEDGERS, main

WITNESSES = {f"w{n}": dict(role="witness", host=f"127.0.5.{n}") for n in range(1, 17)}
THIEF = "127.0.4.1"
LEASE = 120
DISK = """
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
static void hang(void) { while (access(getenv("HANG"), F_OK) == 0) usleep(100000); }
int fsync(int file) { hang(); return syscall(SYS_fsync, file); }
int fdatasync(int file) { hang(); return syscall(SYS_fdatasync, file); }
"""


def answer_to_pull(f, witness):
    """To an empty pull with the thief's certificate. It is the handler that calls this malformed, not the gate."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.load_cert_chain(f.folder("thief") / "identities/thief.pem")
    try:
        with context.wrap_socket(socket.create_connection((WITNESSES[witness]["host"], 7200), 2)) as link:
            link.sendall(struct.pack("<IIBB", 0, 1, 0, 1))
            return link.recv(4096)[11:].decode()
    except OSError:
        return ""


def scene(f):
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", f.root / "disk.so"], input=DISK, text=True, check=True)
    f.nodes |= WITNESSES | {"thief": dict(role="verifier", host=THIEF)}
    f.install(f.init())
    for node in LEDGERS:
        disk = {"LD_PRELOAD": str(f.root / "disk.so"), "HANG": str(f.root / f"{node}.hang")}
        f.launch(node, [f.program, "run", node, "--data-dir", f.folder(node)], env=os.environ | disk)
    f.start(*(node for node in f.nodes if node not in LEDGERS))
    assert f.healthy()
    admitted = answer_to_pull(f, "w1")
    assert admitted

    leaders = {group["leader"] for group in f.status()["groups"]}
    sockets = subprocess.run(["ss", "-Htn", "state", "established"], capture_output=True, text=True).stdout
    hung = max(set(LEDGERS) - leaders, key=lambda node: sockets.count(f.nodes[node]["host"] + ":7500"))
    if not CONTROL:
        (f.root / f"{hung}.hang").touch()
    (f.root / "many.toml").write_text("".join(f'[[tenant]]\nname = "{n:060}"\n' for n in range(10000)))
    for _ in range(8):
        f.operator("chain", "apply", "many.toml")

    said = f.operator("server", "expel", THIEF, check=False).said
    assert "expelled server" in said, said
    time.sleep(LEASE + 5 if "not in effect" in said else 1)
    serving = [witness for witness in WITNESSES if answer_to_pull(f, witness) == admitted]
    return bool(serving), f"`server expel` said: {said}. Past the lease these answer '{admitted}' as before: {serving}"


main(scene)
