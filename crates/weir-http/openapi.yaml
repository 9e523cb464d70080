openapi: 3.1.0
info:
  title: weir hub API
  version: "1"
  license: { name: MIT, identifier: MIT }
  description: |
    Every hub serves this API over HTTPS. client.toml has the hubs' addresses, the `token` and the `ca_certificate`.
    Writes return once two hubs hold the data durably, and are idempotent. Unknown JSON fields are refused, and
    so are unknown query parameters below /v1. A request that cannot be parsed as HTTP, or whose target or headers are
    too long, gets 400, 414 or 431 without a body. docs/reference/http-api.md has examples.
servers:
  - url: https://{address}
    variables:
      address: { default: "127.0.0.1:7400", description: A hub's address from client.toml. }
security:
  - bearerToken: []

paths:
  /v1/blobs:
    post:
      operationId: postBlob
      summary: Store a file of any size. One over 4 MiB becomes a chunk list.
      parameters:
        - $ref: "#/components/parameters/AllowCredentials"
      requestBody: { $ref: "#/components/requestBodies/Bytes" }
      responses:
        "200": { $ref: "#/components/responses/StoredBlob" }
        default: { $ref: "#/components/responses/Error" }

  /v1/blobs/{id}:
    parameters:
      - $ref: "#/components/parameters/Id"
    put:
      operationId: putBlob
      summary: Store a blob of at most 4 MiB, if its BLAKE3 hash is the id.
      parameters:
        - $ref: "#/components/parameters/AllowCredentials"
      requestBody: { $ref: "#/components/requestBodies/Bytes" }
      responses:
        "200": { $ref: "#/components/responses/StoredBlob" }
        default: { $ref: "#/components/responses/Error" }
    get:
      operationId: getBlob
      summary: Read a blob, or the whole file that a chunk list stands for.
      parameters:
        - $ref: "#/components/parameters/Range"
      responses:
        "200": { $ref: "#/components/responses/Bytes" }
        "206": { $ref: "#/components/responses/Bytes" }
        default: { $ref: "#/components/responses/Error" }

  /v1/manifests:
    post:
      operationId: postManifest
      summary: Store a manifest, even if some of its references are missing.
      parameters:
        - $ref: "#/components/parameters/DryRun"
        - $ref: "#/components/parameters/AllowCredentials"
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/NewManifest" }
      responses:
        "200":
          description: The manifest is on two hubs. A dry run returns only the id.
          content:
            application/json:
              schema:
                unevaluatedProperties: false
                oneOf:
                  - $ref: "#/components/schemas/DryRunManifest"
                  - allOf:
                      - $ref: "#/components/schemas/StoredManifest"
                      - required: [acknowledged_by]
                        properties:
                          acknowledged_by: { $ref: "#/components/schemas/HubNames" }
        "409": { $ref: "#/components/responses/RefusedWrite" }
        default: { $ref: "#/components/responses/Error" }

  /v1/push:
    post:
      operationId: postPush
      summary: Store many blobs and manifests, in any order. If one is invalid, none is stored.
      parameters:
        - $ref: "#/components/parameters/DryRun"
        - $ref: "#/components/parameters/AllowCredentials"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                blobs: { type: array, items: { $ref: "#/components/schemas/NewBlob" } }
                manifests: { type: array, items: { $ref: "#/components/schemas/NewManifest" } }
      responses:
        "200":
          description: One result for each element of the request, in its order.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [blobs, manifests]
                properties:
                  blobs:
                    type: array
                    items: { $ref: "#/components/schemas/Content", unevaluatedProperties: false }
                  manifests:
                    type: array
                    items:
                      unevaluatedProperties: false
                      oneOf:
                        - $ref: "#/components/schemas/DryRunManifest"
                        - $ref: "#/components/schemas/StoredManifest"
                  acknowledged_by: { $ref: "#/components/schemas/HubNames" }
                  landed: { type: [boolean, "null"], description: "False if one of `landings` is, or else null if one is." }
                  landing_id: { $ref: "#/components/schemas/OptionalId", description: That of the last one that landed. }
                  landings:
                    type: array
                    description: Present if a manifest is on a protected branch. Parents come first.
                    items:
                      $ref: "#/components/schemas/Landing"
                      unevaluatedProperties: false
                      required: [source, branch, landed, landing_id, reason]
                      properties:
                        source: { $ref: "#/components/schemas/Id" }
                        branch: { type: string }
        "409": { $ref: "#/components/responses/RefusedWrite" }
        default: { $ref: "#/components/responses/Error" }

  /v1/landings:
    post:
      operationId: postLanding
      summary: Merge a stored manifest into a branch, which must exist and is protected from then on.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [source, branch]
              properties:
                source: { $ref: "#/components/schemas/Id" }
                branch: { type: string }
                message: { type: [string, "null"], description: The message of the landing manifest. }
      responses:
        "200":
          description: The source is in the branch.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [id, already_landed, conflicts]
                properties:
                  id: { $ref: "#/components/schemas/Id", description: The first tip that contained the source. }
                  already_landed: { type: boolean }
                  conflicts: { type: array, maxItems: 0 }
        "409":
          description: The source conflicts with the tip, and the body has `conflicts`. Or it is deferred, or cannot land.
          content:
            application/json:
              schema:
                type: object
                required: [error]
                properties:
                  error: { $ref: "#/components/schemas/Error" }
                  conflicts:
                    type: array
                    items:
                      type: object
                      additionalProperties: false
                      required: [path, kind]
                      properties:
                        path: { $ref: "#/components/schemas/Path" }
                        kind: { type: string }
        default: { $ref: "#/components/responses/Error" }

  /v1/branches:
    get:
      operationId: listBranches
      summary: List the protected branches, with the tips that this hub shows.
      responses:
        "200":
          description: In order of name.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [branches]
                properties:
                  branches:
                    type: array
                    items:
                      type: object
                      additionalProperties: false
                      required: [name, tip, fork_count]
                      properties:
                        name: { type: string }
                        tip: { $ref: "#/components/schemas/OptionalId" }
                        fork_count: { type: integer, description: The open heads that have not landed. }
                        allowed_tokens:
                          type: array
                          items: { type: string }
                          description: Globs of the names of the tokens that may land. Absent if every write token may.
                        required_checks: { type: array, items: { type: string }, description: Absent if there is none. }
                        required_stack_checks:
                          type: array
                          items: { type: string }
                          description: Those that must also have passed on each other branch's open head that a source includes.
                        tip_checks: { type: array, items: { type: string }, description: The checks that define `passed_tip`. }
                        passed_tip: { $ref: "#/components/schemas/Id", description: What `NAME@passed` means. Absent if no tip has passed. }
                        paused_by: { type: string, description: The only token that may land. Absent unless the branch is paused. }
        default: { $ref: "#/components/responses/Error" }

  /v1/pauses:
    post:
      operationId: setPause
      summary: Let only this token land into a branch, or end that. It needs the administrator's token, or one that may set a tip check of the branch.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [branch, paused]
              properties:
                branch: { type: string }
                paused: { type: boolean }
      responses:
        "200":
          description: The change has committed.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [name, tip, paused_by]
                properties:
                  name: { type: string }
                  tip: { $ref: "#/components/schemas/OptionalId" }
                  paused_by: { type: [string, "null"] }
        default: { $ref: "#/components/responses/Error" }

  /v1/tags:
    get:
      operationId: listTags
      summary: List the tags that this hub shows.
      responses:
        "200":
          description: In order of name.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [tags]
                properties:
                  tags:
                    type: array
                    items:
                      type: object
                      additionalProperties: false
                      required: [name, id, created_by, time]
                      properties:
                        name: { type: string }
                        id: { $ref: "#/components/schemas/Id" }
                        created_by: { type: string, description: The name of the token. }
                        time: { type: string, format: date-time }
        default: { $ref: "#/components/responses/Error" }
    post:
      operationId: postTag
      summary: Give a stored manifest a name that never moves. A name that is taken gets 409.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [name, id]
              properties:
                name: { type: string }
                id: { $ref: "#/components/schemas/Id" }
      responses:
        "200":
          description: A majority of the voters has recorded the tag.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [name, id, already_tagged]
                properties:
                  name: { type: string }
                  id: { $ref: "#/components/schemas/Id" }
                  already_tagged: { type: boolean }
        default: { $ref: "#/components/responses/Error" }

  /v1/manifests/{id}/checks:
    get:
      operationId: listChecks
      summary: Ask the leader for the check results on a manifest.
      parameters:
        - $ref: "#/components/parameters/Id"
      responses:
        "200": { $ref: "#/components/responses/Checks" }
        default: { $ref: "#/components/responses/Error" }

  /v1/manifests/{id}/checks/{name}:
    put:
      operationId: putCheck
      summary: Record a check's result, in place of any earlier one. It needs a token that was made for that check.
      parameters:
        - $ref: "#/components/parameters/Id"
        - { name: name, in: path, required: true, schema: { type: string } }
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [state]
              properties:
                state: { enum: [pending, passed, failed] }
                message: { type: string, description: "The reason, of at most 4,096 bytes." }
                url: { type: string, description: "Where to read more, of at most 2,048 bytes." }
      responses:
        "200": { $ref: "#/components/responses/Checks" }
        default: { $ref: "#/components/responses/Error" }

  /v1/manifests/{id}:
    get:
      operationId: getManifest
      summary: Describe a visible manifest.
      parameters:
        - $ref: "#/components/parameters/Id"
        - $ref: "#/components/parameters/WaitSeconds"
      responses:
        "200":
          description: The manifest is visible on this hub.
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Manifest"
                unevaluatedProperties: false
                required: [state]
                properties:
                  state: { const: visible }
        "409": { $ref: "#/components/responses/Deferred" }
        default: { $ref: "#/components/responses/Error" }

  /v1/manifests/{id}/files:
    get:
      operationId: listFiles
      summary: List the files of a visible manifest's tree, in byte order of their paths.
      parameters:
        - $ref: "#/components/parameters/Id"
        - $ref: "#/components/parameters/WaitSeconds"
        - $ref: "#/components/parameters/Limit"
        - $ref: "#/components/parameters/Cursor"
      responses:
        "200":
          description: One page.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [files, next_cursor]
                properties:
                  files: { type: array, items: { $ref: "#/components/schemas/File" } }
                  next_cursor: { $ref: "#/components/schemas/NextCursor" }
        "409": { $ref: "#/components/responses/Deferred" }
        default: { $ref: "#/components/responses/Error" }

  /v1/manifests/{id}/files/{path}:
    get:
      operationId: getFile
      summary: Read one file of a visible manifest's tree. A symlink's content is its target.
      parameters:
        - $ref: "#/components/parameters/Id"
        - name: path
          in: path
          required: true
          description: Percent-encoded. Slashes may be encoded or not.
          schema: { $ref: "#/components/schemas/Path" }
        - $ref: "#/components/parameters/WaitSeconds"
        - $ref: "#/components/parameters/Range"
      responses:
        "200": { $ref: "#/components/responses/Bytes" }
        "206": { $ref: "#/components/responses/Bytes" }
        "409": { $ref: "#/components/responses/Deferred" }
        default: { $ref: "#/components/responses/Error" }

  /v1/manifests/{id}/archive:
    get:
      operationId: getArchive
      summary: Read a visible manifest's tree as a GNU tar archive.
      parameters:
        - $ref: "#/components/parameters/Id"
        - $ref: "#/components/parameters/WaitSeconds"
      responses:
        "200":
          description: The same bytes on every hub.
          content:
            application/x-tar: {}
        "409": { $ref: "#/components/responses/Deferred" }
        default: { $ref: "#/components/responses/Error" }

  /v1/revision:
    get:
      operationId: resolveRevision
      summary: Resolve an id, a branch or a unique id prefix to a visible manifest.
      parameters:
        - { name: name, in: query, required: true, schema: { type: string } }
      responses:
        "200":
          description: For a branch, its tip, or else its newest open head by time and id.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [id]
                properties:
                  id: { $ref: "#/components/schemas/Id" }
                  head_count: { type: integer, minimum: 2, description: Present if the branch has several open heads. }
        "409": { $ref: "#/components/responses/Deferred" }
        default: { $ref: "#/components/responses/Error" }

  /v1/diff:
    get:
      operationId: getDiff
      summary: Compare the trees of two revisions, each in a form that `/v1/revision` takes.
      parameters:
        - { name: from, in: query, required: true, schema: { type: string } }
        - { name: to, in: query, required: true, schema: { type: string } }
        - { name: merge_base, in: query, description: Compare their merge base with `to`., schema: { type: boolean } }
        - { name: path, in: query, description: Compare only this file or directory., schema: { type: string } }
        - { name: name_only, in: query, description: Return only `files`., schema: { type: boolean } }
        - { name: stat, in: query, description: Return counts of changed lines as `diff`., schema: { type: boolean } }
      responses:
        "200":
          description: The changed files, and a patch of at most 64 MiB that `git apply` accepts.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [files]
                properties:
                  diff: { type: string }
                  encoding: { enum: [utf-8, base64] }
                  files:
                    type: array
                    items:
                      type: object
                      additionalProperties: false
                      required: [path, change, mode, id, old_mode, old_id]
                      properties:
                        path: { type: string }
                        change: { enum: [added, modified, deleted] }
                        mode: { enum: [file, executable, symlink, deleted] }
                        id: { type: [string, "null"] }
                        old_mode: { enum: [file, executable, symlink, null] }
                        old_id: { type: [string, "null"] }
        "409": { $ref: "#/components/responses/Deferred" }
        default: { $ref: "#/components/responses/Error" }

  /v1/merge-base:
    get:
      operationId: getMergeBase
      summary: Find the best common ancestors of two revisions.
      parameters:
        - { name: a, in: query, required: true, schema: { type: string } }
        - { name: b, in: query, required: true, schema: { type: string } }
      responses:
        "200":
          description: All of them as `bases`, and the newest as `id`.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [id, bases]
                properties:
                  id: { $ref: "#/components/schemas/Id" }
                  bases: { type: array, items: { $ref: "#/components/schemas/Id" } }
        "409": { $ref: "#/components/responses/Deferred" }
        default: { $ref: "#/components/responses/Error" }

  /v1/landing-status:
    get:
      operationId: getLandingStatus
      summary: Tell whether a manifest has landed on a branch or has been closed, as far as this hub shows.
      parameters:
        - { name: source, in: query, required: true, schema: { $ref: "#/components/schemas/Id" } }
        - { name: branch, in: query, required: true, schema: { type: string } }
      responses:
        "200":
          description: The status.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [status]
                properties:
                  status: { enum: [landed, closed, unlanded] }
        "409": { $ref: "#/components/responses/Deferred" }
        default: { $ref: "#/components/responses/Error" }

  /v1/import-matches:
    post:
      operationId: matchImport
      summary: Find what the hub has of a git repository. `weir git import` asks this on a scoped leaf.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                commits:
                  description: Each commit's time in seconds, and a 32-bit hash of its headers and message.
                  type: array
                  items: { type: array, minItems: 2, maxItems: 2, items: { type: integer } }
                ancestors:
                  description: If not empty, manifests that descend from none of these may be left out.
                  type: array
                  items: { $ref: "#/components/schemas/Id" }
                branches: { type: array, items: { type: string } }
                tips:
                  description: The commit that git has for each of some branches.
                  type: object
                  additionalProperties: { $ref: "#/components/schemas/Id" }
      responses:
        "200":
          description: The manifests that the commits may be, and the last git commit of each protected one of `branches`.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [ids, last_imports]
                properties:
                  ids: { type: array, items: { $ref: "#/components/schemas/Id" } }
                  last_imports:
                    type: object
                    additionalProperties: { type: array, items: { $ref: "#/components/schemas/Id" } }
                  merge_closing_ids:
                    description: The manifests that close a commit from git on one of the branches, only because a landing's source descends from it.
                    type: array
                    items: { $ref: "#/components/schemas/Id" }
                  current_branches:
                    description: The branches of `tips` that need no new head.
                    type: array
                    items: { type: string }
        default: { $ref: "#/components/responses/Error" }

  /v1/blame:
    get:
      operationId: getBlame
      summary: Find the commit that last changed each line of a text file.
      parameters:
        - { name: revision, in: query, required: true, schema: { type: string } }
        - { name: path, in: query, required: true, schema: { type: string } }
        - $ref: "#/components/parameters/WaitSeconds"
      responses:
        "200":
          description: The file's lines, without their line feeds.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [lines]
                properties:
                  lines:
                    type: array
                    items:
                      type: object
                      additionalProperties: false
                      required: [id, author, time, text]
                      properties:
                        id: { $ref: "#/components/schemas/Id" }
                        author: { type: string }
                        time: { type: string, format: date-time }
                        text: { type: string }
        "409": { $ref: "#/components/responses/Deferred" }
        default: { $ref: "#/components/responses/Error" }

  /v1/timeline:
    get:
      operationId: listTimeline
      summary: List visible manifests, with children before their parents.
      parameters:
        - name: start
          in: query
          description: List only this manifest and its ancestors.
          schema: { $ref: "#/components/schemas/Id" }
        - name: exclude
          in: query
          description: Leave out this manifest and its ancestors. It needs `start`.
          schema: { $ref: "#/components/schemas/Id" }
        - name: first_parent
          in: query
          description: Follow only the first parent of each merge. It needs `start`.
          schema: { type: boolean }
        - name: author
          in: query
          description: List only manifests whose author contains this text.
          schema: { type: string }
        - { name: pushed_by, in: query, description: List only manifests whose token has this name or matches this glob., schema: { type: string } }
        - name: since
          in: query
          description: List only manifests of this time or later. It is RFC 3339, a date in UTC, or an age such as `90m`.
          schema: { type: string }
        - { name: grep, in: query, description: List only manifests whose message matches this extended regular expression., schema: { type: string } }
        - name: path
          in: query
          description: List only manifests that change this file or directory.
          schema: { $ref: "#/components/schemas/Path" }
        - $ref: "#/components/parameters/Limit"
        - $ref: "#/components/parameters/Cursor"
      responses:
        "200":
          description: One page.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [manifests, next_cursor]
                properties:
                  manifests:
                    type: array
                    items: { $ref: "#/components/schemas/Manifest", unevaluatedProperties: false }
                  next_cursor: { $ref: "#/components/schemas/NextCursor" }
        "409": { $ref: "#/components/responses/Deferred" }
        default: { $ref: "#/components/responses/Error" }

  /v1/leaves:
    get:
      operationId: listLeaves
      summary: List the heads, by branch and then newest first.
      parameters:
        - { name: branch, in: query, schema: { type: string } }
        - { name: open, in: query, description: Leave out closed heads., schema: { type: boolean, default: false } }
        - name: path
          in: query
          description: List only heads whose unlanded work changes this file or directory. `.` is the root.
          schema: { $ref: "#/components/schemas/Path" }
        - name: long
          in: query
          description: Add each head's `author`, `pushed_by`, `time`, `subject` and `checks`.
          schema: { type: boolean, default: false }
        - $ref: "#/components/parameters/Limit"
        - $ref: "#/components/parameters/Cursor"
      responses:
        "200":
          description: One page.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [leaves, next_cursor]
                properties:
                  leaves: { type: array, items: { $ref: "#/components/schemas/Head" } }
                  next_cursor: { $ref: "#/components/schemas/NextCursor" }
        default: { $ref: "#/components/responses/Error" }

  /v1/deferred:
    get:
      operationId: listDeferred
      summary: List deferred manifests by id, each with everything that it is missing.
      parameters:
        - name: id
          in: query
          description: List only this manifest, by id or unique prefix. The list is empty if it is visible.
          schema: { type: string }
        - $ref: "#/components/parameters/Limit"
        - $ref: "#/components/parameters/Cursor"
      responses:
        "200":
          description: One page.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [deferred, next_cursor]
                properties:
                  deferred: { type: array, items: { $ref: "#/components/schemas/DeferredManifest" } }
                  next_cursor: { $ref: "#/components/schemas/NextCursor" }
        default: { $ref: "#/components/responses/Error" }

  /v1/events:
    get:
      operationId: streamEvents
      summary: Follow newly visible manifests, with parents before their children.
      parameters:
        - name: branch
          in: query
          description: Follow only this branch's tips and their first parents. These event ids are valid on every hub.
          schema: { type: string }
        - name: checks
          in: query
          description: Follow the check results instead. Each `check` event has a Check and its manifest's `id`. These event ids are valid on every hub.
          schema: { type: boolean }
        - name: cursor
          in: query
          description: An event's id to resume after, or `start` for the whole timeline. The default is now.
          schema: { type: string }
        - { name: Last-Event-ID, in: header, description: Overrides `cursor`., schema: { type: string } }
      responses:
        "200":
          description: One `ready` event, then `manifest` events whose data is a Manifest. Every event has an id.
          content:
            text/event-stream: {}
        default: { $ref: "#/components/responses/Error" }

  /v1/status:
    get:
      operationId: getStatus
      summary: Describe this hub. A recovering hub answers too.
      responses:
        "200":
          description: The hub's state, peers and counts.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Status" }
        default: { $ref: "#/components/responses/Error" }

  /v1/membership:
    get:
      operationId: getMembership
      summary: The hubs and token hashes that this hub knows, for weir's own commands. It needs a write token.
      responses:
        "200":
          description: The fields may change between releases.
          content:
            application/json:
              schema: { type: object }
        default: { $ref: "#/components/responses/Error" }

  /v1/openapi.yaml:
    get:
      operationId: getOpenApi
      summary: This document.
      responses:
        "200":
          description: OpenAPI 3.1.
          content:
            application/yaml: {}
        default: { $ref: "#/components/responses/Error" }

  /metrics:
    get:
      operationId: getMetrics
      summary: Prometheus metrics. A recovering hub answers too.
      responses:
        "200":
          description: The metrics of docs/reference/monitoring.md.
          content:
            application/openmetrics-text: {}
        default: { $ref: "#/components/responses/Error" }

  /healthz:
    get:
      operationId: getHealth
      summary: Readiness. 200 only while the hub acknowledges pushes, and 503 otherwise.
      security: []
      responses:
        "200":
          description: The hub is serving.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [state]
                properties:
                  state: { const: serving }
        default: { $ref: "#/components/responses/Error" }

  /:
    get:
      operationId: getStatusPage
      summary: The status page. A recovering hub answers too.
      security:
        - bearerToken: []
        - browserToken: []
      responses:
        "200":
          description: A page without scripts.
          content:
            text/html: {}
        default: { $ref: "#/components/responses/Error" }

  /commits/{id}:
    get:
      operationId: getCommitPage
      summary: A manifest's message and checks, and the first 512 KiB of its diff from its first parent.
      security:
        - bearerToken: []
        - browserToken: []
      parameters:
        - $ref: "#/components/parameters/Id"
      responses:
        "200":
          description: A page without scripts.
          content:
            text/html: {}
        "409": { $ref: "#/components/responses/Deferred" }
        default: { $ref: "#/components/responses/Error" }

  /tasks:
    get:
      operationId: getTaskList
      summary: The open heads other than tips, with their checks.
      security:
        - bearerToken: []
        - browserToken: []
      parameters:
        - { name: path, in: query, description: List only those that change this file or directory., schema: { type: string } }
        - $ref: "#/components/parameters/Cursor"
      responses:
        "200":
          description: A page without scripts.
          content:
            text/html: {}
        default: { $ref: "#/components/responses/Error" }

  /tasks/{id}:
    get:
      operationId: getTaskPage
      summary: A head's checks, its unlanded commits, and the first 512 KiB of their diff.
      security:
        - bearerToken: []
        - browserToken: []
      parameters:
        - $ref: "#/components/parameters/Id"
      responses:
        "200":
          description: A page without scripts.
          content:
            text/html: {}
        "409": { $ref: "#/components/responses/Deferred" }
        default: { $ref: "#/components/responses/Error" }

components:
  securitySchemes:
    bearerToken: { type: http, scheme: bearer, description: "POST and PUT need a token with write access, except to set a check or a pause." }
    browserToken: { type: http, scheme: basic, description: "Any user name, with a token as the password." }

  parameters:
    Id: { name: id, in: path, required: true, schema: { $ref: "#/components/schemas/Id" } }
    DryRun:
      name: dry_run
      in: query
      description: Validate, return the ids and store nothing.
      schema: { type: boolean, default: false }
    AllowCredentials:
      name: allow_credentials
      in: query
      description: Store the request although it seems to add a token or a private key.
      schema: { type: boolean, default: false }
    WaitSeconds:
      name: wait_seconds
      in: query
      description: How long to wait for an unknown or deferred manifest to become visible.
      schema: { type: number, minimum: 0, maximum: 600, default: 0 }
    Limit:
      name: limit
      in: query
      description: The most records. A page may be shorter, or empty, although more follow.
      schema: { type: integer, minimum: 1, maximum: 100000, default: 1000 }
    Range:
      name: Range
      in: header
      description: One range of bytes, which gets 206, or 416 if it is outside the file. Any other value is ignored.
      schema: { type: string }
    Cursor:
      name: cursor
      in: query
      description: The previous page's `next_cursor`. Keep the filters the same.
      schema: { type: string }

  requestBodies:
    Bytes:
      content:
        application/octet-stream: {}

  responses:
    Bytes:
      description: Hash-checked content. A failure after the first chunks aborts the connection.
      content:
        application/octet-stream: {}
    Checks:
      description: The latest result of each check on the manifest, in order of name.
      content:
        application/json:
          schema:
            type: object
            additionalProperties: false
            required: [id, checks]
            properties:
              id: { $ref: "#/components/schemas/Id" }
              checks:
                type: array
                items: { $ref: "#/components/schemas/Check" }
    StoredBlob:
      description: The content is on two hubs.
      content:
        application/json:
          schema:
            $ref: "#/components/schemas/Content"
            unevaluatedProperties: false
            required: [acknowledged_by]
            properties:
              acknowledged_by: { $ref: "#/components/schemas/HubNames" }
    Deferred:
      description: The manifest is stored on this hub, and some of its references are not.
      content:
        application/json:
          schema:
            $ref: "#/components/schemas/StoredManifest"
            unevaluatedProperties: false
            required: [error]
            properties:
              state: { const: deferred }
              error: { $ref: "#/components/schemas/Error" }
    RefusedWrite:
      description: A parent or baseline that the write needs is deferred, or the write adds a credential.
      content:
        application/json:
          schema:
            oneOf:
              - $ref: "#/components/responses/Deferred/content/application~1json/schema"
              - $ref: "#/components/responses/Error/content/application~1json/schema"
    Error:
      description: The request failed.
      headers:
        Retry-After: { description: Present if the error is retryable., schema: { type: integer } }
      content:
        application/json:
          schema:
            type: object
            additionalProperties: false
            required: [error]
            properties:
              error: { $ref: "#/components/schemas/Error" }

  schemas:
    Check:
      type: object
      additionalProperties: false
      required: [name, state, message, url, set_by, time]
      properties:
        name: { type: string }
        state: { enum: [pending, passed, failed] }
        message: { type: [string, "null"] }
        url: { type: [string, "null"], description: Any text. Check its scheme before you make it a link. }
        set_by: { type: string, description: The name of the token. }
        time: { type: string, format: date-time }
    Id: { type: string, pattern: "^[0-9a-fA-F]{64}$" }
    OptionalId:
      oneOf: [{ $ref: "#/components/schemas/Id" }, { type: "null" }]
    Path:
      type: string
      description: |
        Relative, with `/` between components. A path that is not UTF-8, or starts with `"`, is put in double quotes,
        with `\xNN` for a byte and `\\` for a backslash.
    NextCursor: { type: [string, "null"], description: Null on the last page. }
    HubNames:
      type: array
      items: { type: string }
      description: Each artifact of the request is durable on at least two of these hubs.
    NodeState: { enum: [serving, recovering, isolated, disk_full, failed, draining, removed] }

    Error:
      type: object
      required: [code, message, hint, retryable]
      properties:
        code: { type: string, description: Stable. docs/reference/http-api.md lists the codes. }
        message: { type: string }
        hint: { type: [string, "null"] }
        retryable: { type: boolean, description: "Whether the same request may succeed later, or at another hub." }
        id: { $ref: "#/components/schemas/Id" }

    Content:
      type: object
      required: [id, kind]
      properties:
        id: { $ref: "#/components/schemas/Id" }
        kind: { enum: [blob, chunk_list] }

    NewBlob:
      type: object
      additionalProperties: false
      oneOf: [{ required: [text] }, { required: [base64] }]
      properties:
        text: { type: string }
        base64: { type: string, contentEncoding: base64 }
        id: { $ref: "#/components/schemas/Id", description: Checked against the content. }

    NewEntry:
      type: object
      description: >-
        A deletion has no content, and a `kind` declares that it is of a file. Any other entry has `id`, or its content in
        `text` or `base64`.
      additionalProperties: false
      required: [path, mode]
      properties:
        path: { $ref: "#/components/schemas/Path" }
        mode: { enum: [file, executable, symlink, deleted] }
        id: { $ref: "#/components/schemas/Id" }
        kind: { enum: [blob, chunk_list], default: blob }
        text: { type: string }
        base64: { type: string, contentEncoding: base64 }

    NewManifest:
      type: object
      additionalProperties: false
      required: [branch, author, time, message, entries]
      properties:
        parents: { type: array, items: { $ref: "#/components/schemas/Id" }, uniqueItems: true, default: [] }
        baseline:
          description: >-
            The manifest whose tree the entries change. Without one, the entries are the whole tree. With `auto` they change
            the first parent's tree, every parent must be visible on this hub, and the hub chooses the stored baseline.
          oneOf: [{ $ref: "#/components/schemas/Id" }, { const: auto }, { type: "null" }]
        branch: { type: string }
        closed: { type: boolean, default: false }
        author: { type: string }
        time: { type: string, format: date-time, description: "Stored in UTC, to the microsecond." }
        message: { type: string }
        entries: { type: array, items: { $ref: "#/components/schemas/NewEntry" } }

    DryRunManifest:
      type: object
      maxProperties: 1
      required: [id]
      properties:
        id: { $ref: "#/components/schemas/Id" }

    Landing:
      type: object
      description: These fields are present for an open manifest on a protected branch.
      properties:
        landed: { type: [boolean, "null"], description: "Null while it is deferred, or if no majority answered." }
        landing_id: { $ref: "#/components/schemas/OptionalId", description: A tip that contains it. }
        reason: { type: [string, "null"], description: Why it is not known to have landed. }

    StoredManifest:
      $ref: "#/components/schemas/Landing"
      required: [id, state, missing]
      properties:
        id: { $ref: "#/components/schemas/Id" }
        state: { enum: [visible, deferred] }
        missing:
          type: [array, "null"]
          items: { $ref: "#/components/schemas/Missing" }
          description: Null only in the response to /v1/push, once its earlier lists have reached 16 MiB.
        cancelled:
          type: [boolean, "null"]
          description: Present if the manifest closes a fork of a protected branch. False if the fork had landed. Null if no majority has confirmed the cancellation, so repeat the request.

    Manifest:
      type: object
      required: [id, parents, baseline, branch, closed, author, time, message]
      properties:
        id: { $ref: "#/components/schemas/Id" }
        parents: { type: array, items: { $ref: "#/components/schemas/Id" } }
        mainline_parent: { $ref: "#/components/schemas/Id", description: "The first parent of a landing or of an imported merge." }
        baseline:
          oneOf: [{ $ref: "#/components/schemas/Id" }, { type: "null" }]
        branch: { type: string }
        closed: { type: boolean }
        git_pointer: { type: boolean, description: "Present if it only points its branch at its parent, a git commit." }
        author: { type: string }
        time: { type: string, format: date-time }
        message: { type: string }
        pushed_by: { type: [string, "null"], description: "The token that pushed it, or that asked for the landing." }

    Head:
      type: object
      additionalProperties: false
      required: [id, branch, closed, fork]
      properties:
        fork: { type: boolean, description: "An open head of a protected branch, other than its tip." }
        author: { type: string }
        pushed_by: { type: [string, "null"] }
        time: { type: string, format: date-time }
        subject: { type: string, description: The first 200 characters of the first line of the message. }
        checks: { type: array, items: { $ref: "#/components/schemas/Check" }, description: The results that this hub shows. }
        id: { $ref: "#/components/schemas/Id" }
        branch: { type: string }
        closed: { type: boolean }

    File:
      $ref: "#/components/schemas/Content"
      unevaluatedProperties: false
      required: [path, mode]
      properties:
        path: { $ref: "#/components/schemas/Path" }
        mode: { enum: [file, executable, symlink] }

    Missing:
      type: object
      description: An absent artifact that is needed directly, or through deferred parents, baselines and chunk lists.
      additionalProperties: false
      required: [id, kind, path]
      properties:
        id: { $ref: "#/components/schemas/Id" }
        kind: { enum: [blob, chunk_list, manifest] }
        path: { type: [string, "null"], description: One path that needs it. Null for a parent or a baseline. }

    DeferredManifest:
      type: object
      additionalProperties: false
      required: [id, missing, pushed_by, age_seconds, attempt_count, asked]
      properties:
        id: { $ref: "#/components/schemas/Id" }
        missing: { type: array, items: { $ref: "#/components/schemas/Missing" } }
        pushed_by: { type: [string, "null"], description: The token or node that sent it to this hub. }
        age_seconds: { type: integer }
        attempt_count: { type: integer, description: Requests for what is missing since this hub started. }
        asked: { type: array, items: { type: string }, description: The nodes that the latest request went to. }

    Status:
      type: object
      required:
        [name, state, state_age_seconds, detail, waiting_for, peers, client_count, unacknowledged_count,
         backlog_batch_count, digest_alarm, visible_count, visible_digest, deferred_count, head_count, blob_count,
         damaged_count, log_bytes, consensus, recent_landings, busiest_tokens]
      properties:
        name: { type: string }
        state: { $ref: "#/components/schemas/NodeState" }
        release: { type: string, description: The release that the hub runs., examples: ["0.7.0"] }
        finalized: { type: boolean, description: Whether the cluster is finalized at that release. }
        state_age_seconds: { type: number }
        detail: { type: [string, "null"], description: Why the hub is not serving. }
        is_stalled: { type: boolean, description: Whether its disk blocks. It then acknowledges nothing. }
        waiting_for: { type: array, items: { type: string }, description: The peers that recovery waits for. }
        peers: { type: array, items: { $ref: "#/components/schemas/Peer" } }
        client_count: { type: integer }
        clients_by_release: { type: object, additionalProperties: { type: integer } }
        unacknowledged_count: { type: integer }
        backlog_batch_count: { type: integer, description: Batches that a peer has and this hub lacks. }
        sole_copy_batch_count: { type: integer, description: Batches that this hub has and no serving peer has reported. }
        sole_copy_ranges:
          type: array
          description: Each origin of those batches, if there are any, with their first and last sequence number.
          items: { type: array, items: { type: integer } }
        stored_removals: { type: array, items: { type: string }, description: The hubs whose removal this hub has stored durably. }
        last_copy_batch_count: { type: integer, description: Batches that may have been acknowledged and that no other member has ever reported. }
        vector:
          type: array
          description: While the hub does not serve, each origin with the sequence number of its last durable batch.
          items: { type: array, items: { type: integer } }
        catch_up:
          type: [object, "null"]
          description: The progress of a recovering hub that is far behind.
          required: [done_bytes, remaining_bytes, bytes_per_second, remaining_seconds]
          properties:
            done_bytes: { type: integer }
            remaining_bytes: { type: integer, description: An estimate. }
            bytes_per_second: { type: integer, description: The rate of the last 30 seconds. }
            remaining_seconds: { type: [integer, "null"] }
        digest_alarm: { type: boolean }
        visible_count: { type: integer }
        visible_digest: { type: string, description: Equal on nodes that show the same manifests. }
        deferred_count: { type: integer }
        head_count: { type: integer }
        blob_count: { type: integer }
        damaged_count: { type: integer }
        log_bytes: { type: integer }
        consensus: { $ref: "#/components/schemas/Consensus" }
        busiest_tokens:
          type: array
          maxItems: 20
          description: The ten tokens with the most requests to this hub in about the last minute, and the ten with the most bytes.
          items:
            type: object
            additionalProperties: false
            required: [name, pushes_per_second, bytes_per_second, landings_per_second]
            properties:
              name: { type: string }
              pushes_per_second: { type: number }
              bytes_per_second: { type: number }
              landings_per_second: { type: number }
        recent_landings:
          type: object
          description: The landings that this hub's clients requested in about the last minute.
          required: [per_second, p50_seconds, p99_seconds]
          properties:
            per_second: { type: number }
            p50_seconds: { type: [number, "null"], description: The upper bound of the median's histogram bucket. }
            p99_seconds: { type: [number, "null"] }

    Consensus:
      type: object
      description: This hub's view of the group that orders landings.
      required: [epoch, term, role, leader, voters, learners, awaited_hubs, has_reached_bound, needs_rebuild, flush_error]
      properties:
        epoch: { type: integer, description: It rises when the group is rebuilt. }
        term: { type: integer }
        role: { enum: [joining, waiting, learner, follower, leader] }
        leader: { type: [string, "null"] }
        voters: { type: array, items: { type: string } }
        learners: { type: array, items: { type: string } }
        awaited_hubs: { type: array, items: { type: string }, description: The hubs that it needs before it can vote. }
        has_reached_bound: { type: boolean, description: Whether it has caught up since its start. }
        needs_rebuild: { type: boolean, description: Whether too many voters have lost their logs. }
        needs_bootstrap: { type: boolean, description: "Whether no hub has a tip log, so that the hubs wait for `weir cluster bootstrap`." }
        lineage: { type: array, items: { type: array, items: { type: integer } }, description: The epoch and log index of its newest stored branch record. It is empty if there is none. }
        unshown_records: { type: object, description: "For each branch or ledger whose newest stored record it does not show yet, the epoch and log index of the `stored` and the `shown` one." }
        min_epoch: { type: integer, description: The least epoch that the last `weir cluster bootstrap` or `rebuild` allows. }
        flush_error: { type: [string, "null"], description: Why it cannot write its tip log. }

    Peer:
      type: object
      required: [name, address, connected, state, silence_seconds, lag_batch_count]
      properties:
        name: { type: string }
        address: { type: string }
        connected: { type: boolean }
        state:
          oneOf: [{ $ref: "#/components/schemas/NodeState" }, { type: "null" }]
        release: { type: [string, "null"], description: The release of a connected peer. }
        silence_seconds: { type: number }
        lag_batch_count: { type: integer, description: Batches that this hub has and the peer lacks. }
