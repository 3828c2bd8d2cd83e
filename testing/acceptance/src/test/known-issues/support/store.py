"""MinIO behind a proxy that injects faults."""

import contextlib
import http.client
import http.server
import os
import subprocess
import threading
from collections.abc import Callable, Iterable, Iterator

from support.checks import wait_until
from support.cluster import LocalCluster, start_cluster
from support.commands import PROXY_PORT, STORE_ADDRESS, STORE_ENDPOINT, create_temporary_directory

type Headers = list[tuple[str, str]]

MINIO_PORT = 9000


class ProxyRequest(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    server: "FaultProxy"

    def handle(self) -> None:
        with contextlib.suppress(OSError, http.client.HTTPException):
            super().handle()

    def handle_request(self) -> None:
        content_length = int(self.headers.get("Content-Length", 0))
        self.body = self.rfile.read(content_length)
        if len(self.body) < content_length:
            self.close_connection = True
        elif not (self.server.rule and self.server.rule(self)):
            self.write_response(*self.forward_request())

    do_GET = do_PUT = do_HEAD = do_POST = do_DELETE = handle_request

    def is_pack_read(self) -> bool:
        return self.command == "GET" and "/pack-" in self.path

    def forward_request(self) -> tuple[int, Headers, bytes]:
        with contextlib.closing(http.client.HTTPConnection(STORE_ADDRESS, MINIO_PORT, timeout=120)) as connection:
            connection.putrequest(self.command, self.path, skip_host=True, skip_accept_encoding=True)
            for name, value in self.headers.items():
                if name.lower() != "expect":
                    connection.putheader(name, value)
            connection.endheaders(self.body)
            response = connection.getresponse()
            return response.status, response.getheaders(), response.read()

    def write_response(self, status_code: int, headers: Headers, body: bytes, is_chunked: bool = False) -> None:
        self.send_response_only(status_code)
        replaced_names = ["connection", "transfer-encoding"] + ([] if self.command == "HEAD" else ["content-length"])
        for name, value in headers:
            if name.lower() not in replaced_names:
                self.send_header(name, value)
        if is_chunked:
            self.send_header("Transfer-Encoding", "chunked")
            body = b"%x\r\n%s\r\n0\r\n\r\n" % (len(body), body)
        elif self.command != "HEAD":
            self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(body)

    def deny_access(self) -> None:
        body = b"<Error><Code>AccessDenied</Code><Message>Injected</Message></Error>"
        self.write_response(403, [("Content-Type", "application/xml")], body)


class FaultProxy(http.server.ThreadingHTTPServer):
    """Forwards each request, unless rule returns True because it has handled the request."""

    request_queue_size = 512
    block_on_close = False
    rule: Callable[[ProxyRequest], bool] | None = None


def is_minio_ready() -> bool:
    with contextlib.closing(http.client.HTTPConnection(STORE_ADDRESS, MINIO_PORT, timeout=10)) as connection:
        try:
            connection.request("GET", "/minio/health/cluster")
            return connection.getresponse().status == 200
        except OSError:
            return False


@contextlib.contextmanager
def start_minio() -> Iterator[None]:
    with create_temporary_directory() as directory:
        (directory / "data/bucket").mkdir(parents=True)
        environment = os.environ | {
            "HOME": str(directory),
            "MINIO_ROOT_USER": os.environ["AWS_ACCESS_KEY_ID"],
            "MINIO_ROOT_PASSWORD": os.environ["AWS_SECRET_ACCESS_KEY"],
            "MINIO_UPDATE": "off",
            "MINIO_BROWSER": "off",
        }
        command = ["minio", "server", "--quiet", "--address", f"{STORE_ADDRESS}:{MINIO_PORT}", directory / "data"]
        with subprocess.Popen(command, env=environment) as server:
            try:
                wait_until(is_minio_ready, "start of MinIO")
                yield
            finally:
                server.kill()


@contextlib.contextmanager
def start_proxied_cluster(*options: str, settings: Iterable[str] = ()) -> Iterator[tuple[LocalCluster, FaultProxy]]:
    with start_minio(), FaultProxy((STORE_ADDRESS, PROXY_PORT), ProxyRequest) as proxy:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        try:
            with start_cluster(
                "--s3-endpoint", STORE_ENDPOINT, *options, repository="s3://bucket/r", settings=settings
            ) as cluster:
                yield cluster, proxy
        finally:
            proxy.shutdown()
