"""A dropped keyspace must get its saved grants although its first restore was cancelled, and `--replace` followed.

Expected failure: grants of app: expected ['data/shop', 'data/shop/orders'], got ['data/shop/orders']
"""

from support.checks import check_equal, run_test
from support.cluster import AUTHORIZATION_SETTINGS, start_cluster
from support.restores import create_unfinished_table, take_large_backup


def main() -> None:
    with start_cluster(settings=AUTHORIZATION_SETTINGS) as cluster:
        cluster.execute_cql("CREATE ROLE app")
        cluster.execute_cql("GRANT SELECT ON KEYSPACE shop TO app")
        cluster.execute_cql("GRANT ALTER ON shop.orders TO app")
        backup_id = take_large_backup(cluster)
        expected = cluster.list_granted_resources("app")
        cluster.execute_cql("DROP KEYSPACE shop")
        create_unfinished_table(cluster, backup_id)
        cluster.run_command("restore", backup_id, "--include", "shop.*", "--replace", "--yes")
        check_equal("grants of app", expected, cluster.list_granted_resources("app"))


run_test(main)
