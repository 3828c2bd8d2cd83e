"""A `--replace` that fails after its drop must not look finished, also if a client has created the table again.

The restore is repeated until the client's CREATE TABLE IF NOT EXISTS falls between its drop and its create.

Expected failure: replace_unfinished is reported: expected True, got False
Expected failure: status of the next backup: expected 'incomplete', got 'restorable'
"""

import time
from concurrent.futures import ThreadPoolExecutor

from support.checks import check_equal, run_test, wait_until
from support.cluster import start_cluster


def main() -> None:
    with ThreadPoolExecutor() as executor, start_cluster() as cluster:

        def interrupt_replacement() -> bool:
            restore = executor.submit(cluster.run_unchecked, "restore", backup_id, "--replace", "--yes")
            while not restore.done():
                cluster.session.execute_async("CREATE TABLE IF NOT EXISTS shop.orders (k bigint PRIMARY KEY, v blob)")
                time.sleep(0.03)
            return restore.result()["status"] == "failed" and not cluster.execute_cql("SELECT k FROM shop.orders")

        backup_id = cluster.take_backup()
        wait_until(interrupt_replacement, "a restore that fails after its drop")
        check_equal("replace_unfinished is reported", True, "replace_unfinished" in cluster.list_problem_codes())
        check_equal("status of the next backup", "incomplete", cluster.run_unchecked("backup")["status"])


run_test(main)
