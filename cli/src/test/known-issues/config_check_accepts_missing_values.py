"""`config check` must refuse a key without a value, and a ca_file that does not exist.

Expected failure: exit code with exclude:: expected 2, got 0
Expected failure: exit code with ca_file: absent.pem: expected 2, got 0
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
    for parent_line, entry in (("  - name: hourly\n", "exclude:"), ("  s3:\n", "ca_file: absent.pem")):
        with create_temporary_directory() as directory:
            require_success(initialize_configuration(directory))
            replace_text(directory / "schemafence.yaml", parent_line, f"{parent_line}    {entry}\n")
            result = run_command("--config", directory / "schemafence.yaml", "config", "check")
            check_equal(f"exit code with {entry}", 2, result["exit_code"])


run_test(main)
