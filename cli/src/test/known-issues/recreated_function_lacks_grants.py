"""A view and a function that a restore creates in an existing keyspace must get their saved grants.

Expected failure: grant count of app: expected 2, got 0
"""

from support.checks import check_equal, run_test
from support.cluster import AUTHORIZATION_SETTINGS, start_cluster


def main() -> None:
    with start_cluster(settings=AUTHORIZATION_SETTINGS) as cluster:
        for statement in (
            "CREATE ROLE app",
            "CREATE FUNCTION shop.f(a int) CALLED ON NULL INPUT RETURNS int LANGUAGE java AS 'return a;'",
            "CREATE MATERIALIZED VIEW shop.by_v AS SELECT * FROM shop.orders"
            " WHERE v IS NOT NULL AND k IS NOT NULL PRIMARY KEY (v, k)",
            "GRANT EXECUTE ON FUNCTION shop.f(int) TO app",
            "GRANT SELECT ON shop.by_v TO app",
        ):
            cluster.execute_cql(statement)
        backup_id = cluster.take_backup()
        cluster.execute_cql("DROP MATERIALIZED VIEW shop.by_v")
        cluster.execute_cql("DROP FUNCTION shop.f")
        cluster.run_command("restore", backup_id, "--include", "shop.*", "--replace", "--yes")
        assert cluster.execute_cql("SELECT * FROM system_schema.functions")
        assert len(cluster.execute_cql("SELECT k FROM shop.by_v")) == 100
        check_equal("grant count of app", 2, len(cluster.list_granted_resources("app")))


run_test(main)
