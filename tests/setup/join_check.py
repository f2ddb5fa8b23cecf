"""A server joins with a token and watches a chain, through a lost answer, a leader's death and two restores."""

import base64
import http.client
import http.server
import json
import os
import pathlib
import shutil
import ssl
import sys

for folder in "operator", "kernel":
    sys.path.append(str(pathlib.Path(__file__).parents[1] / "bugs" / folder))
import net  # noqa: E402
from fleet import EDGE, FRONT, Fleet, thread, wait  # noqa: E402
from testbed.reading import findings  # noqa: E402

GATEWAY, NEW = f"https://{FRONT}:7602", "127.0.5.1"
WATCHED = net.chain(name="watched", vni=200)
for role in "tagger", "witness", "exit":
    WATCHED = WATCHED.replace(f'"{role}"', f'"{role}-s7"')


def post(path, body, token=""):
    line = http.client.HTTPSConnection(FRONT, 7602, timeout=20, context=ssl._create_unverified_context())
    line.request("POST", path, body, {"Authorization": f"Bearer {token}"})
    answer = line.getresponse()
    return answer.status, answer.read()


class Middle(http.server.BaseHTTPRequestHandler):
    """A balancer, which passes each answer through `spoil`, and keeps what it has seen."""

    seen = []

    def do_POST(self):
        self.seen.append(self.rfile.read(int(self.headers["Content-Length"])))
        code, body = post(self.path, self.seen[-1])
        if body := Middle.spoil(body):
            self.send_response(code)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

    def log_message(self, *words):
        pass


def other_ledgers(body):
    answer = json.loads(body)
    welcome = base64.b64decode(answer["welcome"])
    assert b"127.0.1." in welcome
    answer["welcome"] = base64.b64encode(welcome.replace(b"127.0.1.", b"127.0.9.")).decode()
    return json.dumps(answer).encode()


