"""One update of 17 MB, which max_mutation_size permits, must not end the log of every table.

Expected failure: the log has a gap: expected False, got True
"""

from support.checks import check_equal, poll_condition, run_test
from support.cluster import start_cluster

SETTINGS = ("commitlog_segment_size=64MiB", "native_transport_max_frame_size=30MiB")


def main() -> None:
    with start_cluster("--heap", "1g", settings=SETTINGS) as cluster:
        cluster.create_table("shop.documents")
        cluster.wait_for_bases(2)
        cluster.write_rows("shop.documents", [1], 17_000_000)
        check_equal("the log has a gap", False, poll_condition(cluster.has_log_gap, 120))


run_test(main)
