"""Named keys keep to their scope and time, and the trail says who did what, through a leader's death and a restore."""

import http.client
import json
import os
import pathlib
import sys
from unittest import mock

sys.path.append(str(pathlib.Path(__file__).parents[1] / "bugs/operator"))
from fleet import FRONT, LEDGERS, chain, main, wait  # noqa: E402

ODD = 'é "pager"/<b>'


def scene(f):
    def give(token, *words, check=True):
        with mock.patch.dict(os.environ, CHAINWITNESS_GATEWAY=f"http://{FRONT}:7602", CHAINWITNESS_TOKEN=token):
            return f.run(*words, check=check)

    def refused(cause, token, *words):
        done = give(token, *words, check=False)
        assert done.returncode != 0 and cause in done.said, (words, done.said)

    def make(token, name, scope, *flags):
        return give(token, "key", "add", name, "--scope", scope, *flags).stdout.strip()

    def trail(token, *flags):
        entries = [json.loads(line) for line in give(token, "audit", "--json", *flags).stdout.splitlines()]
        for n, entry in enumerate(entries, 1):
            number = int(entry["number"])
            assert number > n if entry["action"] == "restore" else number == n, entry
        assert not any("hash" in entry["details"] for entry in entries)
        return [(entry["by"], entry["action"]) for entry in entries]

    def reads(token):
        return f.get("/v1/chains/web/verdicts", token=token)[0]

    f.boot()
    f.traffic()
    operator, tenant = ((f.setup / name).read_text().strip() for name in ("operator.token", "tenants/acme.token"))
    robot, admin = make(operator, "robot", "chains"), make(tenant, "boss", "admin", "--expires", "1h")
    reader = make(admin, ODD, "read")
    assert wait(lambda: [reads(token) for token in (robot, admin, reader)] == [200] * 3, 30)

    (f.root / "more.toml").write_text(chain("voice", 101))
    give(robot, "chain", "apply", "more.toml")
    give(robot, "tenant", "add", "zeta")
    assert "operator key 'robot'" in f.get("/v1/incidents?chain=voice", token=reader)[1]
    for words in (["backup", "b"], ["key", "add", "x"], ["tenant", "rotate-token", "acme"], ["audit"]):
        refused("needs the scope 'admin'", robot, *words)
    refused("needs the scope 'admin'", reader, "push", "list")
    refused("needs the scope 'respond'", reader, "acknowledge", "1.0")
    refused("not a tenant's", admin, "status")
    refused("no tenant named", admin, "key", "add", "x", "--tenant", "zeta")
    refused("only the provider's", admin, "key", "add", "x", "--scope", "chains")
    refused("lasts longer", admin, "key", "add", "x", "--expires", "never")
    refused("already", admin, "key", "add", ODD)
    refused("empty", operator, "key", "add", "x", "--tenant", "")

    def open_stream():
        brief = make(tenant, f"brief {len(trail(tenant))}", "read", "--expires", "3s")
        link = http.client.HTTPConnection(FRONT, 7602, timeout=30)
        link.request("GET", "/v1/chains/web/verdicts?follow=true", headers={"Authorization": f"Bearer {brief}"})
        stream = link.getresponse()
        return stream.status == 200 and (brief, stream)

    brief, stream = wait(open_stream, 60)
    assert b"no longer valid" in stream.read() and reads(brief) == 401

    f.kill(f.group(0)["leader"])
    assert wait(lambda: give(operator, "audit", check=False).returncode == 0, 30)
    give(admin, "key", "withdraw", ODD, check=False)
    assert wait(lambda: reads(admin) == 200, 30) and reads(reader) == 401
    ours = trail(tenant)
    assert ours[:2] + ours[-1:] == [("tenant", "key"), *[("tenant key 'boss'", "key")] * 2], ours
    theirs = [("operator", "key"), *[("operator key 'robot'", "apply")] * 2]
    assert trail(operator) == theirs

    f.stop(*(node for node in LEDGERS if node in f.processes))
    f.start(*LEDGERS)
    assert f.healthy(60)
    assert (reads(robot), reads(reader), trail(operator)) == (200, 401, theirs)

    f.operator("backup", "monday.cwb")
    f.restore("monday.cwb")
    assert f.healthy(60)
    operator = (f.setup / "operator.token").read_text().strip()
    ours.append(("operator", "restore"))
    assert (reads(robot), reads(admin), trail(operator, "--tenant", "acme")) == (401, 401, ours)
    return False, "keys kept to their scopes"


main(scene)