def scene(f):
    def invite(server, *flags):
        return f.operator("server", "invite", server, *flags).stdout

    def join(token, folder, gateway=GATEWAY, patience="30s"):
        pathlib.Path("token").write_text(token)
        words = "--gateway", gateway, "--token-file", "token", "--data-dir", folder, "--wait", patience
        return f.run("join", *words, check=False)

    def refuses(done, cause):
        assert done.returncode == 2 and cause in done.said, done.said

    def verdicts(after):
        lines = f.operator("observe", "watched", "--all", "--json").stdout.splitlines()
        return [verdict for verdict in map(json.loads, lines) if verdict["sequence"] > after]

    def start_and_watch(after=-1):
        f.spawn("s7", "up", "--data-dir", "s7")
        pathlib.Path("watched.toml").write_text(WATCHED)
        assert wait(lambda: f.operator("chain", "apply", "--wait", "watched.toml", check=False).returncode == 0, 60)
        assert f.healthy(), f.status()
        assert wait(lambda: net.Job("client", net.trickle, 2).result() and net.tally(verdicts(after)).get("clean"), 90)
        net.Job("client", net.trickle, 0.1, 50, 6000).result()
        assert wait(lambda: findings(verdicts(after)) == {"drop at fw": 5}, 30), findings(verdicts(after))

    net.network()
    net.sh("nft 'table bridge t { chain c { type filter hook prerouting priority 0; udp dport 6000 drop; }; }'", "fw")
    f.nodes["gateway"]["listen"] = "0.0.0.0"  # So that it speaks TLS.
    f.boot()
    thread(http.server.HTTPServer(("127.0.0.1", 7999), Middle).serve_forever)

    # The operator's token is all that it takes.
    shutil.move(f.setup / "ca.key", "ca.key.elsewhere")
    others = {path: path.read_bytes() for path in (f.root / "machines").glob("*/identities/*.pem")}
    token = invite("s7", "--host", NEW)
    assert token.startswith("cwjoin/s7/tagger,witness,exit,verifier/"), token
    f.operator("backup", "unused.cwb")

    # The answer is lost, and then spoilt. Meanwhile the leader dies.
    Middle.spoil = lambda body: None
    refuses(join(token, "s7", "http://127.0.0.1:7999", "0"), "run this again")
    leader = f.group(0)["leader"]
    f.stop(leader, kill=True)
    refuses(join(token, "thief"), "the token was used at")
    Middle.spoil = other_ledgers
    refuses(join(token, "s7", "http://127.0.0.1:7999"), "not from the authority that the token names")
    assert not os.path.exists("s7/ca.crt")
    assert token.strip()[-64:].encode() not in b"".join(Middle.seen), "the token was sent"
    for _ in range(2):
        assert join(token, "s7").returncode == 0
    f.start(leader)
    start_and_watch()

    # It has what a bundle would, and no more.
    assert not [path for path in pathlib.Path("s7").rglob("*") if path.suffix in (".key", ".token", ".signing-key")]
    assert others == {path: path.read_bytes() for path in others}
    assert "join" in f.operator("audit").said and token.strip()[-64:] not in f.operator("audit").said
    assert post("/v1/operator/servers/s8/invite", "{}", token.strip())[0] == 401
    added = f.operator("key", "add", "orchestrator", "--scope", "chains", "--json")
    key = json.loads(added.stdout)["tokens"][0]["token"]
    assert post("/v1/operator/servers/s8/invite", "{}", key)[0] == 403
    f.spawn("impostor", "run", "tagger-s7", "--role", "verifier", "--host", NEW, "--port", 7450, "--data-dir",
            shutil.copytree("s7", "copy", ignore=shutil.ignore_patterns("state")), "--server", "s7")
    assert f.processes["impostor"].wait(20) == 2 and "may not run a verifier" in f.log("impostor"), f.log("impostor")
    for flags, cause in (
        (["s8", "--nodes", "ledger"], "needs a bundle"),
        (["s8", "--nodes", "tagger=tagger"], f"'tagger' is a tagger of server '{EDGE}'"),
        (["s8", "--nodes", "exit:7100,tagger:7100"], "both use"),
        (["s8", "--nodes", "../x=tagger"], "cannot name a node"),
        (["s8", "--expires", "2d"], "`expires` must be"),
        (["s8", "--host", FRONT], "gateway 'gateway' runs on"),
    ):
        refuses(f.operator("server", "invite", *flags, check=False), cause)
    refuses(join(invite("s8"), f.folder("ledger-1")), "needs a bundle")
    misplaced = invite("s6")  # N6452
    refuses(join(misplaced, "s7"), "runs the nodes of 's7'")
    assert join(misplaced, "s6").returncode == 0
    for body in "", "[]", "{}", '{"server": "s8", "token_key": "AA=="}', " " * 4000 + "{}":
        assert post("/v1/join", body)[0] in (400, 403), body

    brief = invite("s9", "--expires", "1ms")
    refuses(join(brief, "s9"), "the token expired at")
    open_token = invite("s9")
    f.operator("server", "expel", "s9")
    refuses(join(open_token, "s9"), "server 's9' was expelled")
    refuses(f.operator("server", "invite", "s9", check=False), "server 's9' was expelled")

    # The backup has the token as unused. The server is in no settings, so it comes back by a new one.
    f.stop("s7")
    shutil.move("ca.key.elsewhere", f.setup / "ca.key")
    f.restore("unused.cwb")
    assert f.healthy(), f.status()
    refuses(join(token, "thief"), "before a restore")
    with open("s7/chainwitness.toml", "a") as settings:
        settings.write("memory_mib = 777\n")
    # V501: the backup lacks the server, and only its own disk shows what a token would take from it.
    refuses(join(invite("s7", "--host", NEW, "--nodes", "exit,verifier"), "s7"), "leaves out 'tagger-s7'")
    assert join(invite("s7", "--nodes", "tagger,witness", "--capacity-pps", "900"), "s7").returncode == 0
    assert "memory_mib = 777" in pathlib.Path("s7/chainwitness.toml").read_text()
    start_and_watch()

    # And once more, from a backup that has its chain.
    f.operator("backup", "watching.cwb")
    f.stop("s7")
    f.restore("watching.cwb")
    assert wait(lambda: "nodes" in f.status(), 30)
    last = wait(lambda: max((verdict["sequence"] for verdict in verdicts(-1)), default=0), 30)
    settings = pathlib.Path("s7/chainwitness.toml").read_text()
    assert join(invite("s7"), "s7").returncode == 0
    assert pathlib.Path("s7/chainwitness.toml").read_text() == settings, "V501: a plain invitation changes nothing"
    start_and_watch(last)

    f.operator("server", "expel", "s7", check=False)
    assert wait(lambda: "expelled" in "".join(log.read_text() for log in pathlib.Path("s7/logs").iterdir()), 30)
    return False, "it joined, watched and was expelled"


def test():
    fleet = Fleet(os.getcwd())
    try:
        return scene(fleet)
    finally:
        fleet.stop(kill=True)


net.main(test)
