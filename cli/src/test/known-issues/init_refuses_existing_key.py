"""`init --encrypt` must accept a directory that has only the saved encryption key, as after a disaster.

Expected failure: init succeeds: expected True, got False
"""

import shutil

from support.checks import check_equal, run_test
from support.commands import create_temporary_directory, initialize_configuration, require_success


def main() -> None:
    with create_temporary_directory() as source, create_temporary_directory() as target:
        require_success(initialize_configuration(source))
        shutil.copy(source / "encryption-key.json", target)
        check_equal("init succeeds", True, initialize_configuration(target)["exit_code"] == 0)


run_test(main)
