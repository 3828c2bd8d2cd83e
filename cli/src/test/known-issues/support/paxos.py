"""Leaves Paxos proposals without a commit, by killing a node during lightweight transactions."""

import contextlib
import itertools
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

from support.checks import wait_until
from support.cluster import LocalCluster

WRITER_COUNT = 150


def create_uncommitted_proposals(cluster: LocalCluster) -> list[int]:
    """Create shop.locks and return the keys of the proposals. No point precedes the first backup to commit them."""
    cluster.execute_cql("CREATE TABLE shop.locks (k int PRIMARY KEY, v int, w int) WITH gc_grace_seconds = 0")
    keys = itertools.count()

    def insert_rows(stop_event: threading.Event, results: list[object]) -> None:
        with contextlib.suppress(Exception):
            while not stop_event.is_set():
                results += cluster.execute_cql(
                    f"INSERT INTO shop.locks (k, v, w) VALUES ({next(keys)}, 1, 1) IF NOT EXISTS"
                )

    def kill_node_during_writes() -> list[int]:
        stop_event = threading.Event()
        results: list[object] = []
        with ThreadPoolExecutor(WRITER_COUNT) as executor:
            try:
                for _ in range(WRITER_COUNT):
                    executor.submit(insert_rows, stop_event, results)
                wait_until(lambda: len(results) > 3 * WRITER_COUNT, "acknowledged transactions", 0.05)
                cluster.stop_process("node1", signal.SIGKILL)
            finally:
                stop_event.set()
        cluster.run_local("start")
        cluster.session = wait_until(cluster.open_session, "a CQL session")
        rows = cluster.execute_cql("SELECT row_key, proposal_ballot FROM system.paxos")
        return [int.from_bytes(row["row_key"]) for row in rows if row["proposal_ballot"]]

    return wait_until(kill_node_during_writes, "an uncommitted proposal")
