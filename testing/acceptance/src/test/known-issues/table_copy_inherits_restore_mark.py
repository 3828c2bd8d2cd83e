"""A table that a client creates with LIKE from an unfinished table must not count as unfinished.

Expected failure: reason_code of the next backup: expected None, got 'restore_unfinished'
"""

from support.checks import check_equal, run_test, wait_until
from support.cluster import start_cluster
from support.restores import create_unfinished_table, take_large_backup


def main() -> None:
    with start_cluster() as cluster:
        backup_id = take_large_backup(cluster)
        cluster.execute_cql("DROP TABLE shop.orders")
        create_unfinished_table(cluster, backup_id)
        wait_until(lambda: "restore_released" in str(cluster.call_api("GET", "audit")), "the release of the restore")
        cluster.execute_cql("CREATE TABLE shop.new_orders LIKE shop.orders")
        cluster.execute_cql("DROP TABLE shop.orders")
        check_equal("reason_code of the next backup", None, cluster.run_unchecked("backup")["reason_code"])


run_test(main)
