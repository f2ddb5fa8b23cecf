"""Stores what a release writes, and what it answers, for check.py.

Run it once for each release, with that release's programs:

    python3 tests/released/record.py build tests/released/VERSION.tar.xz

The traffic is made up, and the keys and tokens in an archive guard nothing else.
"""

import contextlib
import json
import shutil
import ssl
import subprocess
import sys
import tarfile
import tempfile
import threading
import time
from functools import partial
from http.server import HTTPServer, SimpleHTTPRequestHandler
from pathlib import Path
from typing import Any, Iterator

from deployment import HOST, Deployment, objects

FUNCTIONS = ("firewall", "ids", "dpi")
TAPS = [9100, 9101, 9103, 9104, 9106, 9107, 9200]
ODD_NAME = 'büro "7"'


def chain(tenant: str, name: str, vni: int, more: str = "") -> str:
    return f"""[[chain]]
tenant = "{tenant}"
name = '{name}'
vni = {vni}
tagger = "tagger"
exit = "exit"
egress = "{HOST}:9907"
{more}
"""


def settings() -> str:
    text = 'first_port = 9000\nreplicas = 3\ngroups = 2\nretention = "36500d"\n'
    for role in ("tagger", "witness", "exit", "verifier", "ledger", "gateway"):
        text += f'[[node]]\nrole = "{role}"\nhost = "{HOST}"\n'
        text += "count = 3\n" * (role in ("witness", "ledger"))
    text += '[[tenant]]\nname = "acme"\n[[tenant]]\nname = "globex"\n'
    text += chain("acme", "web", 100, f'flows = "connection"\nexit_via = "{HOST}:9906"')
    for i, name in enumerate(FUNCTIONS):
        text += f'[[chain.function]]\nname = "{name}"\nwitness = "witness-{i + 1}"\n'
        text += f'via = "{HOST}:{9900 + 2 * i}"\naddress = "{HOST}:{9901 + 2 * i}"\n'
        text += "may_drop = true\n" * (name == "firewall")
    return text + chain("globex", ODD_NAME, 101, "mac_bits = 48") + chain("acme", "old", 102)


def live_a_little(cluster: Deployment) -> None:
    cluster.wait_current("web")
    cluster.send(102, 3)
    cluster.run("chain", "remove", "old")
    cluster.send(101, 3)
    cluster.run("chain", "rotate-key", ODD_NAME)
    cluster.send(101, 3)
    taps = ",".join(f"{HOST}:{port}" for port in TAPS)
    path = f"--vni 100 --listen {HOST}:9900 --tagger {HOST}:9000 --taps {taps} --tamper 0.002 --rate 500"
    cluster.run("path", *path.split(), "--seconds", "25", program="chainwitness-lab")
    cluster.run("tenant", "add", "gone")
    cluster.run("tenant", "remove", "gone")
    time.sleep(6)  # For the last verdicts.


@contextlib.contextmanager
def provider(folder: Path) -> Iterator[None]:
    """As much of an identity provider as `sign-in set` asks for."""
    words = "openssl req -x509 -newkey ed25519 -nodes -subj /CN=provider -keyout provider.key"
    words += f" -out provider.crt -addext subjectAltName=IP:{HOST}"
    subprocess.run(words.split(), cwd=folder, check=True, capture_output=True)
    (folder / ".well-known").mkdir()
    places = dict.fromkeys(["issuer", "authorization_endpoint"], f"https://{HOST}:9952")
    (folder / ".well-known/openid-configuration").write_text(json.dumps(places))
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(folder / "provider.crt", folder / "provider.key")
    (folder / "provider.key").unlink()
    with HTTPServer((HOST, 9952), partial(SimpleHTTPRequestHandler, directory=folder)) as server:
        server.socket = tls.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield
        server.shutdown()


def give_out_trust(cluster: Deployment) -> list[list[str]]:
    """Returns the commands that show it. A restore ends it all."""
    acme = ["--tenant", "acme"]
    for name, scope, owner in ("pager", "respond", acme), ("robot", "chains", []), ("ended", "read", acme):
        token = cluster.run("key", "add", name, "--scope", scope, "--expires", "never", *owner)
        (cluster.folder / f"{name}.token").write_text(token)
    cluster.run("key", "withdraw", "ended", *acme)
    cluster.run("push", "allow", "acme", HOST)
    cluster.run("push", "add", "hook", f"https://{HOST}:9950/cw", "--severity", "warning", *acme)
    cluster.run("push", "add", "siem", f"syslog+tls://{HOST}:9951", *acme)
    (cluster.folder / "secret").write_text("made up")
    client = [f"https://{HOST}:9952", "page", "--secret-file", "secret", "--provider-ca", "provider.crt"]
    with provider(cluster.folder):
        cluster.run("sign-in", "set", *client, *acme, "--grant", "read:groups=network")
    return [
        ["key", "list"],
        ["key", "list", *acme],
        ["push", "list", *acme],
        ["sign-in", "show", *acme],
        ["observe", "old", "--all", "--token-file", "pager.token"],
        ["tenant", "list", "--token-file", "robot.token"],
    ]


