"""A REVOKE while a restore fills the table that it has created must hold.

Expected failure: grants of contractor: expected [], got ['data/shop/orders']
"""

from support.checks import check_equal, run_test
from support.cluster import AUTHORIZATION_SETTINGS, start_cluster
from support.restores import start_throttled_restore, take_large_backup, wait_for_restore


def main() -> None:
    with start_cluster(settings=AUTHORIZATION_SETTINGS) as cluster:
        cluster.execute_cql("CREATE ROLE contractor")
        cluster.execute_cql("GRANT SELECT ON shop.orders TO contractor")
        backup_id = take_large_backup(cluster)
        cluster.execute_cql("DROP TABLE shop.orders")
        restore_id = start_throttled_restore(cluster, backup_id)
        cluster.execute_cql("REVOKE SELECT ON shop.orders FROM contractor")
        cluster.run_command("rate-limit", "unlimited")
        assert wait_for_restore(cluster, restore_id)["status"] == "completed"
        check_equal("grants of contractor", [], cluster.list_granted_resources("contractor"))


run_test(main)
