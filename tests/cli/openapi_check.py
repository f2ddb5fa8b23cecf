"""Calls every operation in the server's OpenAPI file, and holds each answer against that file."""

import base64
import hashlib
import json
import socket
import subprocess
import tempfile
import unittest
from pathlib import Path
from typing import Any
from urllib.parse import quote, urlencode

import jsonschema

from cluster import CONNECTION, OPERATOR_TOKEN, TENANT, TOKEN, get, send, tampered, wait_for

API = get("/openapi.json")
VERDICT = get("/verdict.schema.json")
CHAIN = "/v1/chains/{chain}"
OPERATOR = "/v1/operator"
ED25519_IN_PKCS8 = bytes.fromhex("302e020100300506032b657004220420")


def resolve(part: Any) -> Any:
    return (
        API["components"][part["$ref"].split("/")[2]][part["$ref"].split("/")[3]] if "$ref" in part else part
    )


def validate(value: Any, schema: Any) -> None:
    resolver = jsonschema.RefResolver(
        "file:///openapi.json", API, store={"file:///verdict.schema.json": VERDICT}
    )
    jsonschema.Draft202012Validator(schema, resolver=resolver).validate(value)


class OpenApi(unittest.TestCase):
    def setUp(self) -> None:
        self.called: set[tuple[str, str]] = set()

    def call(self, method: str, path: str, body: Any = None, status: int = 200, **values: Any) -> Any:
        """`values` fill the path, and the rest are the query. A stream is read up to a status or seal."""
        operation = API["paths"][path][method]
        self.assertLessEqual(set(values), {resolve(part)["name"] for part in operation.get("parameters", [])})
        if body is not None:
            validate(body, operation["requestBody"]["content"]["application/json"]["schema"])
        target = path.format(**{name: quote(str(value), safe="") for name, value in values.items()})
        query = urlencode({name: value for name, value in values.items() if f"{{{name}}}" not in path})
        target += f"?{query}" if query else ""
        refusals = [("wrong", 401)] * ("security" not in operation) + [(TOKEN, 403)] * path.startswith(OPERATOR)
        for token, refusal in refusals:
            with send(method.upper(), target, body, token) as response:
                self.assertEqual(response.status, refusal, target)

        with send(
            method.upper(), target, body, OPERATOR_TOKEN if path.startswith(OPERATOR) else TOKEN
        ) as response:
            kind = response.headers["Content-Type"]
            answers = [json.loads(response.readline())]
            while kind.endswith("ndjson") and not {"status", "seal"} & set(answers[-1]):
                answers.append(json.loads(response.readline()))
            self.assertEqual(response.status, status, f"{target}: {answers[0]}")
        content = resolve(operation["responses"].get(str(status), operation["responses"]["default"]))[
            "content"
        ]
        for answer in answers:
            validate(answer, content[kind]["schema"])
        self.called.add((method, path))
        return answers[0]

    def read_as_tenant(self) -> None:
        verdict, finding = tampered("calls", "drop")
        self.call("get", "/v1/chains")
        self.assertTrue(self.call("get", CHAIN + "/hours", chain="calls")["hours"])
        self.assertTrue(self.call("get", CHAIN + "/flows", chain="calls")["flows"])
        self.assertTrue(self.call("get", CHAIN + "/verdicts", chain="calls", limit=10000)["verdicts"])
        self.call("get", CHAIN + "/verdicts", chain="calls", last=1, since="1h", flow=verdict["flow"])
        self.call("get", CHAIN + "/verdicts", chain="calls", follow="true")
        self.call("get", CHAIN + "/verdicts", status=404, chain="nowhere")
        self.call("get", CHAIN + "/verdicts", status=400, chain="calls", verdict="dirty")
        self.assertTrue(
            self.call(
                "get", CHAIN + "/connection", chain="calls", **{name: finding[name] for name in CONNECTION}
            )["findings"]
        )
        timing = "/v1/chains/dns/verdicts/{sequence}/timing"
        explained = wait_for(
            "a block with timing",
            lambda: [
                last
                for last in get("/v1/chains/dns/verdicts?last=1")["verdicts"]
                if get(timing.format(**last)).get("carriers")
            ],
        )
        self.call(
            "get", CHAIN + "/verdicts/{sequence}/timing", chain="dns", sequence=explained[0]["sequence"]
        )
        header = self.call("get", CHAIN + "/export", chain="calls", since="1h")["export"]
        self.assertEqual(header["signer"], self.call("get", "/v1/signer")["signer"])
        report = self.call("get", CHAIN + "/report", chain="calls", month=header["made_at"][:7])["report"]
        self.assertEqual(report["signer"], header["signer"])
        self.assertIn("5a" * 16, self.call("get", "/v1/standing/{nonce}", nonce="5a" * 16)["proof"])
        self.call("post", "/v1/follow", {"chains": [{"name": "calls"}, {"name": "dns", "cursor": None}]})
        self.call("get", "/v1/incidents", follow="true")
        (found,) = self.call("get", "/v1/incidents", severity="critical", unacknowledged="true", last=1)["incidents"]
        self.call("put", "/v1/incidents/{id}/acknowledgement", {"note": "seen"}, id=found["id"])

    def change_chains(self) -> None:
        spec = self.call("get", OPERATOR + "/chains", tenant=TENANT)["chains"][0]["spec"]
        function = spec["functions"][0] | {"enters": ["spare1:tx"], "leaves": ["spare1:rx"]}
        spec.update(tenant="new", name="spare", vni=4242, functions=[], tagger_at=["ports/a:rx"], exit_at=["spare0:tx"])
        self.call("post", OPERATOR + "/apply", {"tenants": [{"name": "new"}], "chains": [spec], "if_version": "0"})
        chain = OPERATOR + "/chains/{chain}"
        self.call("post", chain + "/functions", function, chain="spare")
        self.call("delete", chain + "/functions/{function}", chain="spare", function=function["name"])
        server = self.call("get", OPERATOR + "/nodes/{node}", node=spec["tagger"])["nodes"][0]["record"]["spec"]["host"]
        port, row = chain + "/ports/{port}/{server}", {"chain": "spare", "port": "guest", "server": server}
        self.call("put", port, {"interface": "spare2", "macs": ["02:00:00:00:00:01"]}, **row)
        self.assertNotEqual(self.call("get", port, wait="10ms", **row)["state"], "watched")
        self.assertTrue(self.call("get", chain + "/ports", chain="spare")["ports"])
        self.call("delete", port, **row)
        self.call("delete", chain, chain="spare")
        self.call("post", OPERATOR + "/remove", {"chains": [{"tenant": "new", "name": "spare"}]})
        self.call("get", chain + "/check", chain="calls", **{"for": "1s"})
        self.call("post", chain + "/rotate-key", chain="calls")
        wait_for("the change", lambda: get("/v1/incidents?type=settings_changed&last=1")["incidents"])
        self.call("get", "/v1/incidents", limit=1000)
        self.call("get", CHAIN + "/verdicts", chain="calls", last=1000)

    def join(self) -> None:
        """From the file's words alone, with OpenSSL."""

        def openssl(*words: str, given: bytes = b"") -> bytes:
            return subprocess.run(["openssl", *words], input=given, capture_output=True, check=True).stdout

        body = {"host": "127.0.5.1", "nodes": [{"role": "witness"}], "expires": "5m"}
        token = self.call("post", OPERATOR + "/servers/{server}/invite", body, server="s7")["token"]
        own = openssl("pkey", "-pubout", given=openssl("ecparam", "-genkey", "-noout", "-name", "prime256v1"))
        with tempfile.TemporaryDirectory() as folder:
            seed, text = Path(folder, "seed"), Path(folder, "text")
            seed.write_bytes(ED25519_IN_PKCS8 + hashlib.sha256(token.encode()).digest())
            text.write_bytes(own)
            key = openssl("pkey", "-in", str(seed), "-pubout", "-outform", "DER")[-32:]
            signature = openssl("pkeyutl", "-sign", "-rawin", "-inkey", str(seed), "-in", str(text))
        request = {"server": "s7", "public_key": own.decode(), "token_key": base64.b64encode(key).decode()}
        self.call("post", "/v1/join", request | {"signature": ""}, status=403)
        answer = self.call("post", "/v1/join", request | {"signature": base64.b64encode(signature).decode()})
        self.assertIn(hashlib.sha256("".join(answer["authority"].split()).encode()).hexdigest(), token)

    def change_cluster(self) -> None:
        for tenant in self.call("get", OPERATOR + "/tenants")["tenants"]:
            self.call("put", OPERATOR + "/tenants/{tenant}/push", {"allowed": ["127.0.0.1"]}, tenant=tenant["name"])
        with socket.create_server(("127.0.0.1", 0)) as receiver:
            url = f"https://127.0.0.1:{receiver.getsockname()[1]}/"
            for path in "/v1/destinations", OPERATOR + "/destinations":
                self.call("post", path, {"name": "pager", "url": url, "severity": "critical"})
                self.call("get", path)
                self.call("delete", path + "/{name}", name="pager")
        self.call("post", "/v1/keys", {"name": "pager", "scope": "respond", "expires": "1h"})
        self.assertTrue(self.call("get", "/v1/keys")["keys"])
        self.call("delete", "/v1/keys/{name}", name="pager")
        self.call("put", "/v1/sign-in", self.call("get", "/v1/sign-in"), status=400)
        self.call("delete", "/v1/sign-in")
        self.call("post", "/v1/sessions", {"tenant": TENANT, "redirect_uri": ""}, status=404)
        self.assertTrue(self.call("get", "/v1/audit", after=1)["entries"])
        self.call("post", OPERATOR + "/tenants/{tenant}/rotate-token", tenant="new")
        self.call("delete", OPERATOR + "/tenants/{tenant}", tenant="new")
        self.call("put", OPERATOR + "/retention", {"retention": "30d"})
        self.call("get", OPERATOR + "/retention")
        edition = self.call("get", OPERATOR + "/status")["edition"]
        self.assertEqual(self.call("post", OPERATOR + "/upgrade/finish")["edition"], edition)
        self.call("get", OPERATOR + "/backup/{group}/{copy}/{piece}", group=0, copy=7, piece=0)
        self.call("post", OPERATOR + "/backup/{group}/{copy}/{piece}", {"held": []}, group=1, copy=7, piece=0)
        specs = [node["record"]["spec"] for node in self.call("get", OPERATOR + "/status")["nodes"]]
        gateway = [spec["name"] for spec in specs if spec["role"] == "GATEWAY"][-1]
        node = OPERATOR + "/nodes/{node}"
        self.call("get", node, node=gateway)
        self.call("post", node + "/drain", node=gateway)
        self.call("post", node + "/undrain", node=gateway)
        self.call("delete", node, status=404, node="nowhere")
        self.call("post", OPERATOR + "/servers/{server}/expel", status=404, server="nowhere")
        heard = self.call("post", OPERATOR + "/unheard", {"revision": "1", "gateways": True})
        self.assertEqual(heard["waiting_for"], [])
        self.join()
        self.call("post", OPERATOR + "/admit", {"server": "nowhere"}, status=404)
        self.call(
            "put", OPERATOR + "/token", {"sha256": base64.b64encode(hashlib.sha256(b"new").digest()).decode()}
        )

    def test_every_operation(self) -> None:
        self.read_as_tenant()
        self.change_chains()
        self.change_cluster()
        self.assertEqual(
            self.called, {(method, path) for path, item in API["paths"].items() for method in item}
        )

    def test_the_server_has_the_files_in_docs(self) -> None:
        docs = Path(__file__).parents[2] / "docs"
        self.assertEqual(API, json.loads((docs / "openapi.json").read_text()))
        self.assertEqual(VERDICT, json.loads((docs / "verdict.schema.json").read_text()))

    def test_the_schema_refuses_a_wrong_verdict(self) -> None:
        verdict, _ = tampered("dns", "modify")
        schema = {"$ref": "verdict.schema.json"}
        validate(verdict, schema)
        for wrong in ({"verdict": "clean"}, {"findings": []}, {"findings": [{"kind": "lost"}]}, {"extra": 1}):
            self.assertRaises(jsonschema.ValidationError, validate, verdict | wrong, schema)


if __name__ == "__main__":
    unittest.main()
