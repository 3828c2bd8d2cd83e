"""A client's DROP TABLE during `restore --replace` must revoke the grants, so that no later table inherits them.

Expected failure: grants of contractor: expected [], got ['data/shop/orders']
"""

from support.checks import check_equal, run_test
from support.cluster import AUTHORIZATION_SETTINGS
from support.restores import pause_restore
from support.store import start_proxied_cluster


def main() -> None:
    with start_proxied_cluster(settings=AUTHORIZATION_SETTINGS) as (cluster, proxy):
        cluster.execute_cql("CREATE ROLE contractor")
        cluster.execute_cql("GRANT SELECT ON shop.orders TO contractor")
        with pause_restore(cluster, proxy, "importing", {"backup": cluster.take_backup(), "options": ["replace"]}):
            cluster.execute_cql("DROP TABLE shop.orders")
        cluster.create_table("shop.orders")
        check_equal("grants of contractor", [], cluster.list_granted_resources("contractor"))


run_test(main)
