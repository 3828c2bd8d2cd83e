"""A cluster of `schemafence local` with continuous backup, and the table shop.orders."""

import contextlib
import http.client
import json
import logging
import os
import signal
import ssl
import subprocess
import time
from collections.abc import Iterable, Iterator
from pathlib import Path

from cassandra import ConsistencyLevel
from cassandra.auth import PlainTextAuthProvider
from cassandra.cluster import EXEC_PROFILE_DEFAULT, Cluster, ExecutionProfile, NoHostAvailable, Session
from cassandra.concurrent import execute_concurrent_with_args
from cassandra.policies import WhiteListRoundRobinPolicy
from cassandra.query import dict_factory

from support.checks import log_message, wait_until
from support.commands import SUBNET, Document, create_temporary_directory, require_success, run_command

AUTHORIZATION_SETTINGS = ("authenticator=PasswordAuthenticator", "authorizer=CassandraAuthorizer")
TIMEOUT_SETTINGS = tuple(
    f"{name}_timeout=60s"
    for name in ("read_request", "range_request", "write_request", "request", "cas_contention", "native_transport")
)

logging.getLogger("cassandra").setLevel(logging.CRITICAL)


class LocalCluster:
    session: Session

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.configuration_file = directory / "schemafence.yaml"
        self.drivers: list[Cluster] = []

    def run_unchecked(self, *arguments: str) -> Document:
        return run_command("--config", self.configuration_file, *arguments)

    def run_command(self, *arguments: str) -> Document:
        return require_success(self.run_unchecked(*arguments))

    def run_local(self, action: str, *options: str) -> None:
        require_success(run_command("local", action, "--directory", self.directory, *options))

    def run_nodetool(self, node_number: int, *arguments: str) -> None:
        classpath = json.loads((self.directory / "cluster.json").read_text())["cassandra_classpath"]
        packages = ("sun.nio.ch", "java.nio", "java.io", "jdk.internal.ref", "jdk.internal.misc")
        flags = ["-Xmx256m", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-cp", classpath]
        flags += [f"--add-opens=java.base/{package}=ALL-UNNAMED" for package in packages]
        nodetool = ["org.apache.cassandra.tools.NodeTool", "-h", f"{SUBNET}.{node_number}", "-p", "7199"]
        subprocess.run(["java", *flags, *nodetool, *arguments], check=True, cwd=self.directory)

    def send_request(
        self,
        method: str,
        path: str,
        body: Document | None = None,
        manager_number: int = 1,
        token: str | None = None,
        timeout_seconds: float = 300,
    ) -> tuple[int, str]:
        """Return the status code and the body of a manager's response."""
        context = ssl.create_default_context(cafile=self.directory / "tls/ca.pem")
        token = token or (self.directory / "admin.token").read_text().strip()
        headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        host = f"{SUBNET}.{manager_number}"
        connection = http.client.HTTPSConnection(host, 8480, timeout=timeout_seconds, context=context)
        with contextlib.closing(connection):
            connection.request(method, path, None if body is None else json.dumps(body), headers)
            response = connection.getresponse()
            return response.status, response.read().decode()

    def call_api(self, method: str, path: str, body: Document | None = None, manager_number: int = 1) -> Document:
        status_code, text = self.send_request(method, f"/api/v1/{path}", body, manager_number)
        assert status_code < 300, f"{method} {path}: status_code={status_code} {text}"
        return json.loads(text)

    def get_status(self, manager_number: int = 1) -> Document:
        return self.call_api("GET", "status", manager_number=manager_number)

    def list_problem_codes(self, manager_number: int = 1) -> list[str]:
        return [problem["code"] for problem in self.get_status(manager_number)["problems"]]

    def take_backup(self) -> str:
        return self.run_command("backup")["id"]

    def wait_for_bases(self, base_count: int) -> None:
        """Take the backup that starts the log, and wait until each node has base_count bases."""

        def has_bases() -> bool:
            nodes = self.get_status()["continuous"]["nodes"]
            return bool(nodes) and all(node["storing"] and node["base_count"] >= base_count for node in nodes)

        self.take_backup()
        wait_until(has_bases, f"base_count={base_count}")

    def has_log_gap(self) -> bool:
        causes = [node["last_gap_cause"] for node in self.get_status()["continuous"]["nodes"] if node["gap_count"]]
        log_message("causes of gaps:", causes)
        return bool(causes)

    def find_point_after(self, start_time: float) -> str | None:
        min_id = time.strftime("point-%Y%m%dT%H%M%SZ", time.gmtime(start_time + 1))
        points = self.call_api("GET", "recovery-window")["points"]
        return max((point["id"] for point in points if point["id"] >= min_id), default=None)

    def wait_for_new_point(self) -> str:
        start_time = time.time()
        return wait_until(lambda: self.find_point_after(start_time), "a new recovery point")

    def find_pid(self, process_name: str) -> int | None:
        """Return None once all threads of the process have exited."""
        try:
            pid, start_time = (self.directory / process_name / "process.pid").read_text().split()[:2]
            fields = Path(f"/proc/{pid}/stat").read_text().rsplit(") ", 1)[1].split()
        except (FileNotFoundError, ProcessLookupError):
            return None
        state, thread_count, actual_start_time = fields[0], fields[17], fields[19]
        return int(pid) if actual_start_time == start_time and (state != "Z" or thread_count != "1") else None

    def stop_process(self, process_name: str, signal_number: int = signal.SIGTERM) -> None:
        if pid := self.find_pid(process_name):
            os.kill(pid, signal_number)
        wait_until(lambda: not self.find_pid(process_name), f"exit of {process_name}", 0.1)

    def restart_processes(self, *process_names: str) -> None:
        for process_name in process_names:
            self.stop_process(process_name)
        self.run_local("start")

    def append_configuration(self, text: str) -> None:
        self.configuration_file.write_text(self.configuration_file.read_text() + text)
        self.restart_processes("manager1")

    def read_log(self, process_name: str) -> str:
        return (self.directory / process_name / "output.log").read_text(errors="replace")

    def open_session(self, role: str = "cassandra", password: str = "cassandra") -> Session | None:
        """Return a session of node 1, or None if the connection or the login fails."""
        addresses = [f"{SUBNET}.1"]
        profile = ExecutionProfile(
            WhiteListRoundRobinPolicy(addresses),
            consistency_level=ConsistencyLevel.QUORUM,
            request_timeout=120,
            row_factory=dict_factory,
        )
        driver = Cluster(
            addresses,
            protocol_version=4,
            execution_profiles={EXEC_PROFILE_DEFAULT: profile},
            auth_provider=PlainTextAuthProvider(role, password),
            connect_timeout=60,
            control_connection_timeout=60,
            schema_metadata_enabled=False,
            token_metadata_enabled=False,
        )
        self.drivers.append(driver)
        try:
            return driver.connect()
        except NoHostAvailable as error:
            log_message(error)
            return None

    def execute_cql(self, statement: str) -> list[Document]:
        return list(self.session.execute(statement))

    def create_keyspace(self, name: str, replication_factor: int = 1) -> None:
        replication = {"class": "NetworkTopologyStrategy", "replication_factor": replication_factor}
        self.execute_cql(f"CREATE KEYSPACE {name} WITH replication = {replication}")

    def create_table(self, table: str) -> None:
        """Create table with 100 rows."""
        self.execute_cql(f"CREATE TABLE {table} (k bigint PRIMARY KEY, v blob)")
        self.write_rows(table, range(100))

    def write_rows(self, table: str, keys: Iterable[int], value_bytes: int = 16) -> None:
        statement = self.session.prepare(f"INSERT INTO {table} (k, v) VALUES (?, ?)")
        execute_concurrent_with_args(self.session, statement, ((key, os.urandom(value_bytes)) for key in keys), 4)

    def list_granted_resources(self, role: str) -> list[str]:
        rows = self.execute_cql(f"SELECT resource FROM system_auth.role_permissions WHERE role = '{role}'")
        return [row["resource"] for row in rows]

    def close(self) -> None:
        for driver in self.drivers:
            driver.shutdown()
        # An orderly shutdown can wait for a minute, and the data is deleted anyway.
        for path in self.directory.glob("node*"):
            self.stop_process(path.name, signal.SIGKILL)
        self.run_local("down")


@contextlib.contextmanager
def start_cluster(
    *options: str, repository: str | None = None, node_count: int = 1, settings: Iterable[str] = ()
) -> Iterator[LocalCluster]:
    """options are those of `local up`, and settings are KEY=VALUE entries of cassandra.yaml."""
    with create_temporary_directory() as directory, contextlib.closing(LocalCluster(directory / "c")) as cluster:
        arguments = ["--continuous", "--subnet", SUBNET, "--nodes", str(node_count), *options]
        arguments += ["--repository", repository or f"file://{directory}/repository"]
        arguments += [f"--cassandra-yaml={setting}" for setting in (*TIMEOUT_SETTINGS, *settings)]
        try:
            cluster.run_local("up", *arguments)
            cluster.session = wait_until(cluster.open_session, "a CQL session")
            cluster.create_keyspace("shop", min(3, node_count))
            cluster.create_table("shop.orders")
            yield cluster
        except BaseException:
            for path in cluster.directory.glob("*/output.log"):
                log_message(path, cluster.read_log(path.parent.name)[-2000:])
            raise
