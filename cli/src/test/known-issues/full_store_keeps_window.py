"""After the log has filled the store, `expire` and `cleanup` must make room.

Expected failure: more than half of the store is free: expected True, got False
"""

import shutil

from support.checks import check_equal, poll_condition, run_test, wait_until
from support.cluster import start_cluster
from support.mounts import mount_tmpfs


def main() -> None:
    with mount_tmpfs("size=48m") as directory, start_cluster(repository=directory.as_uri()) as cluster:

        def get_free_mebibytes() -> int:
            return shutil.disk_usage(directory).free >> 20

        def try_cleanup() -> bool:
            cluster.run_unchecked("cleanup", "--full")
            return get_free_mebibytes() > 24

        cluster.create_table("shop.events")
        cluster.wait_for_bases(2)
        cluster.write_rows("shop.events", range(480), 64 << 10)
        cluster.wait_for_new_point()
        backup_id = cluster.take_backup()
        cluster.write_rows("shop.events", range(480, 960), 64 << 10)
        wait_until(lambda: "No space left" in cluster.read_log("agent1"), "a full store")
        cluster.execute_cql("DROP TABLE shop.events")
        cluster.run_unchecked("expire", backup_id, "--yes")
        for point in cluster.call_api("GET", "recovery-window")["points"]:
            cluster.run_unchecked("expire", point["id"], "--yes")
        check_equal("more than half of the store is free", True, poll_condition(try_cleanup, 30, 15))


run_test(main)