def respond(cluster: Deployment) -> None:
    incidents = objects(cluster.run("incidents", "--all", "--chain", "web", "--json"))
    cluster.run("acknowledge", next(one["id"] for one in incidents if one["type"] == "tampering"), ODD_NAME)
    cluster.run("retention", "30000d", "--tenant", "acme")
    cluster.run("retention", "--history", "20000d")


def questions(cluster: Deployment) -> list[list[str]]:
    """Between them they use each of the ledger's indexes, and each kind of token."""
    tampered = objects(cluster.run("observe", "web", "--verdict", "tampered", "--json"))[0]
    finding = tampered["findings"][0]
    connection = [
        f"--{name.replace('_', '-')}={finding[name]}"
        for name in ("src_ip", "src_port", "dest_ip", "dest_port", "proto")
    ]
    web = ["observe", "web", "--all"]
    return [
        web + ["--token-file", "chainwitness-data/tenants/acme.token"],
        web + ["--verdict", "tampered"],
        web + ["--flow", tampered["flow"]],
        web + ["--port", str(finding["src_port"])],
        web + connection,
        ["observe", "web", "--cursor", tampered["cursor"]],
        ["observe", "old", "--all"],
        ["observe", "--all", "--token-file", "chainwitness-data/tenants/globex.token"],
        ["flows", "web"],
        ["incidents", "--all", "--chain", "web"],
        ["incidents", "--all", "--chain", ODD_NAME],
        ["tenant", "list"],
        ["retention"],
        ["retention", "--tenant", "acme"],
        ["hours", "old"],
        ["audit"],
        ["audit", "--tenant", "acme"],
    ]


def tag_a_capture(cluster: Deployment) -> list[str]:
    """Returns the command that verifies it."""
    cluster.run("capture", "in.pcap", "--packets", "3000", program="chainwitness-lab")
    cluster.run("keygen", "key")
    cluster.run(*"tag in.pcap --key key --out tagged.pcap --manifest manifest".split())
    (cluster.folder / "in.pcap").unlink()
    return "verify tagged.pcap --key key --manifest manifest --entry tagged.pcap --json".split()


def restore_once(cluster: Deployment) -> None:
    """Leaves the terms, numbers and records of a restore in all that is stored."""
    with cluster.running():
        cluster.wait_current("web")
    cluster.run("restore", "--in-place", "--settings", "cluster.toml")


def sign(cluster: Deployment, kind: str, *more: str) -> list[Any]:
    """Saves an export or a report. Returns the command that checks it, and what that says."""
    cluster.run(kind, "web", "--out", f"{kind}.jsonl", *more)
    check = ["check-export", f"{kind}.jsonl", "--signer", cluster.run("signer").strip()]
    return [check, cluster.attempt(*check).stdout]


def ask(cluster: Deployment, commands: list[list[str]]) -> list[Any]:
    return [[words, objects(cluster.run(*words, "--json"))] for words in commands]


def record(cluster: Deployment) -> dict[str, Any]:
    (cluster.folder / "cluster.toml").write_text(settings())
    verify = tag_a_capture(cluster)
    restore_once(cluster)
    with cluster.running():
        live_a_little(cluster)
        cluster.run("backup", "base.cwb")
        trust = give_out_trust(cluster)
        respond(cluster)
    with cluster.running():  # A restart leaves RocksDB with tables as well as a log.
        cluster.wait_current("web")
        cluster.send(101, 3)
        time.sleep(6)
        answers = {
            "export": sign(cluster, "export"),
            "report": sign(cluster, "report", "--month", time.strftime("%Y-%m", time.gmtime())),
            "verify": [verify, objects(cluster.run(*verify))],
            "chains": cluster.run("chain", "list", "--toml"),
            "reads": ask(cluster, questions(cluster)),
            "trust": ask(cluster, trust),
        }
        cluster.run("backup", "backup.cwb")
        cluster.run("backup", "increment.cwb", "--since", "base.cwb")
        # The crash comes under traffic, once the verifier has saved a checkpoint with packets under way.
        words = f"send --tagger {HOST}:9000 --vni 101 --rate 400 --seconds 24".split()
        sender = threading.Thread(target=partial(cluster.attempt, *words, program="chainwitness-lab"))
        sender.start()
        time.sleep(22)
    sender.join()
    return answers


def main(programs: str, archive: str) -> None:
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        (folder / "answers.json").write_text(json.dumps(record(Deployment(Path(programs), folder))))
        shutil.rmtree(folder / "chainwitness-data/logs")
        (folder / "chainwitness-data/ca.key").unlink()
        for former in list(folder.rglob("*before-*")):
            shutil.rmtree(former)
        for diary in list(folder.rglob("LOG*")):
            diary.unlink()
        with tarfile.open(archive, "w:xz") as out:
            out.add(folder, ".")


if __name__ == "__main__":
    main(*sys.argv[1:])
