"""A command must move to manager 2 if only manager 1 has missed a key rotation.

Expected failure: reason_code of the backup: expected None, got 'encryption_key_error'
"""

import shutil

from support.checks import check_equal, run_test, wait_until
from support.cluster import start_cluster
from support.commands import replace_text


def main() -> None:
    with start_cluster("--managers", "2") as cluster:
        key_setting = f'  encryption_key_file: "{cluster.directory}/old-key.json"\n'
        replace_text(cluster.configuration_file, '/repository"\n', f'/encrypted"\n{key_setting}')
        cluster.run_command("key", "create")
        cluster.restart_processes("manager1")
        shutil.copy(cluster.directory / "old-key.json", cluster.directory / "new-key.json")
        replace_text(cluster.configuration_file, "old-key.json", "new-key.json")
        cluster.run_command("key", "promote", str(cluster.run_command("key", "add")["key_id"]))
        cluster.restart_processes("agent1", "manager2")
        backup_id = cluster.call_api("POST", "backups", {}, manager_number=2)["id"]
        wait_until(lambda: cluster.run_unchecked("show", backup_id)["status"] == "restorable", "a backup by manager 2")
        check_equal("reason_code of the backup", None, cluster.run_unchecked("backup")["reason_code"])


run_test(main)
