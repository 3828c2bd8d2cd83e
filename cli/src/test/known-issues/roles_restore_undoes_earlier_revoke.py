"""With --roles the later change wins: a REVOKE after the backup must hold, also if the restore creates the table.

Expected failure: grants of contractor: expected [], got ['data/shop/orders']
"""

from support.checks import check_equal, run_test
from support.cluster import AUTHORIZATION_SETTINGS, start_cluster


def main() -> None:
    with start_cluster(settings=AUTHORIZATION_SETTINGS) as cluster:
        cluster.execute_cql("CREATE ROLE contractor")
        cluster.execute_cql("GRANT SELECT ON shop.orders TO contractor")
        backup_id = cluster.take_backup()
        cluster.execute_cql("REVOKE SELECT ON shop.orders FROM contractor")
        cluster.execute_cql("DROP TABLE shop.orders")
        cluster.run_command("restore", backup_id, "--roles")
        check_equal("grants of contractor", [], cluster.list_granted_resources("contractor"))


run_test(main)
