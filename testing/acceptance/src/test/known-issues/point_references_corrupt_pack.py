"""A point that follows the corruption of a log pack must be intact if it is restorable.

Expected failure: exit code of verify: expected 0, got 1
"""

from support.checks import check_equal, run_test
from support.cluster import start_cluster


def main() -> None:
    with start_cluster() as cluster:
        cluster.create_table("shop.events")
        cluster.wait_for_bases(2)
        cluster.write_rows("shop.events", range(100))
        cluster.wait_for_new_point()
        pack_paths = list(cluster.directory.parent.glob("repository/nodes/*/*/log-*/pack-*"))
        assert pack_paths, "the log has no pack"
        for path in pack_paths:
            with path.open("r+b") as file:
                file.write(bytes(path.stat().st_size))
        point_id = cluster.wait_for_new_point()
        if cluster.run_unchecked("show", point_id)["status"] == "restorable":
            check_equal("exit code of verify", 0, cluster.run_unchecked("verify", point_id, "--read-data")["exit_code"])


run_test(main)
