openapi: 3.1.0
info:
  title: schemafence
  version: "1"
  description: >-
    Any manager answers any request. Bodies are JSON of at most 1 MiB. An unknown field or query parameter is refused.
    Responses may gain fields. GET needs a read-only token, and every other method an administrator token.
  license: {name: Apache-2.0, identifier: Apache-2.0}
security:
  - token: []

paths:
  /api/v1/backups:
    get:
      operationId: listBackups
      summary: List the backups, oldest first
      parameters:
        - {name: table, in: query, description: Only the backups that hold this keyspace.table and the last recovery point of each of its definitions, schema: {type: string}}
      responses:
        "200":
          description: The backups, without their nodes
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Backup"}}}}
        default: {$ref: "#/components/responses/Failure"}
    post:
      operationId: startBackup
      summary: Start a backup
      parameters: [{$ref: "#/components/parameters/Wait"}]
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                id:
                  type: string
                  pattern: "^[0-9]{8}T[0-9]{6}Z-[0-9a-f]{6}$"
                  description: Makes the request safe to repeat, on any manager. Another request with a used ID gets duplicate_id
                includes: {$ref: "#/components/schemas/Strings"}
                excludes: {$ref: "#/components/schemas/Strings"}
                require_all_replicas: {type: boolean}
                dry_run: {type: boolean}
      responses:
        "200":
          description: The plan of a dry run
          content: {application/json: {schema: {$ref: "#/components/schemas/BackupPlan"}}}
        "202": {$ref: "#/components/responses/Backup"}
        default: {$ref: "#/components/responses/Failure"}
  /api/v1/backups/{id}:
    parameters: [{$ref: "#/components/parameters/Backup"}]
    get:
      operationId: getBackup
      summary: Show a backup with its proof or progress
      description: Without wait_ms, the progress of a backup that another manager runs is fetched from that manager.
      parameters:
        - {$ref: "#/components/parameters/Wait"}
        - {name: local, in: query, description: Ask no other manager, schema: {type: boolean, default: false}}
      responses:
        "200": {$ref: "#/components/responses/Backup"}
        default: {$ref: "#/components/responses/Failure"}
  /api/v1/backups/{id}/cancel:
    parameters: [{$ref: "#/components/parameters/Id"}]
    post:
      operationId: cancelBackup
      summary: Stop a backup
      responses:
        "200": {$ref: "#/components/responses/Backup"}
        default: {$ref: "#/components/responses/Failure"}
  /api/v1/backups/{id}/hold:
    parameters: [{$ref: "#/components/parameters/Backup"}]
    put:
      operationId: holdBackup
      parameters: [{$ref: "#/components/parameters/Position"}]
      summary: Protect a backup from expiry
      responses:
        "200": {$ref: "#/components/responses/Hold"}
        default: {$ref: "#/components/responses/Failure"}
    delete:
      operationId: releaseBackup
      parameters: [{$ref: "#/components/parameters/Position"}]
      summary: Remove a backup's hold
      responses:
        "200": {$ref: "#/components/responses/Hold"}
        default: {$ref: "#/components/responses/Failure"}
  /api/v1/backups/{id}/schema:
    parameters: [{$ref: "#/components/parameters/Backup"}]
    get:
      operationId: getSchema
      summary: Show a backup's schema
      responses:
        "200":
          description: The schema as CQL
          content: {application/json: {schema: {$ref: "#/components/schemas/Schema"}}}
        default: {$ref: "#/components/responses/Failure"}
  /api/v1/backups/{id}/schema/diff/{to}:
    parameters:
      - {$ref: "#/components/parameters/Backup"}
      - {name: to, in: path, required: true, description: "The ID of a backup or a recovery point, latest or latest-point", schema: {type: string}}
    get:
      operationId: compareSchemas
      summary: Compare the schemas of two backups
      responses:
        "200":
          description: The differences
          content: {application/json: {schema: {$ref: "#/components/schemas/SchemaComparison"}}}
        default: {$ref: "#/components/responses/Failure"}
  /api/v1/restores:
    get:
      operationId: listRestores
      summary: List the running and recent restores
      responses:
        "200":
          description: The restores
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Restore"}}}}
        default: {$ref: "#/components/responses/Failure"}
    post:
      operationId: startRestore
      summary: Check and start a restore into the manager's cluster
      parameters:
        - {$ref: "#/components/parameters/Wait"}
        - name: plan_wait_ms
          in: query
          description: >-
            The answer is the progress of the checks, after this time (at most 60,000) or once they have passed. Repeat the request, with the answer's id, within 15 s, or
            they end and nothing starts. By default the answer follows the checks
          schema: {type: integer, format: int64, minimum: 0}
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/RestoreRequest"}
      responses:
        "200":
          description: The plan of a dry run
          content: {application/json: {schema: {$ref: "#/components/schemas/RestorePlan"}}}
        "202":
          description: The restore, or with plan_wait_ms the progress of its checks
          content:
            application/json:
              schema: {oneOf: [{$ref: "#/components/schemas/Restore"}, {$ref: "#/components/schemas/RestorePlanning"}]}
        default: {$ref: "#/components/responses/Failure"}
  /api/v1/restores/parts:
    post:
      operationId: splitRestore
      summary: Split a restore of latest-point into one request for each source of its tables
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/RestoreRequest"}}}
      responses:
        "200":
          description: The requests, to be run one after another. The warnings give each table's time
          content:
            application/json:
              schema:
                type: object
                properties:
                  requests: {type: array, items: {$ref: "#/components/schemas/RestoreRequest"}}
                  warnings: {$ref: "#/components/schemas/Strings"}
        default: {$ref: "#/components/responses/Failure"}
  /api/v1/restores/{id}:
    parameters: [{$ref: "#/components/parameters/Id"}]
    get:
      operationId: getRestore
      summary: Show a restore
      description: A read-only restore of another manager is fetched from that manager.
      parameters:
        - {$ref: "#/components/parameters/Wait"}
        - {name: local, in: query, description: Ask no other manager, schema: {type: boolean, default: false}}
      responses:
        "200": {$ref: "#/components/responses/Restore"}
        default: {$ref: "#/components/responses/Failure"}
  /api/v1/restores/{id}/cancel:
    parameters: [{$ref: "#/components/parameters/Id"}]
    post:
      operationId: cancelRestore
      summary: Stop a restore, or its planning
      responses:
        "200":
          description: The restore, or a planning with the status `cancelled`
          content:
            application/json:
              schema:
                oneOf:
                  - {$ref: "#/components/schemas/Restore"}
                  - {$ref: "#/components/schemas/RestorePlanning"}
        default: {$ref: "#/components/responses/Failure"}
  /api/v1/expirations:
    post:
      operationId: expireBackups
      summary: Remove backups from the catalog
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                ids: {type: array, items: {type: string}, description: "If absent, the retention policy applies"}
                dry_run: {type: boolean}
      responses:
        "200":
          description: The expired backups
          content:
            application/json:
              schema: {type: object, properties: {expired: {$ref: "#/components/schemas/Strings"}, dry_run: {type: boolean}, warnings: {$ref: "#/components/schemas/Strings"}}}
        default: {$ref: "#/components/responses/Failure"}
  /api/v1/retention/managers/{id}:
    parameters: [{$ref: "#/components/parameters/Id"}]
    delete:
      operationId: forgetManager
      parameters: [{$ref: "#/components/parameters/Position"}]
      summary: Stop applying the retention policy of the removed manager with this name
      responses:
        "200":
          description: The manager's name
          content: {application/json: {schema: {type: object, properties: {forgotten: {type: string}}}}}
        default: {$ref: "#/components/responses/Failure"}
  /api/v1/cleanups/{id}:
    parameters: [{$ref: "#/components/parameters/Id"}]
    put:
      operationId: runCleanup
      summary: Delete the objects that nothing references
      description: Choose a new ID for each cleanup, and repeat the request while the status is running.
      parameters: [{$ref: "#/components/parameters/Wait"}]
      requestBody:
        content:
          application/json:
            schema: {type: object, additionalProperties: false, properties: {dry_run: {type: boolean}, full: {type: boolean}}}
      responses:
        "200":
          description: The cleanup, with its counts once it has completed
          content: {application/json: {schema: {$ref: "#/components/schemas/Cleanup"}}}
        default: {$ref: "#/components/responses/Failure"}
  /api/v1/schedule:
    put:
      operationId: setSchedulePause
      parameters: [{$ref: "#/components/parameters/Position"}]
      summary: Pause or resume the schedules
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/SchedulePause"}}}
      responses:
        "200":
          description: The new state
          content: {application/json: {schema: {$ref: "#/components/schemas/SchedulePause"}}}
        default: {$ref: "#/components/responses/Failure"}
  /api/v1/rate-limit:
    put:
      operationId: setRateLimit
      parameters: [{$ref: "#/components/parameters/Position"}]
      summary: Cap each node's upload rate
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/RateLimit"}}}
      responses:
        "200":
          description: The new cap
          content: {application/json: {schema: {$ref: "#/components/schemas/RateLimit"}}}
        default: {$ref: "#/components/responses/Failure"}
  /api/v1/repository/adopt:
    post:
      operationId: adoptRepository
      parameters:
        - {$ref: "#/components/parameters/Position"}
        - name: confirmed
          in: query
          description: Required while a manager of the repository's owner still writes to it
          schema: {type: boolean}
      summary: Give the repository to the manager's cluster
      responses:
        "200":
          description: The backups that are now held
          content:
            application/json:
              schema: {type: object, properties: {adopted: {type: boolean}, held: {$ref: "#/components/schemas/Strings"}}}
        default: {$ref: "#/components/responses/Failure"}
  /api/v1/repository/discard-unlisted:
    post:
      operationId: discardUnlistedWriters
      summary: Let a full cleanup delete the objects of backups whose catalog records are lost
      responses:
        "200":
          description: No such backup is kept any more
          content: {application/json: {schema: {type: object, properties: {discarded: {type: boolean}}}}}
        default: {$ref: "#/components/responses/Failure"}
  /api/v1/tokens/{id}:
    parameters: [{name: id, in: path, required: true, description: The token's name, schema: {type: string}}]
    delete:
      operationId: revokeToken
      summary: Revoke a token on this manager only
      responses:
        "200":
          description: Whether this manager had the token, and whether it authorized this request
          content: {application/json: {schema: {type: object, properties: {removed: {type: boolean}}}}}
        default: {$ref: "#/components/responses/Failure"}
  /api/v1/audit:
    get:
      operationId: readAuditLog
      summary: Read the last catalog records, oldest first
      parameters:
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 10000, default: 100}}
        - {name: before, in: query, description: Only records before this position, schema: {type: integer, format: int64}}
      responses:
        "200":
          description: The records
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/AuditEntry"}}}}
        default: {$ref: "#/components/responses/Failure"}
  /api/v1/recovery-window:
    get:
      operationId: listRecoveryPoints
      summary: List the recovery points and their gaps
      responses:
        "200":
          description: The window and its points, oldest first
          content:
            application/json:
              schema:
                type: object
                properties:
                  recovery_window: {$ref: "#/components/schemas/RecoveryWindow"}
                  points:
                    type: array
                    items:
                      type: object
                      properties:
                        id: {type: string}
                        time: {type: string, format: date-time}
                        damaged: {type: boolean, description: The point needs an object that is recorded as missing or corrupt}
        default: {$ref: "#/components/responses/Failure"}
  /api/v1/status:
    get:
      operationId: getStatus
      summary: Show the nodes, managers, repository and problems
      responses:
        "200":
          description: The status, healthy or not
          content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}
        default: {$ref: "#/components/responses/Failure"}
  /api/v1/openapi.yaml:
    get:
      operationId: getOpenApiDocument
      summary: Read this document
      responses:
        "200": {description: This document, content: {application/yaml: {}}}
        default: {$ref: "#/components/responses/Failure"}
  /metrics:
    get:
      operationId: getMetrics
      summary: Read the Prometheus metrics
      responses:
        "200": {description: The text format, content: {text/plain: {}}}
        default: {$ref: "#/components/responses/Failure"}
  /health/live:
    get:
      operationId: checkLiveness
      summary: Check that the manager runs
      security: []
      responses:
        "200": {description: The manager runs}
  /health/ready:
    get:
      operationId: checkReadiness
      summary: Check that the manager can read the catalog
      security: []
      responses:
        "200": {description: The catalog is readable}
        "503": {$ref: "#/components/responses/Failure"}

