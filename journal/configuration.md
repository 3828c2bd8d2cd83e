# Reading the configuration

**Problem.** An unknown key or a bad value must be reported with its line, and every command reads the file at start.

**Choice.** A table of keys (`ConfigKeys`) is checked against SnakeYAML's node tree. Binding to records with Jackson was
not built: it needs an `ObjectMapper` on the start-up path (see [cli-start-up.md](cli-start-up.md)), and a record's own
validation runs after the parser has left the key's line. The node tree also keeps scalars as written, so a schedule named
`no` and a port `08480` survive YAML 1.1's typing. A test compares the table with the reference page.

Forms of values are checked at load. Required keys and rules between values are checked by the settings records, when a
component asks for them; the line is that of the key which the record's message names. So a node needs no manager's files,
and a wrong cron expression does not stop `restore`.

## What is refused, and why

| Input | Reason |
| --- | --- |
| `daily:` without a value | An unset template variable would shorten retention, or turn off encryption, silently |
| `${HOME}` | Not expanded; taken literally it would name a wrong bucket prefix |
| `deadline: 30`, `1M`, `100Mb/s` | No unit; minutes or months; bits or bytes |
| `include: a.*, b.*` | One glob that matches nothing |
| Credentials in a URI, an inline secret | The file is copied to every node. Errors quote neither the line nor the URI |

## Variants of a sample file

A 22-line sample was rewritten in 29 ways that editors and people produce, and read by `config check --json`. 23 gave the
same values. Five were refused with a cause: a Markdown fence, tab indentation, a key without a value, an empty file, and a
no-break space after a key (that message is the YAML parser's and does not name the character). One had a key removed on
purpose. None was misread.

## A wrong guess

We expected an agent to listen on every interface and attach to whichever Cassandra runs on the host, so that 120 nodes
could share one file. On a shared host that can select another cluster's node. An address per node would have cost the
shared file, so `agent.cassandra_config` names `cassandra.yaml`, and each agent reads its address from there.
