export { Client, type SearchOptions, type SignalOptions } from "./client.js";
export type { EffectContext } from "./heartbeats.js";
export {
  type EffectHandler,
  type LoopOptions,
  NonRetryableError,
  runConsumer,
  runEffects,
} from "./loops.js";
export { type ClientOptions, PinlogError } from "./transport.js";
export type * from "./types.js";
