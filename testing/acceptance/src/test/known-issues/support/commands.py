"""Runs schemafence commands. The AWS SDK gets the address of the test's own store, whether or not it is started."""

import contextlib
import json
import os
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from support.checks import log_message

type Document = dict[str, Any]

LAUNCHER = os.environ["SCHEMAFENCE_TEST_LAUNCHER"]
SUBNET = os.environ["SCHEMAFENCE_TEST_SUBNET"]
STORE_ADDRESS = f"{SUBNET}.200"
PROXY_PORT = 9001
STORE_ENDPOINT = f"http://{STORE_ADDRESS}:{PROXY_PORT}"

os.environ.update(
    AWS_EC2_METADATA_DISABLED="true",
    AWS_ENDPOINT_URL=STORE_ENDPOINT,
    AWS_REGION="us-east-1",
    AWS_ACCESS_KEY_ID="test-user",
    AWS_SECRET_ACCESS_KEY="test-password",
    # Short-lived JVMs use less CPU time without the optimizing compiler.
    JAVA_TOOL_OPTIONS="-XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=4",
)
os.environ.pop("AWS_SESSION_TOKEN", None)


def run_command(*arguments: str | Path) -> Document:
    """Return the command's JSON document with exit_code added. An array becomes the value of items."""
    result = subprocess.run([LAUNCHER, *arguments, "--json"], capture_output=True, text=True, stdin=subprocess.DEVNULL)
    document = json.loads(result.stdout or "{}")
    log_message(*arguments, f"exit_code={result.returncode}", str(document)[:1000], result.stderr[-300:].strip())
    return {"exit_code": result.returncode, **(document if isinstance(document, dict) else {"items": document})}


def require_success(result: Document) -> Document:
    assert result["exit_code"] == 0, result
    return result


@contextlib.contextmanager
def create_temporary_directory() -> Iterator[Path]:
    with tempfile.TemporaryDirectory(prefix="") as name:
        yield Path(name)


def initialize_configuration(directory: Path) -> Document:
    """Run init for an encrypted S3 repository, which writes schemafence.yaml in directory."""
    store_options = ["--repository", "s3://bucket/r", "--s3-endpoint", STORE_ENDPOINT, "--s3-region", "us-east-1"]
    host_options = ["--seed-agent", f"{SUBNET}.1", "--manager", f"{SUBNET}.1"]
    return run_command("init", "--directory", directory, *store_options, *host_options, "--encrypt")


def replace_text(path: Path, old_text: str, new_text: str) -> None:
    assert old_text in path.read_text(), f"{path} lacks {old_text!r}"
    path.write_text(path.read_text().replace(old_text, new_text))
