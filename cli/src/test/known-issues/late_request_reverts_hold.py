"""A `release` that the CLI has repeated on manager 2 must not take effect on manager 1 after a later hold.

The proxy delays manager 1's catalog record of the release until the hold is confirmed.

Expected failure: the backup is released again: expected False, got True
"""

import re
import threading

from support.checks import check_equal, poll_condition, run_test
from support.store import ProxyRequest, start_proxied_cluster


def main() -> None:
    with start_proxied_cluster("--managers", "2") as (cluster, proxy):
        hold_confirmation = threading.Event()
        writer_tokens: list[bytes] = []

        def delay_record(request: ProxyRequest) -> bool:
            if match := re.search(rb'"writer_token":"(\w+)","event":{"type":"hold_changed"', request.body):
                writer_tokens.append(match[1])
                if match[1] == writer_tokens[0]:
                    hold_confirmation.wait()
            return False

        backup_id = cluster.take_backup()
        cluster.call_api("PUT", f"backups/{backup_id}/hold")
        proxy.rule = delay_record
        cluster.run_command("release", backup_id)
        cluster.call_api("PUT", f"backups/{backup_id}/hold", manager_number=2)
        hold_confirmation.set()
        is_released = poll_condition(lambda: not cluster.run_command("show", backup_id)["held"], 120, 3)
        check_equal("the backup is released again", False, is_released)


run_test(main)
