// The JSON objects of the HTTP API. A type parameter describes user data, and is not checked.

export type Status = "OPEN" | "PARKED" | "COMPLETED" | "CANCELLED";
export type Start = "earliest" | "latest";

/** A signal, or the result of an effect. */
export interface Event {
  type: string;
  /** Any JSON value. A bigint is sent with all its digits. */
  data: unknown;
  /** 1 by default. */
  schemaVersion?: number;
}

export interface Payload<Data = unknown> {
  type: string;
  schemaVersion: number;
  /** An integer beyond 2^53 is a bigint. */
  data: Data;
  dataBase64?: string;
}

export interface SignalResult<Reply = unknown> {
  position: number;
  epoch: number | bigint;
  logicVersion: number;
  digest: string | null;
  replyStatus?: "NONE" | "SENT" | "PENDING" | "ABANDONED";
  reply?: Payload<Reply>;
}

export interface Head {
  streamId: string;
  status: Status;
  position: number;
  logicVersion: number;
  schemaVersion: number;
  digest: string | null;
}

export interface Workflow<State = unknown> extends Head {
  state: State;
}

export interface SearchPage {
  workflows: Head[];
  cursor: string | null;
  count?: number;
  missingCounts: Record<string, number>;
  lagMs: number;
  refreshing: boolean;
  incomplete?: boolean;
}

export interface Change extends Payload {
  streamId: string;
  position: number;
  epoch: number | bigint;
  logIndex: number | bigint;
  requestId: string;
  kind: string;
  timeMs: number;
  decisions: ({ kind: string; name?: string } & Partial<Payload>)[];
  caller?: string;
  traceparent?: string;
  tracestate?: string;
  events?: Payload[];
}

export interface ChangePage {
  changes: Change[];
  caughtUp: boolean;
  cursor: string;
}

export interface ConsumerGroupDefinition {
  /** All types by default. */
  types?: string[];
  from?: Start;
  ackTimeoutMs?: number;
  holdsDeletions?: boolean;
}

export interface ConsumerGroup extends Required<ConsumerGroupDefinition> {
  name: string;
  unknownTypes: string[];
  lagMs: number;
  pendingPartitionCount: number;
  leasedPartitionCount: number;
  absentPartitionCount: number;
  problem: string;
}

export interface Batch {
  changes: Change[];
  receipt: string;
  attempt: number;
}

export interface Effect<Request = unknown> extends Payload<Request> {
  leaseToken: string;
  streamId: string;
  taskId: string;
  idempotencyKey: string;
  attempt: number;
  leaseMs: number;
  timeoutMs: number;
  progress: unknown;
  traceparent?: string;
  tracestate?: string;
}

export interface Heartbeat {
  leaseMs: number;
  cancelRequested: boolean;
}
