export { Client, type ClientOptions, type TransactionOptions } from "./client.js";
export type { IdempotencyKey } from "./commits.js";
export { NotAppliedError, OutcomeUnknownError, SealstoreError } from "./errors.js";
export type { ChangeFeedOptions, ChangePage, CommittedTransaction } from "./feed.js";
export type { NamedFeed } from "./named-feed.js";
export type { ScanOptions } from "./reads.js";
export type { TransactionResult } from "./runner.js";
export type { CounterBounds, Expiry, Transaction } from "./transaction.js";
export { type Bytes, type Counter, type Entry, Key, type StoredRecord } from "./values.js";
