"""A schedule must accept the days SUN-THU, as crontab does.

Expected failure: exit code of config check: expected 0, got 2
"""

from support.checks import check_equal, run_test
from support.commands import (
    create_temporary_directory,
    initialize_configuration,
    replace_text,
    require_success,
    run_command,
)


def main() -> None:
    with create_temporary_directory() as directory:
        require_success(initialize_configuration(directory))
        arguments = ("--config", directory / "schemafence.yaml", "config", "check")
        require_success(run_command(*arguments))
        replace_text(directory / "schemafence.yaml", '"0 * * * *"', '"0 2 * * SUN-THU"')
        check_equal("exit code of config check", 0, run_command(*arguments)["exit_code"])


run_test(main)
