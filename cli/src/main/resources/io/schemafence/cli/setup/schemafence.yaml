# The configuration of schemafence's managers, agents and commands. It holds no secret.
# Relative paths start at this file's directory. Validate it with: schemafence config check
# The services read it when they start. Reference: docs/configuration.md

repository:
  # s3://bucket/prefix, or file:///path on a file system that every node and manager mounts.
  uri: s3://example-bucket/cassandra
  # Turns on client-side encryption of a new repository. Create the file with: schemafence key create
  #encryption_key_file: encryption-key.json
  s3:
    # Only for an S3-compatible server.
    #endpoint: https://minio.example.com:9000
    #region: eu-west-1
    # Without these two, the AWS credential chain applies: environment, profile, instance role.
    #access_key_id: AKIAEXAMPLE
    #secret_access_key_file: s3-secret
    #storage_class: STANDARD_IA
    # AES256, aws:kms or aws:kms:dsse.
    #server_side_encryption: aws:kms
    #kms_key_id: alias/backups
    # PEM certificates to trust for a server with a private CA.
    #ca_file: s3-ca.pem

tls:
  # Holds ca.pem, and agent.pem with agent-key.pem or manager.pem with manager-key.pem.
  directory: tls

manager:
  # A few nodes, as HOST or HOST:PORT. The others are discovered through them.
  seed_agents: [cassandra1.example.com, cassandra2.example.com]
  #listen_address: 0.0.0.0
  #port: 8480
  # The names, roles and hashes of the accepted tokens. Edit it with: schemafence token
  tokens_file: tokens

agent:
  # Each agent takes its node's address from this file, listens there, and attaches to that node.
  cassandra_config: /etc/cassandra/cassandra.yaml
  # Or name the node's address yourself.
  #listen_address: 10.0.0.1
  #port: 8481
  # The other agents connect to this port during a restore.
  #peer_port: 8482
  # With less free space on a data volume, the node releases its pinned files and backups go on without it.
  # Default: 2% of the volume, at most 20GiB.
  #min_free_space: 20GiB

backup:
  # After this time, a backup stops waiting for slow nodes if a quorum of every range is saved.
  #deadline: 30m
  # Set this if clients write at ONE. One dead node then makes every backup incomplete.
  #require_all_replicas: true

# Stores the commit log of the scheduled tables at all times, so that a backup has little left to upload.
# On busy nodes, it raised the write p99 from 15 to 20 ms (docs/performance.md).
continuous:
  enabled: true
  #base_age: 1h
  # Keeps a recovery point of every 30 s for this long, with all log and bases of that time. 0 takes none.
  #window: 24h

schedules:
  - name: hourly
    cron: "0 * * * *"
    time_zone: UTC
    #include: ["shop.*"]
    #exclude: ["*.cache"]

# Applied after each scheduled backup. Without this section, every backup is kept.
retention:
  last: 6
  hourly: 48
  daily: 14
  weekly: 8
  monthly: 6

client:
  # Commands try these in turn, as HOST or https://HOST:PORT.
  managers: [backup1.example.com, backup2.example.com]
  # The environment variable SCHEMAFENCE_TOKEN takes precedence.
  token_file: admin.token