components:
  securitySchemes:
    token: {type: http, scheme: bearer}
  parameters:
    Id: {name: id, in: path, required: true, schema: {type: string}}
    Backup: {name: id, in: path, required: true, description: "The ID of a backup or a recovery point, latest or latest-point", schema: {type: string}}
    Position:
      name: Catalog-Position
      in: header
      description: The newest audit position before the first attempt. The request is not applied over a later change of the same setting
      schema: {type: integer, format: int64, minimum: 0}
    Wait:
      name: wait_ms
      in: query
      description: Respond when the operation ends, or after this many milliseconds
      schema: {type: integer, minimum: 0, maximum: 60000, default: 0}
  responses:
    Backup:
      description: The backup
      content: {application/json: {schema: {$ref: "#/components/schemas/Backup"}}}
    Restore:
      description: The restore
      content: {application/json: {schema: {$ref: "#/components/schemas/Restore"}}}
    Hold:
      description: The backup's new state
      content: {application/json: {schema: {type: object, properties: {id: {type: string}, held: {type: boolean}, warnings: {$ref: "#/components/schemas/Strings"}}}}}
    Failure:
      description: >-
        400 invalid request, 401 no valid token, 403 read-only token, 404 not found, 409 refused in the current state,
        413 body too large, 503 repository or cluster unavailable
      content:
        application/json:
          schema:
            type: object
            required: [status, reason_code, reason]
            properties: {status: {const: failed}, reason_code: {type: string}, reason: {type: string}}
  schemas:
    Strings: {type: array, items: {type: string}}
    SchedulePause: {type: object, required: [paused], properties: {paused: {type: boolean}}}
    RateLimit:
      type: object
      required: [bytes_per_second]
      properties:
        bytes_per_second: {type: [integer, "null"], format: int64, minimum: 0, description: 0 or null for no cap}
    Backup:
      type: object
      properties:
        id: {type: string}
        status: {type: string, enum: [running, restorable, data_only, incomplete, failed, damaged]}
        reason: {type: [string, "null"]}
        reason_code: {type: [string, "null"]}
        started_at: {type: string, format: date-time}
        finished_at: {type: [string, "null"], format: date-time}
        schema_epoch: {type: [integer, "null"], format: int64}
        barrier_epoch: {type: integer, format: int64}
        coverage: {type: [string, "null"], enum: [all, quorum, insufficient, null]}
        missing_nodes: {type: array, items: {$ref: "#/components/schemas/MissingNode"}}
        total_bytes: {type: integer, format: int64}
        uploaded_bytes: {type: integer, format: int64}
        repacked_bytes: {type: integer, format: int64}
        includes: {$ref: "#/components/schemas/Strings"}
        excludes: {$ref: "#/components/schemas/Strings"}
        requested_by: {type: string}
        schedule: {type: [string, "null"]}
        held: {type: boolean}
        step: {type: string}
        step_millis: {type: object, additionalProperties: {type: integer, format: int64}}
        nodes: {type: array, items: {$ref: "#/components/schemas/BackupNode"}}
        keyspace_coverage: {type: array, items: {$ref: "#/components/schemas/KeyspaceCoverage"}}
        table_problems: {type: array, items: {$ref: "#/components/schemas/TableProblem"}}
        warnings: {$ref: "#/components/schemas/Strings"}
        dropped_tables: {$ref: "#/components/schemas/Strings"}
        uncounted_replicas: {type: array, items: {$ref: "#/components/schemas/UncountedReplica"}}
        table_id: {type: string}
        definition_hash: {type: string}
    BackupNode:
      type: object
      properties:
        host_id: {type: string}
        address: {type: string}
        datacenter: {type: string}
        rack: {type: string}
        state: {type: string}
        snapshot_epoch: {type: [integer, "null"], format: int64}
        total_bytes: {type: integer, format: int64}
        uploaded_bytes: {type: integer, format: int64}
        pending_bytes: {type: integer, format: int64}
        cassandra_version: {type: [string, "null"]}
        step_millis: {$ref: "#/components/schemas/StepMillis"}
    StepMillis:
      type: object
      properties:
        snapshot: {type: integer, format: int64}
        upload: {type: integer, format: int64}
        manifest: {type: integer, format: int64}
        audit: {type: integer, format: int64}
    MissingNode:
      type: object
      properties:
        host_id: {type: string}
        address: {type: string}
        reason: {type: [string, "null"]}
    KeyspaceCoverage:
      type: object
      properties:
        keyspaces: {$ref: "#/components/schemas/Strings"}
        coverage: {type: [string, "null"], enum: [all, quorum, insufficient, null]}
        system: {type: boolean}
        ranges_at_risk_count: {type: integer, format: int64}
    TableProblem:
      type: object
      properties:
        table_id: {type: string}
        table: {type: string}
        kind: {type: string}
        detail: {type: string}
        prevents_restore: {type: boolean}
    BackupPlan:
      type: object
      properties:
        tables: {$ref: "#/components/schemas/Strings"}
        nodes: {$ref: "#/components/schemas/Strings"}
        missing_nodes: {$ref: "#/components/schemas/Strings"}
        coverage: {type: [string, "null"], enum: [all, quorum, insufficient, null]}
        uncounted_replicas: {type: array, items: {$ref: "#/components/schemas/UncountedReplica"}}
    UncountedReplica:
      type: object
      properties:
        host_id: {type: string}
        address: {type: string}
        keyspaces: {$ref: "#/components/schemas/Strings"}
        cause: {type: string}
        message: {type: string}
        remedy: {type: string}
    Schema:
      type: object
      properties:
        backup_id: {type: string}
        epoch: {type: integer, format: int64}
        proven: {type: boolean}
        cql: {type: string}
    SchemaComparison:
      type: object
      properties:
        from: {type: string}
        to: {type: string}
        differences: {type: array, items: {$ref: "#/components/schemas/SchemaDifference"}}
    SchemaDifference:
      type: object
      properties:
        element: {type: string}
        name: {type: string}
        before: {type: [string, "null"]}
        after: {type: [string, "null"]}
    Restore:
      type: object
      properties:
        id: {type: string}
        backup_id: {type: string}
        request_sha256: {type: [string, "null"], description: Tells a repeated start from another request with the same ID}
        status: {type: string, enum: [running, completed, failed]}
        phase: {type: string}
        started_at: {type: string, format: date-time}
        finished_at: {type: [string, "null"], format: date-time}
        table_count: {type: integer, format: int64}
        total_bytes: {type: integer, format: int64}
        total_download_bytes: {type: [integer, "null"], format: int64}
        downloaded_bytes: {type: integer, format: int64}
        staged_bytes: {type: [integer, "null"], format: int64}
        restored_bytes: {type: integer, format: int64}
        bytes_per_second: {type: [integer, "null"], format: int64}
        remaining_seconds: {type: [integer, "null"], format: int64}
        nodes: {type: array, items: {$ref: "#/components/schemas/RestoreReplica"}}
        pending_nodes: {type: array, items: {$ref: "#/components/schemas/RestoreReplica"}}
        datacenters_without_local_quorum: {$ref: "#/components/schemas/Strings"}
        undo_command: {type: [string, "null"]}
        stall_reason: {type: [string, "null"]}
        safety_backup_id: {type: [string, "null"]}
        reason: {type: [string, "null"]}
        reason_code: {type: [string, "null"]}
        warnings: {$ref: "#/components/schemas/Strings"}
    RestoreRequest:
      type: object
      additionalProperties: false
      required: [backup]
      properties:
        id:
          type: string
          pattern: "^restore-[0-9]{8}T[0-9]{6}Z-[0-9a-f]{6}$"
          description: Makes the request safe to repeat, on any manager. Another request with a used ID gets duplicate_id
        backup: {type: string, description: "The ID of a backup or a recovery point, latest or latest-point"}
        includes: {$ref: "#/components/schemas/Strings"}
        excludes: {$ref: "#/components/schemas/Strings"}
        renames: {type: object, additionalProperties: {type: string}}
        datacenters: {type: object, additionalProperties: {type: string}}
        replication: {type: object, additionalProperties: {type: integer, minimum: 1}}
        schema_from: {type: [string, "null"], description: "For a data-only backup: newest, target or a host ID"}
        options:
          type: array
          items:
            type: string
            enum: [replace, skip_safety_backup, read_only, schema_only, dropped, roles, allow_incomplete, own_files, no_bulk_schema]
        bytes_per_second: {type: [integer, "null"], format: int64, minimum: 0, description: A cap on each node's download rate}
        dry_run: {type: boolean}
    RestorePlanning:
      type: object
      properties:
        id: {type: string}
        status: {type: string, enum: [planning, cancelled]}
        step: {type: string, enum: [waiting, reading_backup, checking_schema, checking_nodes, starting]}
        started_at: {type: string, format: date-time}
        saved_node_count: {type: integer}
        described_node_count: {type: integer}
    RestoreReplica:
      type: object
      properties:
        host_id: {type: string}
        address: {type: string}
        state: {type: string, enum: [pending, loading, filled]}
    RestoreGrant:
      type: object
      properties:
        role: {type: string}
        resource: {type: string}
        permissions: {$ref: "#/components/schemas/Strings"}
    RestorePlan:
      type: object
      properties:
        backup_id: {type: string}
        tables: {type: array, items: {$ref: "#/components/schemas/RestoreTable"}}
        nodes: {type: array, items: {$ref: "#/components/schemas/RestoreNode"}}
        grants: {type: array, items: {$ref: "#/components/schemas/RestoreGrant"}}
        changed_passwords: {$ref: "#/components/schemas/Strings"}
        problems: {$ref: "#/components/schemas/Strings"}
        warnings: {$ref: "#/components/schemas/Strings"}
        source_tokens: {type: object, additionalProperties: {$ref: "#/components/schemas/Strings"}}
    RestoreTable:
      type: object
      properties:
        source: {type: string}
        target: {type: string}
        action: {type: string}
    RestoreNode:
      type: object
      properties:
        host_id: {type: string}
        address: {type: string}
        download_bytes: {type: integer, format: int64}
        restored_bytes: {type: integer, format: int64}
        free_bytes: {type: integer, format: int64}
    Cleanup:
      type: object
      properties:
        id: {type: string}
        status: {type: string, enum: [running, completed, failed]}
        dry_run: {type: boolean}
        full: {type: boolean}
        deleted_object_count: {type: integer, format: int64}
        deleted_bytes: {type: integer, format: int64}
        unmeasured_object_count: {type: integer, format: int64}
        unknown_object_count: {type: integer, format: int64}
        expired_series_count: {type: integer}
        store_full: {type: [boolean, "null"], description: Whether the store still refuses 16 MiB. Null without continuous backup}
    AuditEntry:
      type: object
      properties:
        position: {type: integer, format: int64}
        time: {type: string, format: date-time}
        actor: {type: string}
        action: {type: string}
        details: {type: object}
    Status:
      type: object
      properties:
        healthy: {type: boolean}
        problems: {type: array, items: {$ref: "#/components/schemas/Problem"}}
        cluster_name: {type: [string, "null"]}
        nodes: {type: array, items: {$ref: "#/components/schemas/NodeStatus"}}
        cms: {$ref: "#/components/schemas/CmsStatus"}
        managers: {type: array, items: {$ref: "#/components/schemas/ManagerStatus"}}
        repository: {$ref: "#/components/schemas/RepositoryStatus"}
        schedules: {type: array, items: {$ref: "#/components/schemas/ScheduleStatus"}}
        continuous: {$ref: "#/components/schemas/ContinuousStatus"}
        recovery_window: {$ref: "#/components/schemas/RecoveryWindow"}
        stale_table_count: {type: integer, description: The tables that no recovery point or backup of the last 5 minutes holds}
        tasks: {type: array, items: {$ref: "#/components/schemas/TaskStatus"}}
        kept_staged_bytes: {type: integer, format: int64, description: The files that nodes keep for the repetition of a failed restore}
    RecoveryWindow:
      type: [object, "null"]
      properties:
        earliest: {type: string, format: date-time}
        latest: {type: string, format: date-time}
        earliest_id: {type: string}
        latest_id: {type: string}
        point_count: {type: integer, format: int64}
        gaps:
          type: array
          description: Consecutive points that are more than a minute apart
          items:
            type: object
            properties:
              from: {type: string, format: date-time}
              to: {type: string, format: date-time}
        omitted_tables: {$ref: "#/components/schemas/Strings"}
        held: {type: boolean}
    ContinuousStatus:
      type: object
      properties:
        enabled: {type: boolean, description: Whether every manager has enabled continuous backup}
        open_session_count: {type: integer, format: int64}
        nodes: {type: array, items: {$ref: "#/components/schemas/NodeLogStatus"}}
    NodeLogStatus:
      type: object
      properties:
        host_id: {type: string}
        address: {type: string}
        storing: {type: boolean, description: Whether the agent answers and keeps a log}
        lag_seconds: {type: number}
        gap_count: {type: integer, format: int64}
        last_gap_cause: {type: [string, "null"]}
        base_count: {type: integer, format: int64}
        late_base_count: {type: integer, format: int64, description: The tables whose new base is overdue}
        fallbacks: {type: array, items: {$ref: "#/components/schemas/Fallback"}}
        uploaded_log_bytes: {type: integer, format: int64}
        uploaded_base_bytes: {type: integer, format: int64}
        error: {type: [string, "null"]}
    Fallback:
      type: object
      properties:
        cause: {type: string}
        table_count: {type: integer, format: int64}
        tables: {$ref: "#/components/schemas/Strings"}
    TaskStatus:
      type: object
      properties:
        process: {type: string}
        name: {type: string}
        consecutive_failure_count: {type: integer, format: int64}
        last_error: {type: [string, "null"]}
    Problem:
      type: object
      properties:
        code: {type: string}
        message: {type: string}
        remedy: {type: string}
    NodeStatus:
      type: object
      properties:
        host_id: {type: string}
        address: {type: string}
        datacenter: {type: string}
        rack: {type: string}
        cms_member: {type: boolean}
        alive: {type: boolean}
        reachable: {type: boolean}
        ready: {type: boolean}
        epoch: {type: [integer, "null"], format: int64}
        cassandra_version: {type: [string, "null"]}
        agent_version: {type: [string, "null"]}
        last_backup_at: {type: [string, "null"], format: date-time}
        error: {type: [string, "null"]}
    CmsStatus:
      type: object
      properties:
        member_count: {type: integer, format: int64}
        alive_count: {type: integer, format: int64}
        quorum: {type: boolean}
    ManagerStatus:
      type: object
      properties:
        name: {type: string}
        alive: {type: boolean}
    RepositoryStatus:
      type: object
      properties:
        reachable: {type: boolean}
        foreign: {type: boolean, description: Whether another cluster owns the repository}
        backup_count: {type: integer, format: int64}
        running_operations: {$ref: "#/components/schemas/Strings"}
        newest_restorable_id: {type: [string, "null"]}
        newest_restorable_age_seconds: {type: [integer, "null"], format: int64}
        newest_usable_id: {type: [string, "null"], description: The newest backup of the cluster that restores all but outdated_tables}
        newest_usable_age_seconds: {type: [integer, "null"], format: int64}
        outdated_tables: {type: array, items: {$ref: "#/components/schemas/OutdatedTable"}}
        rate_limit_bytes_per_second: {type: [integer, "null"], format: int64}
    OutdatedTable:
      type: object
      properties:
        table: {type: string, description: A table or a glob that its newest backup cannot restore}
        reason_code: {type: string}
        table_backup_id: {type: [string, "null"], description: The newest backup that restores it}
        table_backup_age_seconds: {type: [integer, "null"], format: int64}
    ScheduleStatus:
      type: object
      properties:
        name: {type: string}
        cron: {type: string}
        time_zone: {type: string}
        paused: {type: boolean}
        next_run_at: {type: [string, "null"], format: date-time}
