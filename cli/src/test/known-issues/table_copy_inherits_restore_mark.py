"""A table that a client creates with LIKE during a restore must not count as unfinished.

Expected failure: reason_code of the next backup: expected None, got 'restore_unfinished'
"""

from support.checks import check_equal, run_test
from support.cluster import start_cluster
from support.restores import start_throttled_restore, take_large_backup, wait_for_restore


def main() -> None:
    with start_cluster() as cluster:
        backup_id = take_large_backup(cluster)
        cluster.execute_cql("DROP TABLE shop.orders")
        restore_id = start_throttled_restore(cluster, backup_id)
        cluster.execute_cql("CREATE TABLE shop.new_orders LIKE shop.orders")
        cluster.run_command("rate-limit", "unlimited")
        assert wait_for_restore(cluster, restore_id)["status"] == "completed"
        check_equal("reason_code of the next backup", None, cluster.run_unchecked("backup")["reason_code"])


run_test(main)
