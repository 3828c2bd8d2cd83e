"""A second manager must neither deny that a running `restore --read-only` exists, nor report its table as abandoned.

Expected failure: manager 2 answers 404: expected False, got True
Expected failure: manager 2 reports restore_unfinished: expected False, got True
"""

from support.checks import check_equal, poll_condition, run_test
from support.cluster import start_cluster
from support.restores import find_restore_result, start_throttled_restore, take_large_backup


def main() -> None:
    with start_cluster("--managers", "2") as cluster:
        backup_id = take_large_backup(cluster)
        cluster.execute_cql("DROP TABLE shop.orders")
        restore_id = start_throttled_restore(cluster, backup_id, ("read_only",))
        status_code, _ = cluster.send_request("GET", f"/api/v1/restores/{restore_id}", manager_number=2)
        check_equal("manager 2 answers 404", False, status_code == 404)
        is_reported = poll_condition(lambda: "restore_unfinished" in cluster.list_problem_codes(2), 90)
        check_equal("manager 2 reports restore_unfinished", False, is_reported)
        assert not find_restore_result(cluster, restore_id), "the restore has ended before the checks"


run_test(main)
