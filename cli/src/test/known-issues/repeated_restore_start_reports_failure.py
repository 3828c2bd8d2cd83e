"""The start of a restore with a chosen ID must give the same result on any manager.

Expected failure: status on manager 2: expected 'completed', got 'failed'
"""

import time

from support.checks import check_equal, run_test, wait_until
from support.cluster import start_cluster


def main() -> None:
    with start_cluster("--managers", "2") as cluster:
        restore_id = time.strftime("restore-%Y%m%dT%H%M%SZ-abcdef", time.gmtime())
        request = {
            "id": restore_id,
            "backup": cluster.take_backup(),
            "options": ["replace", "skip_safety_backup", "read_only"],
        }

        def find_final_status(manager_number: int) -> str | None:
            status = cluster.call_api("POST", "restores?wait_ms=60000", request, manager_number)["status"]
            return None if status == "running" else status

        assert wait_until(lambda: find_final_status(1), "the result on manager 1") == "completed"
        check_equal(
            "status on manager 2", "completed", wait_until(lambda: find_final_status(2), "the result on manager 2")
        )


run_test(main)
