openapi: 3.1.0
info:
  title: Pinlog HTTP API
  version: "1"
  description: >-
    Every node serves this API and forwards each request to the right leader. Unknown fields and
    query parameters are errors. A request that is repeated with the same requestId gets its
    original result. On a secured cluster, x-role is the lowest role that an operation needs.
servers:
  - url: /
security:
  - token: []
paths:
  /v1/workflows/{type}/{key}/signals:
    post:
      operationId: sendSignal
      summary: Send a signal. A start signal creates the workflow.
      x-role: write
      parameters:
        - $ref: "#/components/parameters/type"
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/workflowWaitMs"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Signal"}}}
      responses:
        "200":
          description: Success.
          content: {application/json: {schema: {$ref: "#/components/schemas/Step"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/signals/{type}:
    post:
      operationId: sendSignals
      summary: Send up to 1,000 signals to workflows of one type. They run in any order, and each succeeds or fails by itself.
      x-role: write
      parameters:
        - $ref: "#/components/parameters/type"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/SignalBatch"}}}
      responses:
        "200":
          description: One result for each signal, in the order of the request.
          content: {application/json: {schema: {$ref: "#/components/schemas/StepBatch"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/workflows/{type}/{key}:
    get:
      operationId: getWorkflow
      summary: Read a workflow's head, state and pending tasks.
      x-role: read
      parameters:
        - $ref: "#/components/parameters/firstTaskId"
        - $ref: "#/components/parameters/type"
        - $ref: "#/components/parameters/key"
      responses:
        "200":
          description: Success.
          content: {application/json: {schema: {$ref: "#/components/schemas/Workflow"}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: deleteWorkflow
      summary: Delete a closed workflow, also from its archive. Safe to repeat.
      x-role: admin
      parameters:
        - $ref: "#/components/parameters/type"
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/requestId"
      responses:
        "200":
          description: Success.
          content: {application/json: {schema: {$ref: "#/components/schemas/Deletion"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/workflows/{type}/{key}/cancel:
    post:
      operationId: cancelWorkflow
      summary: Close a workflow without running its logic.
      x-role: write
      parameters:
        - $ref: "#/components/parameters/type"
        - $ref: "#/components/parameters/key"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Cancellation"}}}
      responses:
        "200":
          description: Success.
          content: {application/json: {schema: {$ref: "#/components/schemas/Step"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/workflows/{type}/{key}/request-cancel:
    post:
      operationId: requestCancellation
      summary: Ask a workflow's logic to cancel.
      x-role: write
      parameters:
        - $ref: "#/components/parameters/type"
        - $ref: "#/components/parameters/key"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Cancellation"}}}
      responses:
        "200":
          description: Success.
          content: {application/json: {schema: {$ref: "#/components/schemas/Step"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/workflows/{type}/{key}/result:
    get:
      operationId: getResult
      summary: Read the last state of a closed workflow, which may be archived.
      description: Without waitMs, it queries the workflow with the key KEY/result instead, if there is one.
      x-role: read
      parameters:
        - $ref: "#/components/parameters/firstTaskId"
        - $ref: "#/components/parameters/type"
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/workflowWaitMs"
      responses:
        "200":
          description: The workflow has closed.
          content: {application/json: {schema: {$ref: "#/components/schemas/Workflow"}}}
        "202":
          description: The workflow is still open.
          content: {application/json: {schema: {$ref: "#/components/schemas/Head"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/workflows/{type}/{key}/unpark:
    post:
      operationId: unparkWorkflow
      summary: Let a parked workflow run again.
      x-role: write
      parameters:
        - $ref: "#/components/parameters/type"
        - $ref: "#/components/parameters/key"
      responses:
        "200":
          description: Success.
          content: {application/json: {schema: {$ref: "#/components/schemas/Workflow"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/workflows/{type}/{key}/fail-delivery:
    post:
      operationId: failDelivery
      summary: Finally refuse a pending signal that this workflow has sent.
      x-role: write
      parameters:
        - $ref: "#/components/parameters/type"
        - $ref: "#/components/parameters/key"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/DeliveryFailure"}}}
      responses:
        "200":
          description: Success.
          content: {application/json: {schema: {$ref: "#/components/schemas/Delivery"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/workflows/{type}/{key}/reset:
    post:
      operationId: resetWorkflow
      summary: Append a record that restores an earlier state.
      x-role: deploy
      parameters:
        - $ref: "#/components/parameters/type"
        - $ref: "#/components/parameters/key"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Reset"}}}
      responses:
        "200":
          description: Success.
          content: {application/json: {schema: {$ref: "#/components/schemas/ResetResult"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/workflows/{type}/{key}/retry-task:
    post:
      operationId: retryTask
      summary: Start the next attempt at a pending effect or signal now.
      x-role: write
      parameters:
        - $ref: "#/components/parameters/type"
        - $ref: "#/components/parameters/key"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/TaskRetry"}}}
      responses:
        "200":
          description: Success.
          content: {application/json: {schema: {$ref: "#/components/schemas/Workflow"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/workflows/{type}/{key}/cancel-task:
    post:
      operationId: cancelTask
      summary: End a pending timer, effect or signal.
      x-role: write
      parameters:
        - $ref: "#/components/parameters/type"
        - $ref: "#/components/parameters/key"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/TaskCancellation"}}}
      responses:
        "200":
          description: Success.
          content: {application/json: {schema: {$ref: "#/components/schemas/Workflow"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/deliveries:
    get:
      operationId: listDeliveries
      summary: List pending or refused signals between workflows. Continue until cursor is null.
      x-role: read
      parameters:
        - $ref: "#/components/parameters/refused"
        - $ref: "#/components/parameters/sender"
        - $ref: "#/components/parameters/receiver"
        - $ref: "#/components/parameters/cursor"
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: Success.
          content: {application/json: {schema: {$ref: "#/components/schemas/DeliveryPage"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/workflows:
    get:
      operationId: listWorkflows
      summary: List heads. Continue until cursor is null.
      x-role: read
      parameters:
        - $ref: "#/components/parameters/typeFilter"
        - $ref: "#/components/parameters/logicVersion"
        - $ref: "#/components/parameters/status"
        - $ref: "#/components/parameters/failing"
        - $ref: "#/components/parameters/prefix"
        - $ref: "#/components/parameters/cursor"
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/where"
        - $ref: "#/components/parameters/count"
        - $ref: "#/components/parameters/consistent"
        - $ref: "#/components/parameters/allowIncomplete"
      responses:
        "200":
          description: Success.
          content: {application/json: {schema: {$ref: "#/components/schemas/WorkflowPage"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/streams/{type}/{key}:
    get:
      operationId: readStream
      summary: Read a page of records.
      x-role: read
      parameters:
        - $ref: "#/components/parameters/type"
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/archived"
        - $ref: "#/components/parameters/upcast"
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: Success.
          content: {application/json: {schema: {$ref: "#/components/schemas/RecordPage"}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: deleteStream
      summary: Delete a stream that belongs to no application. Safe to repeat.
      x-role: admin
      parameters:
        - $ref: "#/components/parameters/type"
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/requestId"
      responses:
        "200":
          description: Success.
          content: {application/json: {schema: {$ref: "#/components/schemas/Deletion"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/streams/{type}/{key}/handoff:
    post:
      operationId: handOffStream
      summary: Give a stream to a new writer, and fence the old one.
      x-role: write
      parameters:
        - $ref: "#/components/parameters/type"
        - $ref: "#/components/parameters/key"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Handoff"}}}
      responses:
        "200":
          description: Success.
          content: {application/json: {schema: {$ref: "#/components/schemas/HandoffResult"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/streams/{type}/{key}/records:
    post:
      operationId: appendRecords
      summary: Append all records or none.
      x-role: write
      parameters:
        - $ref: "#/components/parameters/type"
        - $ref: "#/components/parameters/key"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Append"}}}
      responses:
        "200":
          description: Success.
          content: {application/json: {schema: {$ref: "#/components/schemas/AppendResult"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/streams:
    get:
      operationId: listStreams
      summary: List heads. Continue until cursor is null.
      x-role: read
      parameters:
        - $ref: "#/components/parameters/typeFilter"
        - $ref: "#/components/parameters/logicVersion"
        - $ref: "#/components/parameters/status"
        - $ref: "#/components/parameters/failing"
        - $ref: "#/components/parameters/prefix"
        - $ref: "#/components/parameters/cursor"
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: Success.
          content: {application/json: {schema: {$ref: "#/components/schemas/StreamPage"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/changes:
    get:
      operationId: readChanges
      summary: Read the next page of a subscription.
      x-role: read
      parameters:
        - $ref: "#/components/parameters/changesFrom"
        - $ref: "#/components/parameters/types"
        - $ref: "#/components/parameters/cursor"
        - $ref: "#/components/parameters/waitMs"
        - $ref: "#/components/parameters/upcast"
      responses:
        "200":
          description: Success.
          content: {application/json: {schema: {$ref: "#/components/schemas/ChangePage"}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: readChangesWithBody
      summary: Read the next page of a subscription whose cursor is too long for a URL.
      x-role: read
      parameters:
        - $ref: "#/components/parameters/changesFrom"
        - $ref: "#/components/parameters/types"
        - $ref: "#/components/parameters/waitMs"
        - $ref: "#/components/parameters/upcast"
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/ChangeCursor"}}}
      responses:
        "200":
          description: Success.
          content: {application/json: {schema: {$ref: "#/components/schemas/ChangePage"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/streams/{type}/{key}/events:
    get:
      operationId: followStream
      summary: Follow a stream with server-sent events, each with a Change. Send Accept text/event-stream, because the URL also reads a stream whose key ends with /events.
      x-role: read
      parameters:
        - $ref: "#/components/parameters/type"
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/eventsFrom"
        - $ref: "#/components/parameters/upcast"
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/archived"
      responses:
        "200":
          description: Success.
          content: {text/event-stream: {schema: {type: string}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/consumer-groups:
    get:
      operationId: listConsumerGroups
      summary: List the consumer groups.
      x-role: read
      responses:
        "200":
          description: Success.
          content: {application/json: {schema: {$ref: "#/components/schemas/ConsumerGroups"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/consumer-groups/{name}:
    put:
      operationId: putConsumerGroup
      summary: Create a consumer group, or set its options.
      x-role: deploy
      parameters:
        - $ref: "#/components/parameters/name"
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/ConsumerGroupDefinition"}}}
      responses:
        "200":
          description: Success.
          content: {application/json: {schema: {$ref: "#/components/schemas/ConsumerGroup"}}}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: getConsumerGroup
      summary: Get a consumer group's status.
      x-role: read
      parameters:
        - $ref: "#/components/parameters/name"
      responses:
        "200":
          description: Success.
          content: {application/json: {schema: {$ref: "#/components/schemas/ConsumerGroup"}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: deleteConsumerGroup
      summary: Delete a consumer group. Safe to repeat.
      x-role: deploy
      parameters:
        - $ref: "#/components/parameters/name"
      responses:
        "200":
          description: Success.
          content: {application/json: {schema: {type: object}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/consumer-groups/{name}/poll:
    post:
      operationId: pollBatch
      summary: Lease the next records.
      x-role: write
      parameters:
        - $ref: "#/components/parameters/name"
        - $ref: "#/components/parameters/waitMs"
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/BatchPoll"}}}
      responses:
        "200":
          description: Success.
          content: {application/json: {schema: {$ref: "#/components/schemas/ConsumerBatch"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/consumer-groups/{name}/extend:
    post:
      operationId: extendBatch
      summary: Restart a batch's ack timeout.
      x-role: write
      parameters:
        - $ref: "#/components/parameters/name"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/BatchReceipt"}}}
      responses:
        "200":
          description: Success.
          content: {application/json: {schema: {type: object}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/consumer-groups/{name}/ack:
    post:
      operationId: acknowledgeBatch
      summary: Store the checkpoint after a batch. Safe to repeat.
      x-role: write
      parameters:
        - $ref: "#/components/parameters/name"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/BatchReceipt"}}}
      responses:
        "200":
          description: Success.
          content: {application/json: {schema: {type: object}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/consumer-groups/{name}/release:
    post:
      operationId: releaseBatch
      summary: Let the next poll have the records of a batch.
      x-role: write
      parameters:
        - $ref: "#/components/parameters/name"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/BatchReceipt"}}}
      responses:
        "200":
          description: Success.
          content: {application/json: {schema: {type: object}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/effects/{type}/{name}:
    get:
      operationId: getEffectStatus
      summary: Count the effects and polls that wait for a remote handler.
      x-role: read
      parameters:
        - $ref: "#/components/parameters/type"
        - $ref: "#/components/parameters/name"
      responses:
        "200":
          description: Success.
          content: {application/json: {schema: {$ref: "#/components/schemas/EffectStatus"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/effects/{type}/{name}/poll:
    post:
      operationId: pollEffects
      summary: Lease remote effects.
      x-role: write
      parameters:
        - $ref: "#/components/parameters/type"
        - $ref: "#/components/parameters/name"
        - $ref: "#/components/parameters/waitMs"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/EffectPoll"}}}
      responses:
        "200":
          description: Success.
          content: {application/json: {schema: {$ref: "#/components/schemas/LeasedEffects"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/effects/{type}/{name}/heartbeat:
    post:
      operationId: heartbeatEffect
      summary: Extend a lease.
      x-role: write
      parameters:
        - $ref: "#/components/parameters/type"
        - $ref: "#/components/parameters/name"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/EffectHeartbeat"}}}
      responses:
        "200":
          description: Success.
          content: {application/json: {schema: {$ref: "#/components/schemas/EffectHeartbeatResult"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/effects/{type}/{name}/complete:
    post:
      operationId: completeEffect
      summary: Complete a leased effect. Safe to repeat.
      x-role: write
      parameters:
        - $ref: "#/components/parameters/type"
        - $ref: "#/components/parameters/name"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/EffectCompletion"}}}
      responses:
        "200":
          description: Success.
          content: {application/json: {schema: {$ref: "#/components/schemas/EffectCompletionResult"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/effects/{type}/{name}/fail:
    post:
      operationId: failEffect
      summary: Fail the attempt of a lease. Safe to repeat.
      x-role: write
      parameters:
        - $ref: "#/components/parameters/type"
        - $ref: "#/components/parameters/name"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/EffectFailure"}}}
      responses:
        "200":
          description: Success.
          content: {application/json: {schema: {$ref: "#/components/schemas/EffectFailureResult"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/schedules:
    get:
      operationId: listSchedules
      summary: List the schedules, without their data and with only their last run.
      x-role: read
      parameters:
        - $ref: "#/components/parameters/typeFilter"
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/cursor"
      responses:
        "200":
          description: Success.
          content: {application/json: {schema: {$ref: "#/components/schemas/SchedulePage"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/schedules/{type}/{name}:
    put:
      operationId: putSchedule
      summary: Create or replace a schedule.
      x-role: deploy
      parameters:
        - $ref: "#/components/parameters/type"
        - $ref: "#/components/parameters/name"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/ScheduleDefinition"}}}
      responses:
        "200":
          description: Success.
          content: {application/json: {schema: {$ref: "#/components/schemas/Schedule"}}}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: getSchedule
      summary: Get a schedule, its next times and its recent runs.
      x-role: read
      parameters:
        - $ref: "#/components/parameters/type"
        - $ref: "#/components/parameters/name"
      responses:
        "200":
          description: Success.
          content: {application/json: {schema: {$ref: "#/components/schemas/Schedule"}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: deleteSchedule
      summary: Delete a schedule. Safe to repeat.
      x-role: deploy
      parameters:
        - $ref: "#/components/parameters/type"
        - $ref: "#/components/parameters/name"
      responses:
        "200":
          description: Success.
          content: {application/json: {schema: {type: object}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/schedules/{type}/{name}/pause:
    post:
      operationId: pauseSchedule
      summary: Start no more runs.
      x-role: write
      parameters:
        - $ref: "#/components/parameters/type"
        - $ref: "#/components/parameters/name"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/SchedulePause"}}}
      responses:
        "200":
          description: Success.
          content: {application/json: {schema: {$ref: "#/components/schemas/Schedule"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/schedules/{type}/{name}/resume:
    post:
      operationId: resumeSchedule
      summary: End a pause.
      x-role: write
      parameters:
        - $ref: "#/components/parameters/type"
        - $ref: "#/components/parameters/name"
      responses:
        "200":
          description: Success.
          content: {application/json: {schema: {$ref: "#/components/schemas/Schedule"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/schedules/{type}/{name}/trigger:
    post:
      operationId: triggerSchedule
      summary: Add the run of a time that has passed. Safe to repeat.
      x-role: write
      parameters:
        - $ref: "#/components/parameters/type"
        - $ref: "#/components/parameters/name"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/ScheduleTrigger"}}}
      responses:
        "200":
          description: Success.
          content: {application/json: {schema: {$ref: "#/components/schemas/Schedule"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/indexes:
    get:
      operationId: listIndexes
      summary: List the search indexes.
      x-role: read
      parameters:
        - $ref: "#/components/parameters/typeFilter"
      responses:
        "200":
          description: Success.
          content: {application/json: {schema: {$ref: "#/components/schemas/Indexes"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/indexes/{type}/{name}:
    put:
      operationId: createIndex
      summary: Declare a search index. Repeat the request until it is built.
      x-role: deploy
      parameters:
        - $ref: "#/components/parameters/type"
        - $ref: "#/components/parameters/name"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/IndexFields"}}}
      responses:
        "200":
          description: Success.
          content: {application/json: {schema: {$ref: "#/components/schemas/Index"}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: deleteIndex
      summary: Delete a search index. Safe to repeat.
      x-role: deploy
      parameters:
        - $ref: "#/components/parameters/type"
        - $ref: "#/components/parameters/name"
      responses:
        "200":
          description: Success.
          content: {application/json: {schema: {type: object}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/retention:
    get:
      operationId: listRetentionPolicies
      summary: List the retention policies.
      x-role: read
      responses:
        "200":
          description: Success.
          content: {application/json: {schema: {$ref: "#/components/schemas/RetentionStatuses"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/retention/{type}:
    put:
      operationId: setRetentionPolicy
      summary: Replace the retention policy of a workflow type.
      x-role: admin
      parameters:
        - $ref: "#/components/parameters/type"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/RetentionPolicy"}}}
      responses:
        "200":
          description: Success.
          content: {application/json: {schema: {$ref: "#/components/schemas/RetentionStatus"}}}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: getRetentionPolicy
      summary: Read a retention policy and its progress.
      x-role: read
      parameters:
        - $ref: "#/components/parameters/type"
      responses:
        "200":
          description: Success.
          content: {application/json: {schema: {$ref: "#/components/schemas/RetentionStatus"}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: removeRetentionPolicy
      summary: Keep every workflow of the type from now on.
      x-role: admin
      parameters:
        - $ref: "#/components/parameters/type"
      responses:
        "200":
          description: Success.
          content: {application/json: {schema: {type: object}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/retention/{type}/preview:
    post:
      operationId: previewRetentionPolicy
      summary: Count what a policy would delete now.
      x-role: read
      parameters:
        - $ref: "#/components/parameters/type"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/RetentionPolicy"}}}
      responses:
        "200":
          description: Success.
          content: {application/json: {schema: {$ref: "#/components/schemas/RetentionPreview"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/projections/{name}:
    get:
      operationId: getProjection
      summary: Read a projection's watermarks and lag.
      x-role: read
      parameters:
        - $ref: "#/components/parameters/name"
      responses:
        "200":
          description: Success.
          content: {application/json: {schema: {$ref: "#/components/schemas/Projection"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/projections/{name}/applied/{type}/{key}:
    get:
      operationId: awaitProjection
      summary: Wait until a projection has applied a record. Fails with UNAVAILABLE on timeout.
      x-role: read
      parameters:
        - $ref: "#/components/parameters/name"
        - $ref: "#/components/parameters/type"
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/position"
        - $ref: "#/components/parameters/timeoutMs"
        - $ref: "#/components/parameters/allowIncomplete"
      responses:
        "200":
          description: The status of the stream's partition.
          content: {application/json: {schema: {$ref: "#/components/schemas/Projection"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/projections/{name}/rows:
    get:
      operationId: listProjectionRows
      summary: Read a page of rows.
      x-role: read
      parameters:
        - $ref: "#/components/parameters/name"
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/allowIncomplete"
      responses:
        "200":
          description: Success.
          content: {application/json: {schema: {$ref: "#/components/schemas/Projection"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/projections/{name}/rows/{key}:
    get:
      operationId: getProjectionRow
      summary: Read one row, or none.
      x-role: read
      parameters:
        - $ref: "#/components/parameters/name"
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/allowIncomplete"
      responses:
        "200":
          description: Success.
          content: {application/json: {schema: {$ref: "#/components/schemas/Projection"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/deployments:
    post:
      operationId: deployRelease
      summary: Deploy a JAR of at most 128 MiB, and await the rollout.
      x-role: deploy
      parameters:
        - $ref: "#/components/parameters/requestId"
        - $ref: "#/components/parameters/takeover"
        - $ref: "#/components/parameters/acceptChanges"
        - $ref: "#/components/parameters/dryRun"
        - $ref: "#/components/parameters/ramp"
        - $ref: "#/components/parameters/removeProjections"
        - $ref: "#/components/parameters/continueBuilds"
        - $ref: "#/components/parameters/failOnWarning"
        - $ref: "#/components/parameters/expectedGeneration"
        - $ref: "#/components/parameters/binds"
      requestBody:
        required: true
        content: {application/java-archive: {schema: {type: string, format: binary}}}
      responses:
        "200":
          description: Success.
          content: {application/json: {schema: {$ref: "#/components/schemas/Rollout"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/applications/{application}/rollback:
    post:
      operationId: rollBackApplication
      summary: Undo a deploy, and await the rollout.
      x-role: deploy
      parameters:
        - $ref: "#/components/parameters/application"
      requestBody:
        required: false
        content: {application/json: {schema: {$ref: "#/components/schemas/Rollback"}}}
      responses:
        "200":
          description: Success.
          content: {application/json: {schema: {$ref: "#/components/schemas/Rollout"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/applications/{application}/finalize:
    post:
      operationId: finalizeTakeover
      summary: End shadow execution, and await the rollout.
      x-role: deploy
      parameters:
        - $ref: "#/components/parameters/application"
      requestBody:
        required: false
        content: {application/json: {schema: {$ref: "#/components/schemas/Finalization"}}}
      responses:
        "200":
          description: Success.
          content: {application/json: {schema: {$ref: "#/components/schemas/Rollout"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/applications/{application}/generations:
    get:
      operationId: listGenerations
      summary: List an application's generations, and who requested each.
      x-role: read
      parameters:
        - $ref: "#/components/parameters/application"
      responses:
        "200":
          description: Success.
          content: {application/json: {schema: {$ref: "#/components/schemas/Generations"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/applications:
    get:
      operationId: listApplications
      summary: List deployments and unfinished rollouts.
      x-role: read
      responses:
        "200":
          description: Success.
          content: {application/json: {schema: {$ref: "#/components/schemas/Applications"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/version-counts:
    get:
      operationId: listVersionCounts
      summary: Count the streams of each deployed logic version.
      x-role: read
      responses:
        "200":
          description: Success.
          content: {application/json: {schema: {$ref: "#/components/schemas/VersionCounts"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/imports:
    get:
      operationId: listImports
      summary: Report the status of each import. Needs a token for the whole cluster.
      x-role: read
      responses:
        "200":
          description: Success.
          content: {application/json: {schema: {$ref: "#/components/schemas/Imports"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/cluster:
    get:
      operationId: getClusterStatus
      summary: Report the health of nodes and groups.
      x-role: read
      responses:
        "200":
          description: Success.
          content: {application/json: {schema: {$ref: "#/components/schemas/Cluster"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/cluster/purge:
    post:
      operationId: purgeCluster
      summary: Remove deleted data from the files of every node, and await that.
      x-role: admin
      requestBody:
        required: false
        content: {application/json: {schema: {$ref: "#/components/schemas/PurgeRequest"}}}
      responses:
        "200":
          description: Success.
          content: {application/json: {schema: {$ref: "#/components/schemas/PurgeReport"}}}
        default: {$ref: "#/components/responses/Error"}
  /health/live:
    get:
      operationId: checkLiveness
      summary: Succeed while the process serves requests.
      security: []
      responses:
        "200":
          description: Success.
          content: {application/json: {schema: {$ref: "#/components/schemas/Health"}}}
        default: {$ref: "#/components/responses/Error"}
  /health/ready:
    get:
      operationId: checkReadiness
      summary: Succeed once the replicas have recovered and the worker is attached.
      security: []
      responses:
        "200":
          description: Success.
          content: {application/json: {schema: {$ref: "#/components/schemas/Health"}}}
        default: {$ref: "#/components/responses/Error"}
  /metrics:
    get:
      operationId: getMetrics
      summary: Read this node's Prometheus metrics. Needs a token for the whole cluster.
      x-role: read
      responses:
        "200":
          description: Success.
          content: {text/plain: {schema: {type: string}}}
        default: {$ref: "#/components/responses/Error"}
  /openapi.yaml:
    get:
      operationId: getApiDescription
      summary: Read this description.
      x-role: read
      responses:
        "200":
          description: Success.
          content: {application/yaml: {schema: {type: string}}}
        default: {$ref: "#/components/responses/Error"}
components:
  securitySchemes:
    token: {type: http, scheme: bearer, description: From `pinlog token create`. Unused on a cluster that is not secured.}
  responses:
    Error:
      description: A failure. If retryable is true, send the same request again.
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
  parameters:
    requestId: {name: requestId, in: query, description: Makes a refusal final., schema: {type: string}}
    type: {name: type, in: path, required: true, description: The stream type., schema: {type: string}}
    key: {name: key, in: path, required: true, description: Percent-encoded UTF-8., schema: {type: string}}
    name: {name: name, in: path, required: true, description: "The projection, index, effect, schedule or consumer group.", schema: {type: string}}
    application: {name: application, in: path, required: true, schema: {type: string}}
    typeFilter: {name: type, in: query, description: Required with a token that is limited to applications., schema: {type: string}}
    types: {name: types, in: query, description: Comma-separated stream types., schema: {type: string}}
    logicVersion: {name: logicVersion, in: query, schema: {type: integer, format: int32}}
    status: {name: status, in: query, schema: {$ref: "#/components/schemas/Status"}}
    failing: {name: failing, in: query, description: Only workflows with a pending effect or signal that has failed., schema: {type: boolean}}
    prefix: {name: prefix, in: query, description: The start of TYPE/KEY., schema: {type: string}}
    where: {name: where, in: query, description: "Searches an index of type, as in customer = 'X' AND cents > 100.", schema: {type: string}}
    count: {name: count, in: query, description: "With where: returns the number of matches instead.", schema: {type: boolean}}
    consistent: {name: consistent, in: query, description: "With where: first waits until the index has every earlier record.", schema: {type: boolean}}
    allowIncomplete: {name: allowIncomplete, in: query, description: "With where: does not fail for a workflow whose query result could not be indexed.", schema: {type: boolean}}
    firstTaskId: {name: firstTaskId, in: query, description: The nextTaskId of the previous response., schema: {type: string}}
    refused: {name: refused, in: query, description: List the refused deliveries instead of the pending ones., schema: {type: boolean}}
    sender: {name: sender, in: query, description: TYPE or TYPE/KEY., schema: {type: string}}
    receiver: {name: receiver, in: query, description: TYPE or TYPE/KEY., schema: {type: string}}
    cursor: {name: cursor, in: query, description: The cursor of the previous page., schema: {type: string}}
    limit: {name: limit, in: query, description: The most items in the page., schema: {type: integer, format: int32}}
    from: {name: from, in: query, description: The first position., schema: {type: integer, format: int64}}
    changesFrom: {name: from, in: query, description: Where a subscription without a cursor starts., schema: {enum: [earliest, latest]}}
    eventsFrom: {name: from, in: query, description: "The first position, or latest. The header Last-Event-ID overrides it.", schema: {type: string}}
    position: {name: position, in: query, description: The record to wait for. Defaults to the last one., schema: {type: integer, format: int64}}
    timeoutMs: {name: timeoutMs, in: query, description: Defaults to 10000 and is capped at 20000., schema: {type: integer, format: int64}}
    after: {name: after, in: query, description: The next of the previous page., schema: {type: string}}
    upcast: {name: upcast, in: query, description: Add events to each record., schema: {type: boolean}}
    archived: {name: archived, in: query, description: Read a stream that a retention policy has archived., schema: {type: boolean}}
    waitMs: {name: waitMs, in: query, description: How long to wait for a change once caught up., schema: {type: integer, maximum: 60000}}
    workflowWaitMs: {name: waitMs, in: query, description: How long to wait for the reply or the close. Capped at 300000., schema: {type: integer, format: int64}}
    requestId: {name: requestId, in: query, schema: {type: string}}
    takeover: {name: takeover, in: query, description: Take over the deployed versions that the JAR changes., schema: {type: boolean}}
    acceptChanges: {name: acceptChanges, in: query, description: "The query result fields that a takeover may change or remove, separated by commas.", schema: {type: string}}
    dryRun: {name: dryRun, in: query, description: Run every check and change nothing., schema: {type: boolean}}
    binds: {name: binds, in: query, description: "Decisions as KEY[@VERSIONS]=RELEASE, separated by commas.", schema: {type: string}}
    allowIncomplete: {name: allowIncomplete, in: query, description: Returns rows that lack deleted streams instead of failing., schema: {type: boolean}}
    removeProjections: {name: removeProjections, in: query, description: "The deployed projections that the release may remove, separated by commas.", schema: {type: string}}
    continueBuilds: {name: continueBuilds, in: query, description: "The projections whose pending builds keep their rows, separated by commas.", schema: {type: string}}
    failOnWarning: {name: failOnWarning, in: query, description: Refuses the deploy if its plan has a warning., schema: {type: boolean}}
    expectedGeneration: {name: expectedGeneration, in: query, description: Refuses the deploy if the application's code has changed since this generation., schema: {type: integer, format: int64}}
    ramp: {name: ramp, in: query, description: The percentage of new streams that start on the new versions., schema: {type: integer, format: int32}}
  schemas:
    Status: {type: string, enum: [OPEN, PARKED, COMPLETED, CANCELLED]}
    Error:
      type: object
      required: [code, message, retryable]
      properties:
        code: {type: string}
        message: {type: string}
        retryable: {type: boolean}
        final:
          type: boolean
          description: In every error response. If false, another attempt at the request may have taken effect, or may still do so.
        reason: {type: string}
    Signal:
      type: object
      required: [requestId, type, schemaVersion, data]
      properties:
        requestId: {type: string}
        type: {type: string}
        schemaVersion: {type: integer, format: int32}
        data: {description: Any JSON value.}
        finalIfNotCutOver: {type: boolean, default: false, description: "Stores a NOT_CUT_OVER as the final outcome of requestId, so that the caller may write to the legacy database instead."}
    SignalBatch:
      type: object
      required: [signals]
      properties:
        signals: {type: array, maxItems: 1000, items: {$ref: "#/components/schemas/KeyedSignal"}}
    KeyedSignal:
      type: object
      required: [key, requestId, type, schemaVersion, data]
      properties:
        key: {type: string}
        requestId: {type: string}
        type: {type: string}
        schemaVersion: {type: integer, format: int32}
        data: {description: Any JSON value.}
        finalIfNotCutOver: {type: boolean, default: false, description: "Stores a NOT_CUT_OVER as the final outcome of requestId, so that the caller may write to the legacy database instead."}
    StepBatch:
      type: object
      required: [results]
      properties:
        results: {type: array, items: {oneOf: [{$ref: "#/components/schemas/Step"}, {$ref: "#/components/schemas/FailedStep"}]}}
    FailedStep:
      type: object
      required: [error]
      properties:
        error: {$ref: "#/components/schemas/Error"}
    Cancellation:
      type: object
      required: [requestId]
      properties:
        requestId: {type: string}
        reason: {type: string}
    Reset:
      type: object
      description: Needs exactly one of toPosition, undoSignal, undoMigration and undoClose.
      required: [requestId]
      properties:
        requestId: {type: string}
        toPosition: {type: integer, format: int64}
        undoSignal: {type: string, description: A signal type.}
        undoMigration: {type: boolean}
        undoClose: {type: boolean}
        sinceTimeMs: {type: integer, format: int64}
        exact: {type: boolean}
        run: {type: array, items: {type: string}, description: The ID or name of each task to run.}
        skip: {type: array, items: {type: string}, description: The ID or name of each task to skip.}
        ignoreUnmatched: {type: boolean, description: Accepts an entry of run or skip that selects no task.}
        reason: {type: string}
        dryRun: {type: boolean}
    ResetSummary:
      type: object
      required: [targetPosition, reason, previousState, reappliedCount, rejectedPositions, irreversibleTaskIds]
      properties:
        targetPosition: {type: integer, format: int64}
        reason: {type: string}
        previousState: {description: Any JSON value. Null if it could not be replayed or is too large.}
        reappliedCount: {type: integer, format: int64}
        rejectedPositions: {type: array, items: {type: integer, format: int64}}
        irreversibleTaskIds: {type: array, items: {type: string}}
        omittedRejectedCount: {type: integer, format: int64}
        omittedIrreversibleCount: {type: integer, format: int64}
        operation: {type: string}
        tasks: {type: array, items: {$ref: "#/components/schemas/ResetTask"}}
        omittedTaskCount: {type: integer, format: int64}
        cancellationPosition: {type: integer, format: int64}
    ResetTask:
      type: object
      description: A task that the reset creates, re-arms or drops. Only a dry run returns an undecided one.
      required: [id, name, description, canRun, canSkip, action]
      properties:
        id: {type: string}
        name: {type: string}
        description: {type: string}
        canRun: {type: boolean}
        canSkip: {type: boolean}
        action: {type: string, enum: [RESET_UNDECIDED, RESET_RUN, RESET_SKIP]}
    ResetResult:
      type: object
      description: The RESET record, whose data is the restored state.
      allOf: [{$ref: "#/components/schemas/Record"}]
      required: [status, duplicate]
      properties:
        status: {$ref: "#/components/schemas/Status"}
        duplicate: {type: boolean}
    TaskRetry:
      type: object
      required: [taskId]
      properties:
        taskId: {type: string}
        discardResult: {type: integer, description: "The task's count of failed attempts. Discards that attempt's kept result, so that the effect runs again."}
    TaskCancellation:
      type: object
      required: [requestId, taskId]
      properties:
        requestId: {type: string}
        taskId: {type: string}
        reason: {type: string}
    Task:
      type: object
      allOf: [{$ref: "#/components/schemas/Decision"}]
      required: [taskId, position, failedAttemptCount]
      properties:
        taskId: {type: string}
        position: {type: integer, format: int64}
        failedAttemptCount: {type: integer, format: int32}
        keptResult: {type: string, description: "The effect has finished with this result, and lastFailure says why it is not applied."}
        lastFailure: {$ref: "#/components/schemas/Error"}
        lastFailureTimeMs: {type: integer, format: int64}
        nextAttemptTimeMs: {type: integer, format: int64}
    DeliveryFailure:
      type: object
      required: [deliveryId]
      properties:
        deliveryId: {type: string}
        reason: {type: string}
        requestId: {type: string}
    Delivery:
      type: object
      required: [sender, deliveryId, receiver, type, schemaVersion, status, timeMs]
      properties:
        sender: {type: string}
        deliveryId: {type: string, description: "POSITION:INDEX of the sender's decision."}
        receiver: {type: string}
        type: {type: string}
        schemaVersion: {type: integer, format: int32}
        status: {type: string, enum: [PENDING, REFUSED]}
        timeMs: {type: integer, format: int64}
        failure: {$ref: "#/components/schemas/Error"}
    DeliveryPage:
      type: object
      required: [deliveries, cursor]
      properties:
        deliveries: {type: array, items: {$ref: "#/components/schemas/Delivery"}}
        cursor: {type: [string, "null"]}
    Step:
      type: object
      required: [position, epoch, logicVersion, digest]
      properties:
        position: {type: integer, format: int64}
        epoch: {type: integer, format: int64}
        logicVersion: {type: integer, format: int32}
        digest: {type: [string, "null"]}
        replyStatus: {enum: [NONE, SENT, PENDING, ABANDONED], description: "Present with waitMs, or if the step sent or deferred a reply."}
        reply: {$ref: "#/components/schemas/Payload"}
    Head:
      type: object
      required: [streamId, status, position, logicVersion, schemaVersion, digest]
      properties:
        streamId: {type: string}
        status: {$ref: "#/components/schemas/Status"}
        position: {type: integer, format: int64}
        logicVersion: {type: integer, format: int32}
        schemaVersion: {type: integer, format: int32}
        digest: {type: [string, "null"]}
        parking: {$ref: "#/components/schemas/Parking"}
    Parking:
      type: object
      required: [reason, generation, timeMs]
      properties:
        reason: {type: string}
        generation: {type: integer, format: int64}
        timeMs: {type: integer, format: int64}
    Workflow:
      type: object
      allOf: [{$ref: "#/components/schemas/Head"}]
      required: [state]
      properties:
        state: {description: Any JSON value.}
        stateError: {type: string, description: Why the state of a closed or parked workflow is null.}
        importing: {type: boolean, description: Present while an import owns the stream.}
        tasks: {type: array, description: At most 100., items: {$ref: "#/components/schemas/Task"}}
        taskCount: {type: integer, format: int64}
        nextTaskId: {type: [string, "null"]}
    WorkflowPage:
      type: object
      required: [workflows, cursor]
      properties:
        workflows: {type: array, items: {$ref: "#/components/schemas/Head"}}
        cursor: {type: [string, "null"]}
        count: {type: integer, format: int64}
        missingCounts: {type: object, description: "With where: the workflows without a value, by field.", additionalProperties: {type: integer, format: int64}}
        watermark: {type: object, description: "With where: a log index for each partition.", additionalProperties: {type: integer, format: int64}}
        lagMs: {type: integer, format: int64}
        refreshing: {type: boolean, description: Some rows are still those of a replaced release.}
        incomplete: {type: boolean, description: "With allowIncomplete: a workflow that may match could not be indexed."}
    ScheduleFields:
      type: object
      required: [type, schemaVersion]
      properties:
        cron: {type: string, description: Five fields. Exactly one of cron and intervalMs is required.}
        intervalMs: {type: integer, format: int64}
        timeZone: {type: string, description: Only with cron. The default is UTC.}
        type: {type: string, description: The start signal.}
        schemaVersion: {type: integer, format: int32}
        data: {}
        timeField: {type: string, description: The field of data that gets the run's time.}
        overlap: {enum: [SKIP, BUFFER_ONE, BUFFER_ALL, ALLOW, REQUEST_CANCEL, TERMINATE], default: SKIP}
        missedRuns: {enum: [LATEST, SKIP, ALL], default: LATEST}
        toleranceMs: {type: integer, format: int64, default: 60000}
        startTimeMs: {type: integer, format: int64}
        endTimeMs: {type: integer, format: int64}
        paused: {type: boolean, description: In a request it pauses a new or replaced schedule. False resumes none.}
    ScheduleDefinition:
      type: object
      allOf: [{$ref: "#/components/schemas/ScheduleFields"}]
      required: [data]
      properties:
        replace: {type: boolean}
    Schedule:
      type: object
      allOf: [{$ref: "#/components/schemas/ScheduleFields"}]
      required: [streamType, name, paused, nextTimesMs, waitingTimesMs, recentRuns, startedCount, refusedCount, skippedCount, missedCount, problem]
      properties:
        streamType: {type: string}
        name: {type: string}
        pauseReason: {type: string}
        nextTimesMs: {type: array, items: {type: integer, format: int64}}
        waitingTimesMs: {type: array, items: {type: integer, format: int64}}
        recentRuns:
          type: array
          items:
            type: object
            required: [timeMs, streamId, startTimeMs]
            properties:
              timeMs: {type: integer, format: int64}
              streamId: {type: string}
              startTimeMs: {type: integer, format: int64}
              failure: {type: object}
        startedCount: {type: integer, format: int64}
        refusedCount: {type: integer, format: int64}
        skippedCount: {type: integer, format: int64}
        missedCount: {type: integer, format: int64}
        problem: {type: string}
    SchedulePage:
      type: object
      required: [schedules, cursor]
      properties:
        schedules: {type: array, items: {$ref: "#/components/schemas/Schedule"}}
        cursor: {type: [string, "null"]}
    SchedulePause:
      type: object
      properties:
        reason: {type: string}
    ScheduleTrigger:
      type: object
      required: [timeMs]
      properties:
        timeMs: {type: integer, format: int64}
    EffectStatus:
      type: object
      required: [readyCount, waitingPollCount, maxAttemptsPerSecond]
      properties:
        readyCount: {type: integer, format: int64, description: Up to 256 for each partition.}
        waitingPollCount: {type: integer, format: int32}
        maxAttemptsPerSecond: {type: number, description: 0 means no limit.}
    EffectPoll:
      type: object
      properties:
        worker: {type: string}
        maxCount: {type: integer, minimum: 1, maximum: 100, default: 1}
        waitMs: {type: integer, format: int64, default: 20000}
    LeasedEffects:
      type: object
      required: [effects]
      properties:
        effects:
          type: array
          items:
            type: object
            required: [leaseToken, streamId, taskId, idempotencyKey, attempt, leaseMs, timeoutMs, type, schemaVersion, data, progress]
            properties:
              leaseToken: {type: string}
              streamId: {type: string}
              taskId: {type: string}
              idempotencyKey: {type: string}
              attempt: {type: integer, format: int32}
              leaseMs: {type: integer, format: int64}
              timeoutMs: {type: integer, format: int64}
              traceparent: {type: string, description: The span of the step that scheduled the effect.}
              tracestate: {type: string}
              type: {type: string}
              schemaVersion: {type: integer, format: int32}
              data: {}
              progress: {}
    EffectHeartbeat:
      type: object
      required: [leaseToken]
      properties:
        leaseToken: {type: string}
        extendMs: {type: integer, format: int64}
        progress: {}
    EffectHeartbeatResult:
      type: object
      required: [leaseMs, cancelRequested]
      properties:
        leaseMs: {type: integer, format: int64}
        cancelRequested: {type: boolean}
    EffectCompletion:
      type: object
      description: Needs either noEvent, or type, schemaVersion and data.
      required: [leaseToken]
      properties:
        leaseToken: {type: string}
        type: {type: string}
        schemaVersion: {type: integer, format: int32}
        data: {}
        noEvent: {type: boolean}
    EffectCompletionResult:
      type: object
      required: [position]
      properties:
        position: {type: [integer, "null"], format: int64, description: Null while the workflow is parked or the disks are full.}
    EffectFailure:
      type: object
      required: [leaseToken, message]
      properties:
        leaseToken: {type: string}
        message: {type: string}
        nonRetryable: {type: boolean}
        retryAfterMs: {type: integer, format: int64}
    EffectFailureResult:
      type: object
      required: [willRetry]
      properties:
        willRetry: {type: boolean}
    IndexFields:
      type: object
      required: [fields]
      properties:
        fields: {type: array, items: {type: string}}
    Index:
      type: object
      allOf: [{$ref: "#/components/schemas/IndexFields"}]
      required: [streamType, name, built, absentPartitionCount, streamCount]
      properties:
        streamType: {type: string}
        name: {type: string}
        built: {type: boolean}
        absentPartitionCount: {type: integer, format: int32}
        streamCount: {type: integer, format: int64}
    Indexes:
      type: object
      required: [indexes]
      properties:
        indexes: {type: array, items: {$ref: "#/components/schemas/Index"}}
    StreamPage:
      type: object
      required: [streams, cursor]
      properties:
        streams: {type: array, items: {$ref: "#/components/schemas/Head"}}
        cursor: {type: [string, "null"]}
    Payload:
      type: object
      description: A payload that is not JSON uses dataBase64.
      required: [type, schemaVersion]
      properties:
        type: {type: string}
        schemaVersion: {type: integer, format: int32}
        data: {description: Any JSON value.}
        dataBase64: {type: string}
    Decision:
      type: object
      required: [kind]
      properties:
        kind: {type: string}
        name: {type: string}
        businessKey: {type: string}
        dueTimeMs: {type: integer, format: int64}
        type: {type: string}
        schemaVersion: {type: integer, format: int32}
        data: {description: Any JSON value.}
    Pin:
      type: object
      required: [logicVersion, schemaVersion, engineVersion]
      properties:
        logicVersion: {type: integer, format: int32}
        schemaVersion: {type: integer, format: int32}
        engineVersion: {type: integer, format: int32}
    Record:
      type: object
      allOf: [{$ref: "#/components/schemas/Payload"}]
      required: [position, epoch, logIndex, release, requestId, kind, timeMs, decisions, digest]
      properties:
        position: {type: integer, format: int64}
        epoch: {type: integer, format: int64}
        logIndex: {type: integer, format: int64}
        release: {type: [string, "null"]}
        requestId: {type: string}
        kind: {type: string}
        timeMs: {type: integer, format: int64}
        decisions: {type: array, items: {$ref: "#/components/schemas/Decision"}}
        digest: {type: [string, "null"]}
        pin: {$ref: "#/components/schemas/Pin"}
        expired: {type: boolean, description: "With kind DELETED: a retention policy deleted the stream."}
        archived: {type: boolean, description: "With kind DELETED: the archive has the stream."}
        reset: {$ref: "#/components/schemas/ResetSummary"}
        taskId: {type: string}
        caller: {type: string, description: The token that sent the signal or the cancellation.}
        traceparent: {type: string, description: The record's span.}
        tracestate: {type: string}
        sender: {type: string}
        deliveryId: {type: string}
        delivered: {$ref: "#/components/schemas/Payload"}
        previousState: {description: "With kind MIGRATED or CANCELLED: the state before the record, if it was stored. Any JSON value."}
        stateSample:
          type: object
          description: In some steps, the checksum of the new state and the writer's runtime, in hexadecimal.
          properties:
            checksum: {type: string}
            runtimeId: {type: string}
        events:
          type: array
          description: With upcast, the input in its current shape.
          items: {$ref: "#/components/schemas/Payload"}
    RecordPage:
      type: object
      required: [head, records, next]
      properties:
        head: {$ref: "#/components/schemas/Head"}
        records: {type: array, items: {$ref: "#/components/schemas/Record"}}
        next: {type: [integer, "null"], format: int64}
    Handoff:
      type: object
      description: With expectedEpoch and requestId, a compare-and-set. With neither, it takes the stream from any owner.
      required: [owner]
      properties:
        owner: {type: string}
        expectedEpoch: {type: integer, format: int64}
        requestId: {type: string}
    HandoffResult:
      type: object
      required: [epoch]
      properties:
        epoch: {type: integer, format: int64}
    NewRecord:
      type: object
      allOf: [{$ref: "#/components/schemas/Payload"}]
      required: [requestId]
      properties:
        requestId: {type: string}
    Append:
      type: object
      required: [epoch, expectedPosition, records]
      properties:
        epoch: {type: integer, format: int64}
        expectedPosition: {type: integer, format: int64}
        records: {type: array, items: {$ref: "#/components/schemas/NewRecord"}}
    AppendResult:
      type: object
      required: [position, epoch, logIndex, duplicate]
      properties:
        position: {type: integer, format: int64}
        epoch: {type: integer, format: int64}
        logIndex: {type: integer, format: int64}
        duplicate: {type: boolean}
    Change:
      type: object
      allOf: [{$ref: "#/components/schemas/Record"}]
      required: [streamId]
      properties:
        streamId: {type: string}
    ConsumerGroupDefinition:
      type: object
      properties:
        types: {type: array, description: All types if absent or empty., items: {type: string}}
        from: {enum: [earliest, latest]}
        ackTimeoutMs: {type: integer, format: int32, default: 30000}
        holdsDeletions: {type: boolean, default: true}
    ConsumerGroup:
      type: object
      allOf: [{$ref: "#/components/schemas/ConsumerGroupDefinition"}]
      required: [name, unknownTypes, lagMs, pendingPartitionCount, leasedPartitionCount, absentPartitionCount, problem]
      properties:
        name: {type: string}
        unknownTypes: {type: array, items: {type: string}}
        lagMs: {type: integer, format: int64}
        pendingPartitionCount: {type: integer, format: int32}
        leasedPartitionCount: {type: integer, format: int32}
        absentPartitionCount: {type: integer, format: int32}
        problem: {type: string}
    ConsumerGroups:
      type: object
      required: [groups]
      properties:
        groups: {type: array, items: {$ref: "#/components/schemas/ConsumerGroup"}}
    BatchPoll:
      type: object
      properties:
        limit: {type: integer, format: int32, default: 100, maximum: 10000}
        waitMs: {type: integer, format: int32, default: 0}
        upcast: {type: boolean}
    ConsumerBatch:
      type: object
      required: [changes, receipt, attempt]
      properties:
        changes: {type: array, items: {$ref: "#/components/schemas/Change"}}
        receipt: {type: [string, "null"]}
        attempt: {type: integer, format: int32}
    BatchReceipt:
      type: object
      required: [receipt]
      properties:
        receipt: {type: string}
    SlotRange:
      type: object
      required: [start, end]
      properties:
        start: {type: integer, format: int32}
        end: {type: integer, format: int32}
    Watermark:
      type: object
      required: [slots, logIndex]
      properties:
        slots: {$ref: "#/components/schemas/SlotRange"}
        logIndex: {type: integer, format: int64}
    ChangeCursor:
      type: object
      properties:
        cursor: {type: string}
    ChangePage:
      type: object
      required: [changes, watermarks, caughtUp, cursor]
      properties:
        changes: {type: array, items: {$ref: "#/components/schemas/Change"}}
        watermarks: {type: array, items: {$ref: "#/components/schemas/Watermark"}}
        caughtUp: {type: boolean}
        cursor: {type: string}
    Deletion:
      type: object
      required: [recordCount]
      properties:
        recordCount: {type: integer, format: int64}
    RetentionPolicy:
      type: object
      required: [closedAfterMs]
      properties:
        closedAfterMs: {type: integer, format: int64, description: At least 1000.}
        archiveUrl: {type: string, description: "file:///DIRECTORY or s3://BUCKET/PREFIX. It needs a token for the whole cluster."}
        noticePeriodMs: {type: integer, format: int64, description: How long subscriptions can read DELETED records. 0 means seven days.}
        streamType: {type: string, readOnly: true}
        revision: {type: integer, format: int64, readOnly: true}
    RetentionStatus:
      type: object
      required: [policy, outdatedPartitionCount, lagMs, problem]
      properties:
        policy: {$ref: "#/components/schemas/RetentionPolicy"}
        outdatedPartitionCount: {type: integer, format: int32}
        lagMs: {type: integer, format: int64}
        problem: {type: string}
    RetentionStatuses:
      type: object
      required: [policies]
      properties:
        policies: {type: array, items: {$ref: "#/components/schemas/RetentionStatus"}}
    RetentionPreview:
      type: object
      required: [streamCount, recordCount, byteCount, blockedCount]
      properties:
        streamCount: {type: integer, format: int64}
        recordCount: {type: integer, format: int64}
        byteCount: {type: integer, format: int64}
        blockedCount: {type: integer, format: int64}
    Row:
      type: object
      required: [key, value]
      properties:
        key: {type: string}
        value: {description: Any JSON value.}
    Projection:
      type: object
      required: [name, rows, next, lagMs, watermark, partitions, isIncomplete]
      properties:
        isIncomplete: {type: boolean}
        name: {type: string}
        rows: {type: array, items: {$ref: "#/components/schemas/Row"}}
        next: {type: [string, "null"]}
        lagMs: {type: integer, format: int64}
        watermark: {type: object, description: A log index for each group ID., additionalProperties: {type: integer, format: int64}}
        partitions: {type: array, items: {type: object}}
    Rollback:
      type: object
      properties:
        toGeneration: {type: integer, format: int64}
        undoGeneration: {type: integer, format: int64, description: The deploy to undo. Required after a rollback.}
        expectedGeneration: {type: integer, format: int64}
        park: {type: boolean}
        keep: {type: boolean}
        immediate: {type: boolean}
        binds: {type: string, description: "Decisions as KEY[@VERSIONS]=RELEASE, separated by commas."}
        dryRun: {type: boolean}
        requestId: {type: string}
    Finalization:
      type: object
      properties:
        requestId: {type: string}
        acceptChanges: {type: string, description: "The query result fields that may differ, separated by commas."}
    RolloutRequest:
      type: object
      required: [requestId, application, dryRun, requestedBy]
      properties:
        requestId: {type: string}
        application: {type: string}
        dryRun: {type: boolean}
        requestedBy: {type: string}
    Rollout:
      type: object
      description: The message Rollout of deployment.proto.
      required: [request, phase, generation, unchanged, changes, notes]
      properties:
        request: {$ref: "#/components/schemas/RolloutRequest"}
        phase: {type: string}
        generation: {type: integer, format: int64}
        unchanged: {type: boolean}
        changes: {type: array, items: {type: object}}
        notes: {type: array, items: {type: string}}
    Deployment:
      type: object
      description: The message Deployment of deployment.proto.
      required: [application, generation, currentRelease, streamTypes, projections]
      properties:
        application: {type: string}
        generation: {type: integer, format: int64}
        currentRelease: {type: [string, "null"]}
        streamTypes: {type: array, items: {type: object}}
        projections: {type: array, items: {type: object}}
        bindingTable: {type: object}
    Generation:
      type: object
      required: [deployment, request, timeMs]
      properties:
        deployment: {$ref: "#/components/schemas/Deployment"}
        request: {$ref: "#/components/schemas/RolloutRequest"}
        timeMs: {type: integer, format: int64}
    Generations:
      type: object
      required: [generations]
      properties:
        generations: {type: array, items: {$ref: "#/components/schemas/Generation"}}
        failedRollouts: {type: array, items: {$ref: "#/components/schemas/Rollout"}}
    Application:
      type: object
      required: [deployment, installedGeneration]
      properties:
        deployment: {$ref: "#/components/schemas/Deployment"}
        installedGeneration: {type: integer, format: int64}
        rollout: {$ref: "#/components/schemas/Rollout"}
        replayMismatches:
          description: The logic versions whose records a node could not reproduce in the last day
          type: array
          items:
            type: object
            properties:
              streamType: {type: string}
              logicVersion: {type: integer}
              release: {type: string}
              nodeAddress: {type: string}
              timeMs: {type: integer, format: int64}
    Applications:
      type: object
      required: [applications]
      properties:
        applications: {type: array, items: {$ref: "#/components/schemas/Application"}}
    VersionCounts:
      type: object
      required: [counts]
      properties:
        counts:
          type: array
          items:
            type: object
            required: [streamType, logicVersion, openCount, closedCount, parkedCount]
            properties:
              streamType: {type: string}
              logicVersion: {type: integer}
              openCount: {type: integer, format: int64}
              closedCount: {type: integer, format: int64}
              parkedCount: {type: integer, format: int64}
    Imports:
      type: object
      required: [imports]
      properties:
        imports:
          type: array
          items:
            type: object
            required: [name, phase, importerRunning, lagMs]
            properties:
              name: {type: string}
              phase: {type: string}
              watermark: {type: string}
              importerRunning: {type: boolean}
              copyPercent: {type: integer}
              bucketCount: {type: integer}
              liveBucketCount: {type: integer}
              fencedBucketCount: {type: integer}
              copiedRowCount: {type: integer, format: int64}
              appliedChangeCount: {type: integer, format: int64}
              quarantinedChangeCount: {type: integer, format: int64}
              retainedSourceBytes: {type: [integer, "null"], format: int64, description: Null if no importer reports it and the node cannot reach the source.}
              verificationPercent: {type: integer}
              verified: {type: boolean}
              cutoverId: {type: [string, "null"], description: The ID that the fence marker of the current cutover must contain.}
              sourceWatched: {type: boolean}
              lostFenceCount: {type: integer}
              sourceWarning: {type: [string, "null"], description: Why the nodes cannot confirm the source's fence.}
              mappingFailure: {type: [object, "null"], description: The code and message of the error that refuses a cutover.}
              lagMs: {type: integer, format: int64}
              maxFenceMs: {type: integer, format: int64}
    Cluster:
      type: object
      description: The message ClusterStatus of cluster.proto.
      required: [clusterId, available, healthy, balanced, nodes, groups]
      properties:
        clusterId: {type: string}
        available: {type: boolean}
        healthy: {type: boolean}
        balanced: {type: boolean}
        rebalancing: {type: boolean}
        missingReplicaCount: {type: integer}
        nodes: {type: array, items: {type: object}}
        groups: {type: array, items: {type: object}}
    PurgeRequest:
      type: object
      additionalProperties: false
      properties:
        requestId: {type: string, description: Repeat it to await a purge that has started.}
    PurgeReport:
      type: object
      description: The message PurgeReport of disk.proto.
      required: [done, nodeCount]
      properties:
        done: {type: boolean}
        nodeCount: {type: integer}
    Health:
      type: object
      required: [status]
      properties:
        status: {type: string}
