"""Two schedules, of which one excludes *.cache and one includes shop.*, must give restorable recovery points.

Expected failure: status of the point: expected 'restorable', got 'incomplete'
"""

from support.checks import check_equal, run_test, wait_until
from support.cluster import start_cluster

SCHEDULES = """schedules:
  - {name: all, cron: "0 0 1 1 *", exclude: ["*.cache"]}
  - {name: shop, cron: "0 0 1 7 *", include: ["shop.*"]}
"""


def main() -> None:
    with start_cluster() as cluster:

        def count_backups() -> int:
            return sum(backup["status"] == "restorable" for backup in cluster.run_command("list")["items"])

        cluster.create_keyspace("web")
        cluster.create_table("web.pages")
        cluster.create_table("web.cache")
        cluster.append_configuration(SCHEDULES)
        wait_until(lambda: count_backups() >= 2, "a backup of each schedule", 5)
        check_equal(
            "status of the point", "restorable", cluster.run_unchecked("show", cluster.wait_for_new_point())["status"]
        )


run_test(main)
