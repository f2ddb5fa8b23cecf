"""A webhook's receiver and a real rsyslog, on loopback."""

import base64
import hmac
import http.server
import json
import os
import ssl
import subprocess
import threading
import time


def make_certificate(path, names="IP:127.0.0.1,DNS:localhost"):
    """Writes PATH.crt, which is its own authority, and PATH.key."""
    words = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=receiver".split()
    words += ["-addext", "subjectAltName=" + names, "-keyout", path + ".key", "-out", path + ".crt"]
    subprocess.run(words, check=True, capture_output=True)
    return path


class Webhook(http.server.ThreadingHTTPServer):
    def __init__(self, certificate, protocol="HTTP/1.1", dribbles=False):
        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version = protocol

            def do_POST(handler):
                body = handler.rfile.read(int(handler.headers["content-length"]))
                time.sleep(self.delay)
                status = self.status
                if status == 200:
                    self.requests.append((handler.headers, body))
                else:
                    self.refused += 1
                handler.send_response(status)
                if dribbles and len(self.requests) == 1:
                    handler.send_header("transfer-encoding", "chunked")
                    handler.end_headers()
                    for piece in (b"0\r\n", b"\r", b"\n"):
                        handler.wfile.write(piece)
                    return
                handler.send_header("content-length", "2")
                handler.end_headers()
                handler.wfile.write(b"ok")

            def log_message(*_):
                pass

        super().__init__(("127.0.0.1", 0), Handler)
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(certificate + ".crt", certificate + ".key")
        self.socket = context.wrap_socket(self.socket, server_side=True)
        self.requests, self.status, self.delay, self.refused = [], 200, 0, 0
        self.url = f"https://127.0.0.1:{self.server_address[1]}/in?k=1"
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def handle_error(*_):
        pass

    def incidents(self, secret):
        """Checks each signature as the Standard Webhooks specification says."""
        requests = list(self.requests)
        for headers, body in requests:
            signed = f"{headers['webhook-id']}.{headers['webhook-timestamp']}.".encode() + body
            mac = hmac.digest(base64.b64decode(secret.removeprefix("whsec_")), signed, "sha256")
            assert headers["webhook-signature"] == "v1," + base64.b64encode(mac).decode()
        return [json.loads(body) for _, body in requests]


class Rsyslog:
    def __init__(self, certificate, port=None):
        self.url = "syslog+tls://localhost" + (f":{port}" if port else "")
        self.path = certificate + ".rsyslog"
        open(self.path + ".log", "w").close()
        with open(self.path + ".conf", "w") as settings:
            settings.write(
                f"""global(DefaultNetstreamDriverCAFile="{certificate}.crt"
                           DefaultNetstreamDriverCertFile="{certificate}.crt"
                           DefaultNetstreamDriverKeyFile="{certificate}.key")
                module(load="imtcp" StreamDriver.Name="ossl" StreamDriver.Mode="1" StreamDriver.AuthMode="anon")
                input(type="imtcp" port="{port or 6514}" address="127.0.0.1")
                template(name="parts" type="string" string="%syslogseverity-text% %msgid% %msg%\\n")
                if $app-name == "chainwitness" or $msg contains "] start" then
                    action(type="omfile" file="{self.path}.log" template="parts")
                """
            )

    def start(self):
        unpacked = os.path.dirname(os.environ["CHAINWITNESS"]) + "/unpacked/usr"  # By `make test`.
        words = [unpacked + "/sbin/rsyslogd", "-n", "-iNONE", "-f", self.path + ".conf"]
        words += ["-M", unpacked + "/lib/x86_64-linux-gnu/rsyslog"]
        size = os.path.getsize(self.path + ".log")
        self.process = subprocess.Popen(words, env={**os.environ, "RSYSLOG_DFLT_LOG_INTERNAL": "1"})
        # N2721: it closes each connection twice, and so may close its log if it opens that only then.
        while os.path.getsize(self.path + ".log") == size and self.process.poll() is None:
            time.sleep(0.05)
        return self.process

    def stop(self):
        self.process.terminate()
        self.process.wait()

    def incidents(self):
        found = []
        for line in open(self.path + ".log").read().split("\n")[:-1]:
            if line.endswith("] start"):
                continue
            severity, kind, text = line.split(" ", 2)
            found.append(json.loads(text))
            assert found[-1]["severity"].startswith(severity) and found[-1]["type"] == kind, line
        return found
