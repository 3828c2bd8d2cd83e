"""Keeps a restore of shop.orders running for as long as a test needs."""

import contextlib
import threading
from collections.abc import Iterator

from cassandra import InvalidRequest

from support.checks import wait_until
from support.cluster import LocalCluster
from support.commands import Document
from support.store import FaultProxy, ProxyRequest


def take_large_backup(cluster: LocalCluster) -> str:
    """Back up 20 MB of shop.orders, whose download takes 5 minutes in start_throttled_restore."""
    cluster.write_rows("shop.orders", range(200), 100_000)
    return cluster.take_backup()


def is_table_marked(cluster: LocalCluster) -> bool:
    """Use DESCRIBE, because system_schema lists a table before statements can use it."""
    try:
        return "[incomplete:" in cluster.execute_cql("DESCRIBE TABLE shop.orders")[0]["create_statement"]
    except InvalidRequest:
        return False


def start_throttled_restore(cluster: LocalCluster, backup_id: str, options: tuple[str, ...] = ()) -> str:
    """Return the ID of a restore on manager 1, once it has created the dropped table shop.orders."""
    cluster.run_command("rate-limit", "64KiB/s")
    request = {"backup": backup_id, "includes": ["shop.orders"], "options": options}
    restore_id = cluster.call_api("POST", "restores", request)["id"]
    wait_until(lambda: is_table_marked(cluster), "creation of shop.orders")
    return restore_id


def find_restore_result(cluster: LocalCluster, restore_id: str) -> Document | None:
    restore = cluster.call_api("GET", f"restores/{restore_id}")
    return None if restore["status"] == "running" else restore


def wait_for_restore(cluster: LocalCluster, restore_id: str) -> Document:
    return wait_until(lambda: find_restore_result(cluster, restore_id), f"the end of {restore_id}")


def create_unfinished_table(cluster: LocalCluster, backup_id: str) -> None:
    """Cancel a restore of shop.orders from backup_id after it has created the table."""
    restore_id = start_throttled_restore(cluster, backup_id)
    cluster.run_unchecked("cancel", restore_id)
    assert wait_for_restore(cluster, restore_id)["reason_code"] == "cancelled"
    cluster.run_command("rate-limit", "unlimited")


@contextlib.contextmanager
def pause_restore(cluster: LocalCluster, proxy: FaultProxy, phase: str, body: Document) -> Iterator[None]:
    """Start the restore in body, delay its catalog record of phase during the block, and wait for its end."""
    pause_start, pause_end = threading.Event(), threading.Event()

    def delay_record(request: ProxyRequest) -> bool:
        if "/catalog/" in request.path and f'"{phase}"'.encode() in request.body.lower():
            pause_start.set()
            pause_end.wait()
        return False

    proxy.rule = delay_record
    restore_id = cluster.call_api("POST", "restores", body)["id"]
    wait_until(pause_start.is_set, f"phase {phase}")
    yield
    pause_end.set()
    wait_for_restore(cluster, restore_id)
