"""Retention must keep a table's newest restorable backup, and `status` must not name a backup that lacks the table.

The table is dropped, a backup runs, and the table's restore is cancelled.

Expected failure: status names the backup without shop.orders: expected False, got True
Expected failure: the only backup of shop.orders is kept: expected True, got False
"""

from support.checks import check_equal, run_test
from support.cluster import start_cluster
from support.restores import create_unfinished_table, take_large_backup


def main() -> None:
    with start_cluster() as cluster:
        cluster.append_configuration("retention:\n  last: 2\n")
        cluster.create_table("shop.other")
        backup_id = take_large_backup(cluster)
        cluster.execute_cql("DROP TABLE shop.orders")
        later_backup_id = cluster.take_backup()
        create_unfinished_table(cluster, backup_id)
        for _ in range(2):
            assert cluster.run_unchecked("backup")["reason_code"] == "restore_unfinished"
        outdated_tables = cluster.get_status()["repository"]["outdated_tables"]
        check_equal("status names the backup without shop.orders", False, later_backup_id in str(outdated_tables))
        cluster.run_command("expire", "--yes")
        listed_ids = [backup["id"] for backup in cluster.run_command("list")["items"]]
        check_equal("the only backup of shop.orders is kept", True, backup_id in listed_ids)


run_test(main)
